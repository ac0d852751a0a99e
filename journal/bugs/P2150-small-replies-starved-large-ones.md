# P2150: small replies starved large ones on a pipeline

**Found by** a model that attacked [S2021's fix](S2021-one-slow-upload-stopped-a-go-client.md) and had written none of the code, on real processes. That fix had caused it, so no release had it.

**How it showed.** A Go client on 20 Mbit/s kept 1,500 calls with replies of 4,000 bytes under way, and asked for 100 replies of 200 KB. 34 of those timed out after a minute.

**The cause.** Each turn of a pipeline's writer took all small outcomes, and only half a MiB of large ones.

**The fix** (`takeTurn`, in [`gateway/pipeline.go`](../../internal/gateway/pipeline.go)). The large ones get at least as many bytes as the small ones.

**What it costs.** A flood of small replies has only half of the link while large ones wait.

**The test.** `TestLargeOutcomesGetHalfOfATurnBesideManySmallOnes`, in `internal/gateway`.
