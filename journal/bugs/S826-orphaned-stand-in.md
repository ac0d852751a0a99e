# S826: a gateway that was killed as it started its stand-in could not be restarted at once

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** The restarted gateway said that another process was running from its folder. That one then exited too.

**The cause.** A handover was dropped if its writer was not the parent. So an orphaned stand-in started as a whole node, took the folder's lock, and could not listen on the sockets that it held itself.

**The fix.** A child keeps a handover whose sockets it has. A stand-in then finds its owner gone, and exits.

**What it costs.** Nothing.

**The test.** `TestAnOrphanKeepsTheSocketsThatItWasHanded` (`node/program`).
