# The demo on 2 cores

**The problem.** The demo passes only if the p99 of its last 3 s is at most a tenth of the peak. On 2 cores it never did, and often the moves brought no relief at all.

**How it was measured.** Single runs on 2 cores of a machine of 32, which other work kept at a load of 100 to 180. The disk was shared, and a core's speed varied from 117 to 167 rounds of work in a microsecond.

## Three causes

1. **Linux kept both groups on one CPU.** After the moves both read 99% busy and refused calls, while a third of the two CPUs' time was idle. A local grid gave replicas CPUs of their own only if the registry could have one too.
2. **Admission had lowered the peak.** When the verdict was written, the overload's waits grew to seconds. Now they stop at 300 to 500 ms, so the end must be under 30 to 50.
   On one core each step of a commit waits for the handler that is running, and a call between services takes three commits. With handlers of 1.2 ms that alone is a p99 of 30 to 45 ms.
3. **The gateway explained all four moves' longest waits at once,** 6 s after the order. That took about 110 ms of CPU, and the p99 of that second was 73 ms, between 17 and 21. With little CPU to spare the backlog lasted for seconds.

| | peak, ms | end, ms |
|---|---|---|
| before | 623, 492, 885, 299 | 246, 219, 207, 49 |
| a CPU for each group, alone | 422 | 32 |
| shorter handlers at the same load, alone | 375, 569 | 211, 228 |
| a CPU each, and handlers of 400 or 600 µs at the same load | 524, 438 | 199, 239 |
| a CPU each, handlers of 1.2 ms with no bursts, at 1.08, 0.94 and 0.86 cores of work | 352, 391, 410 | 70, 47, 45 |
| a CPU each, handlers of 300 µs, 0.75 to 0.81 cores | 414, 182, 410, 297, 340 | 28, 17, 77, 32, 41 |
| the same at 0.96 cores | 578, 522, 383, 487, 1300 | 59, 94, 199, 79, 279 |
| the same at 0.9 cores, with priority over the other work | 420, 436, 416, 303, 397, 352 | 51, 32, 38, 49, 169, 30 |
| **0.9 cores, and explanations spread over a second** | 766, 322, 328, 332, 299, 391 | 29, 24, 24, 29, 23, 49 |

Five of the last six passed. The machine was less busy then, so the last two rows don't show what spreading gains by itself. The verdict is unchanged.

**The margin stays thin.** To overload one core takes half of the machine, and the gateway and the callers need a third of a core more. At 0.81 cores or less, two of five runs had no real overload.

## Wrong guesses, and what was not done

- **More, shorter calls at the same load.** Their own cost filled the two cores. The work had to shrink with them.
- **Less traffic beside the surge.** A quarter of it ended at 47 ms, against a peak of 420.
- **A rush in the surge's first second** would raise the peak to seconds. The waits would then fall tenfold with no move at all, so the verdict would mean nothing.
