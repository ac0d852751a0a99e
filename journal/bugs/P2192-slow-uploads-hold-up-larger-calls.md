# P2192: slow uploads hold up their token's calls of over 32 KiB

Open. No answer is wrong. It is what is left of [P2152](P2152-slow-uploads-stopped-their-token.md).

**Found by** a model that attacked that fix and had written none of the code, on real processes.

**How it showed.** 62 clients each uploaded 1 MB on a slow link. A fast client's calls of 40 kB with the same token waited for 2 minutes.

**The cause.** Large frames that are arriving share 56 MiB, in one line. Before [S2021's fix](S2021-one-slow-upload-stopped-a-go-client.md) they had 64, and each was cut off after 30 s. That was worse: no such upload ever ended.

**Why it is open.** Charging a frame only as its bytes come would let half-read frames fill the room and wait for each other. More classes of size only move the edge. Neither was built.

**The test.** `TestSlowUploadsLeaveRoomForTheirTokensLargerCalls`, in `internal/gateway`, is expected to fail.
