# H2971: a reject made a deep stack cheap, and the compilers could disagree on it

**Found by** a model that reviewed the compiler, and had written none of the code.

**The cause.** A run that is too deep takes all its fuel, but a reject before that took precedence. Such a handler used 1 million fuel, or 0.2 ms, and took 17 to 28 ms to fault in its stack and free it.

Our compiler's stack also shared its 40 MiB with half a MiB of other data. The fifth frame of nearly 8 MiB overflowed it before the meter's trap, and the outcome was `call stack too deep`. With wazero it was the reject.
So a tenant could make the replicas of a group with both compilers differ. No release has our compiler.

**The fix.** Too deep takes precedence over all else, and the stack has another MiB.

**The cost.** A handler that rejects and then recurses without end no longer gives its own reason.

**The test.** `TestARunThatIsTooDeepTakesAllItsFuelEvenIfItHasRejected`, in `internal/sandbox`.
