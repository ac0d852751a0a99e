# S18: a replica's memory had no bound

**How it showed.** 7,000 empty calls that waited for their modules took a replica to 2 GiB. So did 100,000 services with 16 KiB of timers each, to 2.8 GiB.

**The cause.** A message in a mailbox was a part of its log entry, and was copied only if it looked as if it would wait long. And every service had six reserves
of 16 KiB, however many services a group had, which nothing limited either.

**The fix.** Whatever still waits at the end of its entry is copied. Beyond 2,048 services, a group's services divide that many reserves between them. The registry
refuses a deploy or a move that would give a group over 131,072 living services.

**The tests.** `TestACallThatWaitsDoesNotKeepItsEntryInMemory` and `TestTheReservesOfManyServicesAreBounded` (`host`), which don't depend on a machine's speed;
`TestAGroupIsGivenOnlySoManyServices` (`registry`); and on real processes `TestSmallCallsThatWaitDoNotKeepTheirEntriesInMemory` and
`TestServicesWithinTheirReservesDoNotFillAReplica` (`e2e/hostile`).

**What it costs.** One more copy of a message that misses its own entry. In a group of 30,000 whose pool is used up, a service can count on 4 KiB of records, and
no longer on 16 KiB of each kind. It changes what an entry does (`entryFormat`).

**Attacked.** Every way into a mailbox was read: each copies its message, or is copied at the end of an entry. The cases on real processes were run again.

**Found by** the independent reviews of `f65167d`.
