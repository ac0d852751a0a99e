# L2242: an instance's timer ran, though its migration had cancelled it

**Found by** a model that tested classes and had written none of the code. It read the code, and then showed the fault on real processes.

**How it showed.** A migration cancelled a timer of the old code. It ran all the same, in each instance that the timer itself woke.

**The cause.** The timer had been taken before the instance's migrations ran, and its handler followed them regardless.

**The fix.** The handler is left out if the migrations have cancelled or replaced that timer, answered that timeout's ticket, or destroyed the instance. `sdktest` does the same.

**The tests.** `TestATimerThatItsInstancesMigrationEndsDoesNotRun`, in the host and in `sdktest`.
