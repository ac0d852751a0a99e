# S2160: many slow pipelines of one tenant were closed again and again

**Found by** a model that attacked [S2022's fix](S2022-large-replies-never-crossed-a-slow-link.md) and had written none of the code, on real processes. [S2021's fix](S2021-one-slow-upload-stopped-a-go-client.md) had laid it bare, since sockets' buffers had hidden those bytes.

**How it showed.** 100 Go clients each kept four replies of 1 MB in flight at 40 kB/s. In 335 s they got 379 replies of a possible 1,340, pipelines were closed 5,344 times, and 70 calls expired.

**The cause.** A pipeline dropped a reply only behind 4 MiB of its own. So 60 of them reached their tenant's limit with nothing dropped, and any further outcome closed its pipeline.

**The fix** (`dropsBehind`, in [`gateway/response.go`](../../internal/gateway/response.go)). At the limit a pipeline drops a large reply behind half a MiB, and is closed only for [small outcomes](S2191-a-slow-crowd-closed-a-quick-pipeline.md).
The same case then got 1,296 replies, with no closing and no expiry.

To drop behind half a MiB near the limit too was tried first. A fast client was then asked for more resends than there was room for.

**What it costs.** Each of a tenant's 256 pipelines can hold about 3 MiB beyond the limit, where it could hold 2.

**The test.** `TestNoPipelineIsClosedForTheLargeRepliesOfManyOthers`, in `internal/gateway`.
