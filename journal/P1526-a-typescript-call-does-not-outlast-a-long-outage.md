# P1526: a TypeScript call doesn't outlast an outage of over 5 minutes

Open.

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it shows.** A group is down for 320 s. A call with a timeout of 10 minutes ends as `outcome_unknown` when the group is back. It has not run.

**The cause.** Since [L1120](L1120-node-behind-a-retrying-proxy.md), the client takes `unavailable` for a doubt, because a proxy may have sent the request twice. A call in doubt keeps its stamp, which is too old after 5 minutes.

**Options.** These were only reasoned. A new stamp could run the call twice, if an unseen request has run and the service has forgotten the session. A withdrawal gets `expired`, which ends no doubt.
A fix needs an answer by which a service says that an old call has never run.

**The test.** `TestATypeScriptCallOutlastsAnOutageOfOverFiveMinutes`, in `client`, is expected to fail.
