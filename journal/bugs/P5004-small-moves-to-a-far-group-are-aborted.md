# P5004: an order of small services to a far group is mostly aborted

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** 50 idle services of 400 KB were ordered to a group behind a link of 10 Mbit/s, with 50 ms of buffer. 29 to 41 moves were aborted after a freeze of 3 s, and the rest were frozen for 1.5 to 3 s. That was so in 4 runs of 4. Two at a time, all arrived, and as quickly. At 20 Mbit/s 60 of 100 were aborted, and at 50 none of 200.

**The cause.** `Advance` in `departure/departure.go` multiplies the window by the round trip, up to 8 times. A full link has a long round trip, so `crowds` lets 8 MiB of whole services into the stream. `mayFreeze` asks only whether the destination has been heard. So seals wait behind those bytes, which take over 3 s below about 22 Mbit/s.

**No fix was built.** The window could follow the rate at which the stream is acknowledged. A service could freeze only when what is ahead of its seal takes well under `MaxFrozen`.

**The test.** `TestAnOrderOfSmallServicesReachesAFarGroup` (`sim`) is expected to fail.
