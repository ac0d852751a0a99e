# S4102: one query ended every replica that was short of memory

**Found by** a model that tested the release 409739d9 on real processes, and had written none of the code.

**How it showed.** Each replica could map 30 MiB more, and a query allocated 40. The first replica panicked, the gateway asked the next, and so all three ended.

**The cause.** A refusal of memory must not become a handler's outcome, since another machine would have run it. The sandbox had no other way to say so than a panic.

**The fix.** The instance remembers its trouble, and `sandbox.TroubleOf` asks for it. A query then goes to another replica, and ends as `unavailable` if none can run it. An entry fails when its instances are given back, and the replica is opened again.
An error from `Run` alone would not do: it passes through classes and migrations, any of which could take it for the handler's own.

That still left a call in the log to stop its group for as long as memory was short. So each of our compiler's workspaces holds 64 MiB of untouched, writable memory, and unmaps it when its guest grows by over 1 MiB (`x64/room.go`).
The query above is now answered. wazero maps all of a guest's memory at once, and needs none of this.

**The cost.** 64 MiB for each handler that runs at one time, which count only under `RLIMIT_DATA` or strict overcommit, and two system calls in a run that grows that much.

**The other panics.**

| where | now |
|---|---|
| no workspace; memory that can't be shrunk | the instance's trouble |
| `control.Append`, for text that is not UTF-8 | encodes U+FFFD. No input was found that gets that far |
| a write to a file of code that is mapped, if that can't be copied first | stays: the code may already have changed, and no message can cause it |
| a move's wrong step, or a row that disagrees with the group; the checks of Raft, the log and the store | stay: they are broken invariants, which no input was found to reach. A replica that recovered would only fail at the same entry again, and the simulation finds bugs by them |

**What is left.** Go itself ends a process that is refused memory for its heap. And a replica that can't get a new instance or workspace for an entry is opened again until it can.

**The tests.** `TestARefusalOfMemoryIsTheInstancesTroubleAndEndsNoProcess` and `TestAHandlerGetsItsMemoryThoughTheProcessMayMapLittleMore` (`sandbox`), `TestAMachinesTroubleFailsTheEntryAndIsNoCallsOutcome` (`host`),
`TestAQueryThatIsRefusedMemoryIsUnavailableOrAnsweredElsewhere` (`sim`) and `TestTextThatIsNotUTF8IsMendedAndEndsNoProcess`.
