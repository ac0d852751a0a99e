# S2750: a long replay after a start wrote no checkpoint, and took memory without bound

No answer was wrong. With less memory the replica would have died at each start.

**Found by** a run of eight groups on separate machines, in which one replica took 2.7 GiB. It had fallen far behind while a service of 3.7 GiB was filled by small calls, and was then killed.

**The cause.** A start hands up to 128 MiB of its log to the machine lane, as many tasks. A checkpoint that has been cut waits for the control lane's word that it is verified, and that word was queued behind all of them.
Entries don't wait for such a checkpoint, since they are what verifies it. So all that they wrote stayed in memory.

**The fix.** The machine lane knows from its entries what is verified. From then on a full cache stops it, as for a checkpoint that is being written, and the word comes through.

**Not explained.** That replica then began to fetch a whole state twice, 27 s apart, and the second time from the index of its old checkpoint. It caught up, and its state was checked.

**The test.** `sim`: `TestARestartedFollowerWithALongLogWritesCheckpointsAsItGoes`.
