# Which modules a group keeps loaded

**The problem.** A Go module takes about 26 MiB with one instance, and a replica has 384 MiB for modules. Each replica dropped the
largest when it was short, and loaded it again when a handler needed it. That takes 0.1 s or more on the thread that applies entries.
The case "24 with a module each" in [`internal/testing/e2e/hostile`](hostile-services.md) showed that this was worse than slow: a neighbour's own
module could be dropped, the neighbour was then charged for loading it, and its calls were refused.

Single runs, with 3 replicas in each group, on 8 cores of a busy machine:

| | neighbours' longest wait, ms | while the offenders move | peak RSS, MiB | the moves, s |
|---|---|---|---|---|
| each replica decides (`c6d518d`) | 7,513, and **a call was refused** | 6,337 | 647 | 7.5 |
| the log decides (not kept) | 52 | 5,503, and **a call was rejected** | 650 | 8.1 |
| **and a replica drops a module that was unloaded while it compiled** (`b0d4566`); two runs | 58; 42 | 85; 74 | 488; 485 | 2.5; 2.4 |

**The design** is in [`host/residence.go`](../internal/statemachine/host/modules/residence.go). Only the log can make a service wait while others go on. So the
group keeps a list of loaded modules, within a budget that it estimates from the size of their code: twelve Go modules of 2.4 MiB. A service
whose module is not on it sits out its turns, and the replicas load that in the background, by the steps that they already had for a new module.
While all modules fit, a turn pays one comparison for this.

A module that has been idle for 10 s is unloaded first. If none is, the one that was loaded last goes. Dropping the least recently used was
only reasoned about: a busy neighbour looks like a busy offender, so it would lose its place once in each cycle. Never unloading a busy module
would leave the others' calls without an outcome.

**The wrong guess** is the second row. A destination is sent all 24 modules at once, and unloaded half of them before they had been compiled. The
replicas then kept those all the same, and made room by dropping the neighbour's.

[S21](bugs/S21-tiny-modules-starve-a-neighbour.md) later gave modules a rank, and has small ones loaded together.

[many-modules](many-modules.md) later made modules smaller and quicker to load, and the budget larger and the operator's to set. These rules now act only beyond it.
