# P640: the warm-up lets more of a flood in

Open. No answer is wrong.

**How it showed.** The commit that gave rising traffic [1.3 s to warm up](slow-spells.md#later-a-cold-start-and-patience-that-was-spent), `2afbe7d0`, also changed the test of [H550](H550-every-call-claims-to-be-old.md).
That had allowed another subject's resends 500 ms, from 2 to 4 s into a flood. It now allowed 1.25 times their wait beside a flood with no marks. Both waits had grown, so it passed.

**The cause** is `Router.WarmUp`. A flood at an idle group looks at first like traffic that will soon be carried. These are the longest waits of that test, in ms, with only that limit changed:

| the flood | warm-up | seed 1 | 2 | 3 |
|---|---|---|---|---|
| has no marks | 1 ms | 145 | 143 | 355 |
| | 1.3 s | 552 | 1,421 | 471 |
| is marked as in doubt | 1 ms | 138 | 137 | 532 |
| | 1.3 s | 555 | 617 | 1,198 |

The tests run seed 1. With seed 3 the ratio would have failed too, and the marked flood is over 500 ms even with no warm-up.

| option | |
|---|---|
| Take the warm-up out | Traffic that begins at once near the capacity was then refused 23,000 calls, in one run of two. |
| Recall the calls that were let in, once the flood is recognized | It would serve [P550](P550-a-floods-first-calls-wait.md) too, whose page has a first try. |

**The test.** `TestAFloodAtAnIdleGroupMakesNobodyWaitLongAfterTwoSeconds` (`sim`) is expected to fail. The test of H550 has its 500 ms again, and runs with no warm-up until this is mended.
