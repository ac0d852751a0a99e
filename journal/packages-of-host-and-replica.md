# Packages under `host` and `replica`

**The problem.** In 409739d9 `Host` had 272 methods in 64 files, and `Replica` 168 in 39. The two ends of a move were types of their own, but had pointers to the host, and used 34 of its
methods and fields. So the compiler kept nothing apart.

## What was cut loose

| package | what it is given in place of its owner |
|---|---|
| `host/departure` | the entry's `Env`, the disk's credit, and the one leaving service as an interface of 9 methods |
| `host/arrival` | the same, the table of modules, and the arriving service as an interface of 3 |
| `host/modules`, `host/programs` | the modules that are wanted, and a function for when each was last used |
| `host/scheduler` | nothing: it is generic in the service, and never looks into one |
| `replica/clocks` | statuses and the gateways' readings |
| `replica/datadir` | a file system, a path, and the store's options |

Three things made that possible. The disk's credit and the names of spaces became types below all parts. Each part keeps its own flag for changed tasks, which the host collects.
And a part returns what is to be done to other services, such as the held copies to deliver, where it used to do that itself.

`Host` now has 243 methods in 56 files, and `Replica` 157 in 37. Package `host` has gone from 12,629 lines to 9,640, and `replica` from 10,861 to 10,149.

## How it was checked

The simulation replays exactly, so a refactoring must leave each seed's trace as it was. 24 plain, 8 class and 8 wide seeds had equal traces before and after the modules, the two ends, and the last three packages together.
`BenchmarkCalmCall` took 4.67 µs a call before the host's changes and 4.65 after (means of 12 alternating runs on a shared machine, each from 4.0 to 5.2), with the same allocations.

## What was left

- **The turns themselves.** `serve`, `turn` and `step` read a dozen reasons for a service to sit out, and end in every kind of handler. An interface for that would be the host again, with an indirect call on each step.
- **Leadership.** `leader`, `proposer`, `observations` and `streamSender` still point at the `Replica`, as do the applier and its side of a catch-up.
- **Full disks** (`space.go`, `erase.go`, `squeeze.go`) stop and reopen the state machine, so they stay in `replica`.

## Limits

There were 410. All are used, and `deadcode` finds only what tests or assembly call. Eleven repeat another or follow from it. 453cbdfb merged those, with the same defaults, and was reverted.
Seeds could no longer draw them apart, and each seed's other draws changed too. One of CI's wide seeds then met [S1280](bugs/S1280-a-slow-follower-is-never-ready-amid-moves.md), which is still open.
Fewer than 346 would need limits to be tied whose values only happen to be equal, or made constants, which no seed would then draw. Local limits also differ between nodes,
so one that must outlast another node's can't be derived from this node's. The count will fall only with the mechanisms.
