# H40: "All tokens have ended" was said of another grid

**How it showed.** An operator had set `MERIDIAN_ENDPOINT` as deploy.md says, in a folder that also held a local grid. `token end-all --yes` said that all tokens had ended, and exited with 0. Every token of the
grid at that endpoint went on working, also with `--endpoint`. Likewise `add-group --hosts`, `replace --host`, `restart` and `down --endpoint` changed the local grid, and reported success.

**The cause.** Those commands look only at `--dir` and its default. All others let an endpoint beat that default.

**The fix.** A command that changes a local grid refuses an endpoint that is not that grid's, and the flags that name other machines. `--dir` still beats the environment, and `down`, like `up`, doesn't heed that.

**The test.** `TestACommandForAnotherGridLeavesTheLocalOneAlone`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Attacked.** It held on two real grids, for `token end-all`, `add-group`, `replace`, `restart` and `down`, with the other grid's endpoint in the environment, in the flag, beside `--dir`, and in a list with the right one.
`--pass` had a slip of the same kind: see [H15](H15-a-new-gateway-lets-revoked-tokens-in.md).

**Found by** a developer, in the way that is told above.
