# S5201: after one pause, a copy waited minutes for a silent passer

**Found by** seed 89 of `meridian sim --wide`, once other fixes had changed its course. 409739d9 has the same code.

**How it showed.** A follower of a move's destination was paused for ten minutes. It then stood at the takeover for 75 s, and was not ready.

**The cause.** A passer has three times the usual wait for its first answer. One stripe had met the pause, and the average took all of it in.
The other averages of a copy already bound what one late page may add (S1593).

**The fix** (`transfer/sharing.go`). One stripe counts for at most 4 s, or twice the usual wait.

**The test** is `TestAStripeThatMetAPauseDoesNotMakeTheWaitForAPasserLong`. The seed passes too, on the commit at which it had failed.
