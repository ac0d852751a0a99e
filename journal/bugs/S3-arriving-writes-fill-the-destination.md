# S3: the writes of an arriving service filled the destination's disks

**How it showed.** A destination had room for a service as it was when its move began. The service then grew on its source, while the move
was paused or one replica's copy was late. The destination's disks filled to the last byte, reserve included. It could not log the abort that
would have freed the copy, and answered nothing until it was given more disk.

**The cause.** `onChanges` wrote each batch to the store with no rank and no charge. A new credit aborted only the arrivals that had yet to
take any batch.

**The fix.** Each batch is charged, at the rank `Growth`. A batch or a credit that passes that rank has the arrival refused at any stage before
the seal, and from then on it applies and fetches nothing.

**The tests.** `TestTheWritesOfAnArrivingServiceDoNotFillItsDestination` (`sim`), and `TestAServiceThatGrowsDuringItsMoveDoesNotStopTheDestination`
(`e2e/fulldisk`). The second now gives the source four disks' worth and not two, or S4's fix would end the move there, before it tested the destination.

**What it costs.** A batch is charged in full, also if it only overwrites, until the disks are next measured. So a move toward a group that is
within a second's writes of refusing growth may be aborted though it would just have fitted. It changes what an entry does (`entryFormat`).

**Attacked.** It held. The test on real processes, with the larger source, still fails without the fix: the destination answers no read.

**Found by** the independent reviews of `f65167d`.
