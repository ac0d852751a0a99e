# S630: a leader that was handing over fell 70 s behind its frames

**How it showed.** In [the full grid's first run with faults](../the-full-grid.md#the-fourth-question), calls waited 176 s. The hot group's leader logged that it gave way, and nothing more for 70 s, while it used 1.1 cores
and its followers idled. It then went through thirteen terms in a tenth of a second, so its control lane had been that far behind. The group reached term 35, and groups that no fault had touched up to 10.

**The causes,** found by reading. There is no profile of that run, and two loaded groups with an outage didn't show it again.

- Raft drops proposals during a hand-over. The leader learnt that only by trying, after every frame that came, and each try built an entry of up to 1 MiB. The hand-over's time limit counts ticks, which waited behind those frames.
- All peers and gateways send again to a new leader, so whoever leads is slow at first, and gave way in its turn. The backoff that should stop this passes only from a slow leader to the next term's. An election, or a hand-over for another reason, lost it.

**The fixes.** A leader makes no entry while it hands over. And each replica counts its group's leaders: from the third in 30 s, each is eight times as patient. One that has stopped still gives way after 2 s.

**The tests.** `TestASlowLeaderGivesWayOnceWhateverTheCause` (`sim`), and `TestTheLeadComesToRestThoughNoBackoffIsPassedOn` (`handover`).

**Left as it is.** A leader that is only behind with its frames also takes other groups for unreachable, and hands over for that: 91 times in that run. That became [S962](S962-the-lead-went-round-for-late-answers.md).
