# S2022: a Go client on a slow link got almost none of its large replies

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** A client asked for 400 replies of 1 MB over 3 Mbit/s, with no fault. It got 2 in 300 s, where the link can carry 112. Then 269 calls ended as `expired`.

**The cause.** A gateway closed a pipeline as soon as 256 MiB waited for it, and threw those away, though the client was reading. The client reconnected and resent every call. The limit was reached again before one reply had crossed.

**The fix.** From about five sixths of the limit, a pipeline for which 4 MiB already wait drops each further large outcome, and answers `timeout` for it. The service still has the outcome, and the client resends the call.
Those timeouts leave only as fast as the large outcomes before them, so a resend comes when there is room for its reply. Small outcomes use the rest of the limit. For the limit itself, see [S2160](S2160-many-slow-pipelines-were-closed.md).

The same case now gets 112 replies in 300 s and 168 in 450 s, by when none had expired. Small calls are answered throughout. A client that reads nothing held 214 MiB, and lost its pipeline after 30 s.

**The test.** `TestAPipelineWithTooManyLargeRepliesStaysOpenAndDeliversThemAll`, in `internal/gateway`.

**The cost.** While a slow client holds over half of its tenant's limit, that gateway refuses the tenant's calls over HTTP, and this lasts until the client has read enough.
With [S2021](S2021-one-slow-upload-stopped-a-go-client.md), a small call in `BenchmarkPipeline` takes 2,145 to 2,753 ns (median 2,439), and took 2,091 to 2,511 (median 2,268), in five alternating runs.
A first version chose between keeping and dropping through a function value. That put every outcome on the heap, and cost about a quarter.

**What is left.** [S2120](S2120-replies-expire-behind-a-slow-link.md).
