# L2500: a leaving service was weighed before its records were written

**How it showed.** In one run of `drain-small`, with no fault, a replica of the source said that its state differed from the one that its group had recorded. Calls waited up to 0.6 s in that run. No answer was wrong.

**The cause.** A service that goes through the log waits for room on its stream, and one that is copied doesn't. Which it is was judged by the sum of its space. But replicas write a service's records back at moments of their own, so until an entry has
saved the service, that sum differs between them by a few hundred bytes. For a service that near to `Move.SmallBytes`, one replica started the mirror while the others waited. No release had this: the wait is [newer](../small-moves.md).
The run's logs were not kept, so this cause was found by reading, and then shown by the test. That it was the cause in that run is an inference.

**The fix.** Whatever decides by the sum, or sends it, takes it from `savedSum`, which writes the records first.

**The whole kind.** Every other use of a running service's sum, and of the counts of unsaved records, was read. They only decide when this replica writes, or follow a `save` in the same entry.
The simulation had not met it, since it takes a size within those few hundred bytes of the limit, a crowded stream and a checkpoint, all at once.

**The test.** `host`: `TestTwinsAgreeOnWhetherAServiceGoesThroughTheLog`.
