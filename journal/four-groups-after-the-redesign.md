# Four groups on separate machines, after the redesign

**The question.** On 32 cores, 28 replicas share the CPUs and one disk, so a run there can't say whether the main job holds at the full grid's load for each group. With a machine of 4 cores for each replica,
d62a20c refused a quarter of the calls of `four-groups`, took 45 s for its moves, and stalled for 21 s. Does the redesign carry that load, and if not, what is in the way? And how far is a group from 120,000 calls/s?

The smallest cluster that answers this has 28 machines of 4 cores, one of 8 for the generator, one of 8 for the gateways, and one of 2 for the registry.

## Results

One run of each, at b1986554, with `bench prepare` and `bench play`. The machines were virtual, with a round trip of 2 ms. Their traffic went through tunnels that use their own cores,
and their processors can differ by a factor of two. `four-groups` ran under the profiler. Every promise held in all runs.

| run | result | target |
|---|---|---|
| `four-groups`, the control | 125,000 calls/s with none refused; the longest wait was 164 ms | |
| `four-groups`, with its 500 moves | 1.4% of the calls refused, all in the 4 s after the order | none: **missed** |
| | half of the moves done in 4 s, nine tenths in 8, and all in 17.5 | 10 s: **missed** |
| | a stall of 554 ms, which is 390 above the control; bystanders' p99 doubled | 25 ms above: **missed** |
| `light` | p50 27.6 ms, p99 84.5 ms | 20 ms: **missed** |
| `throughput` for 20 s, at 75,000 calls/s a group | none refused, p99 143 ms, 98 µs of CPU a call | |
| the same at 120,000 | 114,800 answered, 4.2% refused, p99 406 ms, 86 µs a call | 120,000: **missed** |

## What is in the way

- **The hot group is not short of CPU.** Its replicas used about one core of four, and the two that were looked at stayed under two during the moves. Yet its calls waited in mailboxes.
  So the limit is probably the lane that applies entries, on which the service with 20,000 calls/s can't be divided. That is a guess: no profile covers only those seconds.
- Before the order, the run with moves had twice the control's median, 55 ms against 26. Its group 0 was led by the machine that needed the most CPU time for the same entries (59 s),
  and the control's by the one that had needed the least (43 s). A leader doesn't give way for so small a difference.
- The longest mirror lasted 15.6 s, where the aim is one.
- At 120,000 calls/s a group, two thirds of the refusals were in the first two seconds. One burst of that time waited 10 s between the client and the gateway.
