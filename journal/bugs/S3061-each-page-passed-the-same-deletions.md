# S3061: each page of a delta passed the same deletions again

No answer was wrong, and no release had this.

**Found by** profiles of eight groups on separate machines. Three followers returned to the hot group, and each delta of about 290 MiB took 27 to 35 s. The receivers were nearly idle.

**The cause.** To decide how a space is sent, its sender looks at that space's first key. A service's own records come first, and a busy one has deleted nearly all of them, so that seek steps over every deletion that is not yet compacted.
It was made again for each page, and so was the seek to the next space, even when the page was full. Those two were 61 and 70% of two senders' time, and a sender has only a third of a core.

**The fix.** A delta remembers how it sends the space that it is in, and looks for the next only if the page may reach that.

The test's 200 pages took over 34,000 reads of the disk, and now take about 610. One service of 128 MiB on a shared machine, with only a short backlog, gained nothing: its delta took 1.7 to 2.1 s before, and 1.7 to 2.0 s after.

**The test.** `store`: `TestADeltaPassesTheDeletionsAtASpacesStartOnlyOnce`.
