# P7: a service in its author's own Go module couldn't be built

**How it showed.** `deploy shop/counter`, with a `go.mod` in `shop`, failed with "package meridian/sdk is not in std".

**The cause.** Only a folder in no module was given the SDK that the program carries.

**The fix.** If the module can't find `meridian/sdk`, it is built with a temporary copy of its `go.mod` that names the SDK, and an overlay that
supplies the files. So it can use its other packages and its dependencies, none of its files changes, and the same source still gives the same bytes.

**The tests.** `TestAServiceInItsAuthorsOwnModuleIsBuilt` in `internal/testing/e2e`, and `TestAModuleOfItsAuthorsGetsTheSDKAndIsLeftAsItWas` in `internal/sandbox/guestbuild`.

**What it costs.** One `go list` for each build in a module. Such a build uses neither a `vendor` folder nor a workspace.

**Attacked.** It held for a module of Go 1.16, one with a relative `replace`, a `vendor` folder or a workspace, and one behind a link. A module that is itself called `meridian`, or that
replaces `meridian` with a folder that doesn't exist, fails with the go command's error.

**Found by** the independent reviews of `f65167d`.
