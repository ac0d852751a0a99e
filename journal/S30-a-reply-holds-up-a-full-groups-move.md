# S30: one reply keeps a very full group from giving a service to its sender

**How it shows.** A group has less than half of its reserve left, and another group owes it the outcome of a call. A move to that group is aborted after 30 s, with nothing copied.
Without the outcome the same move is done. Nothing is lost, and deletes and moves to other groups are not held up by it.

**The cause.** S4's fix leaves a slice with an outcome in its stream, since an outcome may never be dropped. All that the destination says of the move is behind it.

**Open.** A lower rank for outcomes only moves the point at which this happens, toward the one where reads stop. A cure needs a stream of its own for the steps of moves, but some of
those must follow the messages before them. That was not built.

**The test.** `TestAFullGroupGivesAServiceToAGroupThatOwesItAReply` (`sim`) is expected to fail.
