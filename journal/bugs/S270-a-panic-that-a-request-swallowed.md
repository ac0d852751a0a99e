# S270: a panic of a gateway's router could leave it running, deaf and silent

**How it showed.** It never has. It was found in looking for the cause of a gateway that was unready for 280 s after a pause, once, during `retire --dead`.

**The cause.** A brief lane is run by whoever finds it idle, and that may be a request's goroutine. The server of HTTP recovers from that goroutine's panics, and the gateway logs what the server says only when debugging.
The lane stayed marked as running, so the router never ran again, and nothing restarted the process. No input is known that makes the router panic.

**The fix.** A panic on a lane ends the process, whoever's goroutine it is on, and says where it was.

**The test.** `TestAPanicOnALaneEndsTheProcessWhoeverRanIt`, in `internal/platform/process`.

**What it costs.** One deferred call each time that a caller runs a lane. That was not measured.

**The gateway that was unready** was probably not this. A command passes over a gateway only if it can't connect to it. About 20 commands in those 280 s each took the two gateways in a random order, and all were served by the other one.
So the first was most likely not listening at all. It logged no stop and no panic, the machine had killed nothing for its memory, and the script didn't look whether its process was still there. Of 24 commands, all passed over a gateway that had been killed, and half failed at one that was left paused.
It showed once more in about 100 pauses, with this fix: the gateway's process had gone, with nothing in its log. So had three replicas that had been paused for minutes, and could run no code, while all that ran lived on.
That points to a signal from outside to the paused processes of a shared machine. The signal and its sender are not known.

**Attacked.** Only read, and its test was run: no input is known that makes a lane panic. No node ended by itself in the runs with kills and pauses.

**Found by** a model that worked on the code, by reading, after another's lead.
