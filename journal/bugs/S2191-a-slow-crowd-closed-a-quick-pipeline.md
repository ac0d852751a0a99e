# S2191: a crowd of slow clients got a pipeline of small replies closed

**Found by** a model that attacked [S2160's fix](S2160-many-slow-pipelines-were-closed.md) and had written none of the code, on real processes. No release had it.

**How it showed.** 160 slow Go clients kept their token over its limit of unread bytes. Another had 300 replies of 3 kB in flight. It was closed 447 times in 330 s, and got 1,466 replies of a possible 5,500.

**The cause.** At the limit, 128 KiB of small outcomes closed a pipeline, though others' large ones had filled the room.

**The fix** (`answer`, in [`gateway/pipeline.go`](../../internal/gateway/pipeline.go)). A token's small outcomes have 4 MiB of their own. That client then got 3,957 replies of a possible 4,000, and was never closed (one run).

**What it costs.** A token can hold that much more. While such a crowd keeps it at the limit, its calls over HTTP are refused. Before [S2021's fix](S2021-one-slow-upload-stopped-a-go-client.md), sockets' buffers hid some MiB for each pipeline from that limit.

**The test.** `TestNoPipelineIsClosedForTheLargeRepliesOfManyOthers`, in `internal/gateway`.
