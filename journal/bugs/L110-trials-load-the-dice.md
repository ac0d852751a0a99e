# L110: trials loaded a handler's dice

**How it showed.** A hundred services tossed coins, and heads took 15 ms to handle. Heads came 302 times in 1,000.

**The cause.** A run that outlasted its [trial](S2-handlers-that-outlast-their-fuel.md) was undone, and the next drew a new seed, since that depends on the time. So a draw that led to much
work was thrown away up to three times, and one that led to little was kept. A lottery in a busy group would seldom have paid out.

**The fix.** The run leaves its seed in the service's head for the next one. The two mailboxes, the timers and the kept outcomes each have a place for that, because one of the others may run in between.

**The test.** `TestTrialsDoNotLoadAHandlersDice` (`host`) mixes services' and clients' calls, through restarts. Without the fix it has 778 heads in 2,000.

**What it costs.** Four bytes in a service's head: `savedFormat` and `entryFormat`.

**Attacked.** It held. In 50 new seeds of the twins, with timers, kept outcomes, moves and restarts, about 1,600 seeds were carried over from a trial. The replicas agreed, and no seed served two decided runs of a service.
The fairness of timers' draws was only read.

**Found by** a developer, in the way that is told above.
