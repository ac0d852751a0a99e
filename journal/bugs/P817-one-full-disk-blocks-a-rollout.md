# P817: one full disk made `rollout --majority` fail

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** One replica of three failed its rehearsal for lack of space, and the rollout ended. Stopped, the same replica was passed over.

**The cause.** Every failed rehearsal counted against the program. A hung one was waited for without end.

**The fix.** A failure that names an error of the machine makes a laggard. Any other still ends the rollout, since the others might meet it after the halt. Released nodes report only words, so the words decide. With a tolerance, a minority gets 30 s from when all the others are ready.

**What it costs.** A slow replica may switch without having finished its rehearsal, and then compiles its modules afterwards.

**The test.** `TestAMinorityWithBrokenMachinesIsLeftBehind` (`node/rollout`).
