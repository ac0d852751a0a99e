# P66: tests within one process that rested on a quiet machine

**How they showed.** The test programs were run many at once on four cores, with 1 to 32 threads, in shuffled order, and stopped for 50 ms to 2 s at random moments.
They were also built with an overlay of Go's own `sync` and channels, which sleeps for 0.1 to 250 ms at random, most often where a program seldom passes. Others were found by reading.
In none was the product at fault.

| test | the cause | the fix | it still fails if |
|---|---|---|---|
| `TestAValidModuleIsNotCalledInvalidWhenItsCodeCannotBeMapped` | It limited the address space of its whole process. Go wanted one more thread, and died: "pthread_create failed". | A filter of system calls denies one thread the engine's mapping, and nothing else. The check must now also end in `ENOMEM`, where it could succeed. | the system's error is blamed on the module |
| `TestCrossedDialsEndInOneConnectionAndLoseNothing` | A dial has 2 s, and the loser waits 100 ms for the winner's. After that the transport drops the frames, as it may. With stops of 1.2 s, 6 runs of 21 failed, five of them with the dial's timeout. | The test multiplies the dial's times by 300 (`stretch`). None of 24 failed. | the loser doesn't wait; no dial is refused; `crossingTime` is 0 |
| `TestAStepOfTheClientsClockDoesNotLetALaterCallPassOneInDoubt` | Its call had 1 s to be connected and sent. It fails if the gateway takes 1.5 s to answer. | The call has 30 s, and the test moves the link's clock past that. | the sweep drops a call by the wall clock |
| `TestATokensPingsAreReadSlowly`, `TestATokensCallsNeedNoTurn` | Go's pool of connections now and then dials a second one, and closes the spare. Their dialler gave it the same connection twice. With the sleeps, 7 runs of 246 failed, each after two dials. | They use that one connection, with no pool. None of 243 failed. | a token's pings need no turn; its calls need one |
| `TestASilentlyDeadConnectionIsReplaced` | Read, not seen: 60 ms of silence could end the sound connection before the test had noted it, and it then waited for nothing to be replaced. | It connects until it has noted one. | as before |
| `TestDamageClosesOnlyItsConnection` | Read, not seen: the first frame's writer could send the damage by itself, as in [P65](P65-sweeps-by-hand-outran-a-writer.md), and the next frame then took a new connection. | It waits for that writer. | as before |

**What it costs.** Nothing.

**Found by** a developer, in the way that is told above.
