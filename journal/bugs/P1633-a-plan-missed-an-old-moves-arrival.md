# P1633: a plan missed the arrival of a move that was ordered long before

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**The cause.** [P1506's fix](P1506-a-second-rebalance-overfilled.md) looked only at the 200 moves that were ordered last.

**The fix.** It also looks at up to 1,000 that have changed in the registry's last 256 entries. That costs one more question.
A second's reading is rough. Where 8 services fitted, four runs moved 7, 8, 9 and, on a shared core, 10.

**The test.** `TestAPlanWaitsForTheLoadOfAMoveThatWasStagedLongAgo`, in `admin`. `TestTheAutopilotDoesNotOverfillAGroupThatHasJustTakenAService` fails with an autopilot that goes by its own last look.
