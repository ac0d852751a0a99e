# P1526: a TypeScript call didn't outlast an outage of over 5 minutes

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** A group was down for 320 s. A call with a timeout of 10 minutes ended as `outcome_unknown` when the group was back. It had not run.

**The cause.** Since [L1120](L1120-node-behind-a-retrying-proxy.md), the client takes `unavailable` for a doubt, because a proxy may have sent the request twice. A call in doubt keeps its stamp, which is too old after 5 minutes.

**The fix** (`retract`, in `meridian.ts`). Once a call has only been refused for 150 s, the client stops sending it, and proves that it has not run. The grid is unchanged.

1. It sends a withdrawal with the call's stamp and era, and a number that no session reaches. A service answers `gap` or `unknown_session` only if it has forgotten no call with that stamp, however old. After a restore or a revival it answers `expired`.
2. So the session's record is whole, and stays so for 10 minutes. Within 4 of them the client withdraws the call's own number, with a new stamp. A reject shows that the call has not run, and keeps it from running.
3. It makes the call anew. After any other answer, it goes on with the old identity.

On real processes one group was killed for 330 s, and most of another was paused. The old client's two calls ended as `outcome_unknown`. The new one's six got their replies, and each ran once.

**Other options.** A new stamp alone can run the call twice, if an unseen request has run and the service has forgotten the session. So can step 2 alone. A withdrawal with the old stamp and number gets `expired`, which ends no doubt.

**What it costs.** Two more requests for such a call. The first question about a stamp that is too old leaves a watermark, so if its answer is lost, the call still ends as `outcome_unknown`.
So does a call of which an attempt has timed out or had no answer, as in the Go client.

**The test.** `TestATypeScriptCallOutlastsAnOutageOfOverFiveMinutes`, in `client`. Its scenario `manyOutages` has unseen requests, and a service that forgets.
