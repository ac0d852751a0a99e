# P2152: slow uploads stopped their token's other Go clients

**Found by** a model that attacked [S2021's fix](S2021-one-slow-upload-stopped-a-go-client.md) and had written none of the code, on real processes.

**How it showed.** 80 clients each uploaded 1 MB at 64 kbit/s. A fast client with the same token was not read for 2 minutes. Before that fix it waited for 25 s, and no upload ever ended.

**The cause.** A frame is charged to its token's 64 MiB before it is read, and all frames wait in one line.

**The fix** (`awaitRoom`, in [`gateway/pipeline.go`](../../internal/gateway/pipeline.go)). Frames of over 32 KiB may take only 56 MiB while they arrive. A smaller one still has 30 s at most.

**What it costs.** A token's large frames, also a fast client's large batch of small calls, still wait behind 56 MiB of slow ones. The token's memory is bounded as before.

**The test.** `TestSlowUploadsLeaveRoomForTheirTokensSmallCalls`, in `internal/gateway`.
