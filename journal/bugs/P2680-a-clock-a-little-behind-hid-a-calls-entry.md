# P2680: a leader's clock that was a little behind hid a call's entry

**How it showed.** `TestAPausedLeaderIsNamed` failed once in CI: a wait of 1 s for an election was called unexplained.

**The cause,** inferred from that run's two explanations, which placed one entry 0.55 ms apart. So the leader's timeline was behind the gateway's, and a round trip corrects only what it can prove.
The entry that took the call then seemed to come before the call. On a quiet group no other entry led anywhere.

**The fix.** If a call's trail is lost, the entries of the 10 ms before its start are tried too. `TestExplain` has such a timeline. The failure on real processes was not reproduced.
