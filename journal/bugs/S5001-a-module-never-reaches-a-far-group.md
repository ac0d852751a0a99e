# S5001: a module doesn't reach a far group, and blocks the registry's stream to it

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** A group was behind a link of 10 Mbit/s, on which a module of 14 MiB needs 12 s. A move with that module was aborted after 30 s, and so was a tiny one behind it. The stream stayed stalled for over 2 minutes, and the leaders at both ends gave way about every 5 s. A module of 1.8 MiB did the same at 2 Mbit/s. That was so in 6 runs of 7. At 50 Mbit/s the move ended, after two hand-overs.

**The cause.** The registry sent a module as one message, and so as one frame (`registry/deliveries.go`). The leader's probes wait behind it, and a follower's don't, so `replica/reach.go` has the leader give way. Each new leader sends the frame from its start, and shares the link with the copies of former leaders. An abort doesn't take it out of the stream.

**The fix** is [S5206](S5206-new-code-filled-a-busy-leader.md)'s. A module goes in parts of 256 KiB, with about 1 MiB unacknowledged, so each acknowledgement outlasts a hand-over, and an abort ends the sending.

**The test** is `TestALargeModuleReachesAFarGroup` (`sim`), which counts the copies that are sent.
