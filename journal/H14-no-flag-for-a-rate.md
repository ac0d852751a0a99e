# H14: `token create` could not give a rate

**How it showed.** security.md advises a rate for a client that is not trusted, and the command said `unknown flag: --rate`.

**The cause.** Only the API had the fields.

**The fix.** The flags `--rate` and `--in-flight`. The help now also says that limits go by the token, and not by its subject.

**The test.** `TestTheCommandLineCanGiveATokenItsLimits`.

**What it costs.** Nothing.
