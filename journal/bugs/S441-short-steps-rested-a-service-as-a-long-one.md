# S441: many short steps rested a service as one long one does, again and again

**How it showed.** Wide seed 123 missed its minute: ten calls had no outcome, in a sound group. Given more patience it ended after 203 s, with no promise broken.

**The cause.** A service whose step has [held up its group](../charges.md) rests for a time that goes with the square of the overtime. But overtime is logged in ever larger sums, and a sum of many steps was taken for one.
In that seed a step has a hitch of up to 200 ms now and then. The service rested for 20 to 57 s. Meanwhile thousands of resends gathered, whose steps had more hitches, so it rested again. An honest service with a cold cache could be rested for seconds in the same way.

**The fix** ([`host/charges.go`](../../internal/statemachine/host/charges.go)). It rests for its overtime times the `HoldUp`s in that, as before, but beyond four only those in its *longest step* count.

**The test.** `TestManyShortStepsDoNotRestAServiceAsOneLongStepDoes`, in `internal/statemachine/host`. The seed passes.

**What it costs.** A service that holds up its group with many short steps now rests for at most four times as long as it did that. Its debt and its factor are as before. The log has one more field (`entryFormat`).

**Attacked.** On real processes, beside one service whose handlers burnt all their fuel in 70 to 120 ms, a neighbour spent 49 to 65% of its time in waits of over 40 ms, against 24 to 37% before. Its 99th percentile rose from 67 to 138 ms to 81 to 160 ms, its worst wait was 0.5 s, and no call failed. So a sum now counts up to four times, with which that share was 35%, against 33% before the fix.

**Found by** a [seed](../wide-seeds.md), in CI.
