# L5560: a late `egress allow` undid a `deny`, and a late `secret set` put an old secret back

**Found by** a model that read the code behind [K6](K6-a-delayed-request-undoes-a-later-one.md).

**How it showed.** On real processes, a proxy held `egress allow`, and the command was interrupted. `egress deny` then succeeded. When the first request arrived, the host was allowed again.
So it went with `secret set`, `secret delete` and `metrics remove`.

**The cause.** Two lists say which changes [can undo another](L420-a-late-command-undid-the-next.md). These four were added to the gateway's, and not to the clients', `apiv1.MayUndo`. So neither the commands nor the Go client sent their sequence.

**The fix.** They are in both. A `MeterMethods` that only lists is in neither.

**What it costs.** One more request for each, which counts toward the token's rate. Of two changes of one tenant's secrets at once, the first may be refused, as before.

**The test.** `TestALateChangeOfHostsSecretsOrMetricsDoesNotUndoTheNext`, in `e2e`.
