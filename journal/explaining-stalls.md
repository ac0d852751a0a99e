# Saying where a slow call's time went

**The problem.** Several stalls had been written down as "cause not found". Those that were found took a special build that
timed each stage, and then a rerun in the hope that the stall came again. A stall is the longest of about a million waits,
so it has to be explained from the run in which it happened. And the waits that matter are short: a target of 15 ms above a
control of 30 ms, for a call that passes through a gateway, three log entries and two streams.

**Options.** Only the last was built.

1. *Trace each call.* Exact, but a trace would have to travel in messages, which are replicated state, and replicas' clocks
   differ. The cost would be for each call. Sampling would almost never catch the slowest one.
2. *Go's flight recorder.* It shows every goroutine of one process for the last seconds, and knows nothing of calls, entries
   or other nodes. Something else must already know that a call was slow, and on which of 49 processes to look. It is the right
   tool for the next step, and `/debug/pprof/trace` serves that.
3. *Keep only the episodes in which a stage took long,* and lay a call's interval over them. Cheapest, but a wait of 40 ms is
   made of about fifteen legs of a few milliseconds, which a threshold would hide. And overlap is not cause: one slow flush among
   seven replicas delays nobody.
4. *Record every entry and every frame, and replay the call's path over them.* A call's steps are its entries' steps, and there are
   only a few hundred entries a second. Slices have numbers, so the hop from one group's entry to the next is exact. So is the
   choice of the flush that completed the majority.

**The choice: 4.** Package `timeline` keeps about ten bytes for each event, in rings without pointers. Package `stall` replays.
A watchdog's late timer shows a process that did not run, and the lanes record their own long functions by name, so work that is
added to a lane later is named without a new hook.

**How well it explains.** All figures here are from a 32-core machine that others were loading, to a load average of 90 to 170.
The planted causes are tests in `internal/tracing/stall/grid_test.go`, on real processes. One run of each:

| planted | wait | charged to it |
|---|---|---|
| the callee's only replica paused for 1 s | 1,004 ms | 1,000 ms *not running* |
| a leader paused | 362 ms | 349 ms *election* while it is paused, and *not running* once it can answer |
| the gateway paused for 1 s | 1,002 ms | 930 ms *not running* |
| flushes delayed by 500 ms | 506 ms | 502 ms *flush* |
| the link between two groups cut for 1 s | 1,028 ms | 1,015 ms *stream* |
| a long handler | 50 ms | 47 ms *apply*, with the service's name |
| 100 calls at once | 411 ms | 394 ms *mailbox* |
| the registry paused during a freeze | 1,006 ms | 809 ms *freeze*, "itself mostly not running on registry/0" |

With nothing planted, in 3 groups of 5 at 17,000 calls/s with 16 moves, the 17 calls that set a stall or its control (85 to 842 ms) were
2% unexplained at the median and 4% at most. In a second run, which was short of CPU, 8 calls were 6% unexplained at the median and 15% at most.
In `smoke.toml` a stall of 23 ms was 1.5 ms unexplained.

**The cost.** Recording one span takes 66 ns. For the whole, grids with and without a timeline ran the same traffic (3 groups of 5,
17,000 calls/s) at the same moment, so that they met the same noise. CPU time for each call, with it over without it:

| | each round |
|---|---|
| every replica reads its thread's run delay, by an ordinary system call | +7, +12, +8, +12% |
| only nodes that calls pass through do, by a raw one; the watchdog every 5 ms instead of 4 | +11, +2, +3, −5, 0% |

In the second set the machine was overloaded, worst in the first round, and two grids that both lacked a timeline differed by up to 12%.
So the cost is probably about 2%, and should be measured again on a quiet machine. An idle replica uses about 2 ms more CPU in a second.

**What I got wrong.**

- *The slowest call is the one that just missed an entry.* Which entry took a client's call is not recorded, and taking the first
  that could have would often miss the stall altogether. So the first eight are each tried, with the one that a search finds
  to end in time, and the path that leaves least unexplained is kept. A path that ends after the call did is never preferred.
