# S1201: slow leaders kept handing over to a fast replica that was cut off

**Found by** a model that reran the older form of a test ([S530](S530-the-lead-is-offered-to-a-replica-left-behind.md)), in which the lead moved 2 to 4 times in 15 s. It was listed as the suspicion U13.

**The cause.** Two rules pulled against each other. A slow leader gave way to the only fast replica. That one couldn't reach another group, and gave way to any follower that could.
Only the first leader remembered that, so each of the others tried again.

**The fix** (`replica/reach.go`). A follower that takes over just after it has got through in its leader's place doesn't hand back to that one for a minute.

**What it costs.** If the link is mended at once, a slow leader may stay for that minute. While both faults last, the fast replica is still tried about once a minute.

**The test.** `sim`: `TestSlowLeadersDoNotKeepHandingOverToOneThatIsCutOff` has 2 hand-overs in 50 s, and had 4.
