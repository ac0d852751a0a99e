# One budget of time

**The problem.** With no fault, the order of `workloads/busy-order.toml` overloaded two groups that were two thirds busy. Calls that wait 30 to 90 ms at most waited 1 to 5 s, and an urgent order of four services took as long as the large one, 13 s.

## The trace

Groups of one replica, with profiles of 5 s before the order and 5 s of it. The longest wait was 921 ms, all of it in mailboxes and in applying entries.

| what a busy replica did more | cores |
|---|---|
| taking pages in; of that, creating files | 0.15; 0.04 |
| compactions | 0.08 |
| serving pages | 0.08 |
| verifying | 0.03 |
| the moves' work in the log | too little to show |

That sum fits in the idle third of the core. The harm was in *when* it ran. Every copy under a mirror, and so every small move, counted as urgent and put its sender's background work in a hurry. Each goroutine in a hurry, and each compaction, then took a third of the time for itself, in the middle of entries.
The urgent order waited twice: the registry took older orders first, and each replica fetched mirrored copies by their moves' numbers.
