# H550: a client that marks every call as in doubt is never refused

**The problem.** A resend in doubt is [let in during an overload](../slow-spells.md#the-rest), since its session stands still until it has an outcome. Only the client says that it is one.
A flood of twice the capacity, all marked, made its service's queue 20 s long in 40 s. Reading the code showed two more such doors. A call was never refused at the gateway if a higher number of its session was under way,
and never in its group if it had come before a lower one.

## Options

| | |
|---|---|
| Drop the mark | A paused gateway then cost its clients 12.5 s. |
| Credit by the calls that a subject has had admitted | The gateway that gets the resends is not the one that admitted them. |
| A fixed number of marked calls | The honest case is a hundred thousand at once, and sixteen are too many for a slow service. |
| Hold marked calls in a line, and let them in by a window | One line for a subject makes calls to healthy services wait behind the others. One for each service lets in a call for each of thousands. |
| Refuse them at a higher wait than others | The queue would stay at that wait, and every other client would be refused for good. |
| **Believe a subject until one of its claims meets a long wait** | Chosen: [`claims.go`](../../internal/gateway/router/claims.go). |

Only the last was built. The long wait is the 400 ms that any flood may cause before it is recognized, so a lie buys nothing that a burst wouldn't. Honest resends come together, and most are in before any wait is known.
Those that aren't compete with new calls, so the Go client now tries them every 40 ms, and no longer up to a second apart. The paused gateway was not timed again.

| | before | after |
|---|---|---|
| a marked flood at one service, in the router's test: the longest wait after the second second | 20 s, and growing | under 0.5 s |
| one that leads to another group, in the simulation: another subject's wait | 1.8 s after 2 s of it | 0.55 s, as beside a flood with no marks; 0.16 s since the fix of [P640](P640-the-warm-up-lets-a-flood-in.md) |

A third of the seeds' surges are now marked.
