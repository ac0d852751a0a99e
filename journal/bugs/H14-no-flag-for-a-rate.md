# H14: `token create` could not give a rate

**How it showed.** security.md advises a rate for a client that is not trusted, and the command said `unknown flag: --rate`.

**The cause.** Only the API had the fields.

**The fix.** The flags `--rate` and `--in-flight`. The help now also says that limits go by the token, and not by its subject.

`--rate 010` was then read as 8, as was any whole number of any flag. All are now decimal, and `token list` shows the limits.

**The tests.** `TestTheCommandLineCanGiveATokenItsLimits`, which also holds the gateway to the rate, and `TestNoFlagReadsOctal`.

**What it costs.** Flags no longer take `0x10` or `1_000`, and the table has two more columns.

**Attacked.** It held on a real grid. Negative, hexadecimal and too large numbers were refused, the largest were listed as given, and a token with a rate of 3 had its fourth call refused.

**Found by** the independent reviews of `f65167d`.