- *I let any of a leader's pauses explain a time in which the call's place was unknown.* In a run that collapsed at the gateway, 11.6 s
  of a 75 s wait were charged to many short stops of a leader that the call had not reached. Now only a fault of a tenth of the
  wait or more counts there.
- *One span at a time for each mailbox.* If a burst came in two entries, the second part's place was guessed from the time, and
  one planted backlog in three was left mostly unexplained (174 of 380 ms named). A new span now begins whenever a quarter of the
  mailbox is new: eight of eight had 92% or more named.
- *A freeze's own cause was looked for in the call's window,* and a freeze that began earlier had none. It now has its own replay.
- *Applying looked like work when it was waiting for a CPU.* The watchdog can't tell, since other threads run. The machine lane now reads
  its thread's run delay from the kernel around each function. That says nothing if the goroutine changes threads, so on a crowded
  machine some of `apply` is still that.
- *I expected the recording to be the cost.* It was 1% of a leader's profile. Most of the first set's overhead was on followers, which
  record almost nothing, but made two system calls around each function of the machine lane.

## Keeping a move's longest wait

**The problem.** In `eight-groups` the moves are ordered 90 s before the traffic ends. By then the leaders' rings had turned over, and every early stall was
`unexplained: group 3 has no record of the next step`. An operator who looked at a move the next morning got nothing either.

| option | |
|---|---|
| Larger rings | Only puts it off, and a restart still loses all. |
| Each node keeps the spans around moves, on its disk | In an order of 500 that is all of them, and an explanation still needs those nodes to exist. |
| The registry's leader explains | It has no router, and doesn't know clients' calls. |
| Explain at the moment when the move ends | A move of 4 GB lasts a minute, so its worst wait may be forgotten by then. And that moment is the busiest of a large order. |
| **Each gateway follows the moves, and the registry keeps the longest that it is given** | chosen ([`admin/longest.go`](../internal/gateway/admin/longest.go)) |

One question to each node every 2 s finds the slow calls of all moving services together. Only a call that is still its move's longest after 10 s, or at the
end, is explained. The command changes nothing if it is repeated, so it takes no memo, and no gateway has to be elected. `bench` times other calls than the
grid samples, so it asks for its own, 15 s after each.

**Figures,** from single runs of 4 groups of 3 at 60,000 calls/s, with one gateway and an order of 500 moves, on a machine with a load average of 40. It has not been run at 250,000.

- 96 s after the order had ended, 470 moves had an explanation. The other 30 had no call of 15 ms on record. Nine in ten were under 0.1% unexplained, and the worst 43%.
  The 51 stalls that `bench` measured were 4% unexplained at the median, and 15% at most.
- In a profile of a second run, the 500 cost the gateway 1.3 s of CPU time, spread over about 12 s, and those of `bench` another 2.0. For both together a leader spent 0.1 to 0.4 s
  reading its timeline, on a lane of its own. The waits of those seconds could not be told from the machine's noise, which was large.
- In a run of two minutes on 3 groups of 3, overloaded throughout (a load average of 150), 50 moves were ordered at 10 s. All 50 stalls were explained, each to 9% or less.
- Recording the frames between gateways and leaders was 0.5% of the gateway's profile, and 0.1 to 0.3% of a leader's.

**Later: a budget.** I had bounded the number of explanations, but each costs by the spans that it reads, and so by the length of its wait. In a backlog on separate machines they took 23% of the gateways' CPU time,
most of it to sort spans by kind. A gateway now reads 25,000 spans a second for them, the longest waits first, and records the others by their length alone. That this is a hundredth of a core is an estimate, and was not profiled.
Sharing timelines among explanations was not built: its cost would still grow with the grid.

**The way between a gateway and a leader** is timed with no change to any frame. A frame of calls is known by its first attempt, which only rises, so each end records at
most one in a millisecond. A frame of answers is known by a digest of its first bytes. They have a ring of their own, so they push out no entries.

**Names.** A lane's long function is still recorded by its name in Go, which needs no hook. A [table](../internal/tracing/stall/activities.go) puts that in an operator's words, and a test
fails if a function in the table is renamed.
