# The console ordered what its dialog didn't show

**How it showed.** A dialog said that one of two services was refused, and both moved. "Finish" began a whole new move after the staged one had been cancelled. A dialog that showed 1 → 0 ordered 2 → 0.
A plan "to the coolest groups" began from where a service had been when it was ticked.

**The cause.** The dialog showed a dry run, and its button sent the same request again, which the registry judged afresh.

**The fix** ([`registry/preview.go`](../internal/statemachine/registry/preview.go)). A dry run returns a digest of its moves, the staged copies that they use or drop, and the services that it refuses. The order carries that digest.
The registry refuses all of it if the digest no longer matches, and the dialog then says so and shows a new preview. A plan asks where its services are now. A preview also names the services that stay, and the staged copies that it drops.

**Options.** Sending only the accepted moves mends the first case alone. A second dry run just before the order leaves a gap. Sending the order as of the preview's index misses the autopilot's moves, and a move that ends.

**What it costs.** A field in three messages of the API, and one or two more drafts of such an order in the registry. Nothing new is stored. On a grid that keeps moving the same services, a large order may need several tries.

**The tests.** `TestAnOrderIsRefusedIfItsPreviewIsOutdated`. In a browser: `TestAnOutdatedPreviewOrdersNothing`, `TestTheConsoleWorksThroughAProxyWithTLSAndTwoGateways`, and the rest of `console/outdated_test.go`.

**Found by** a model that tested the console in a browser, and had written none of the code.
