# S1462: a low disk for the log keeps a follower from catching up

**This bug is open,** and has no test yet.

**How it showed.** A follower had 1,983 MiB free for a state of 286 MiB, and 191 MiB free on a mounted `log`. It waited for disk space for all of the 40 s that it was watched.

**The cause,** by reading. Since [S1240's fix](S1240-a-mounted-state-filled-unseen.md), `Space.limiting` reports the log's disk once that has under three reserves. `reviewErasure` compares the whole state's size with that.

**A way to mend it.** No fix has been tried. Judge whether a state fits by the state's disk alone, there and in `logCrowdsState`.

**Found by** a model that tested S1240's fix and had written none of the code, on real processes.
