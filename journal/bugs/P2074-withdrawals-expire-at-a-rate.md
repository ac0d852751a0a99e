# P2074: TypeScript calls expire if a crowd shares a low rate

Open. No answer is wrong.

**Found by** a model that checked the tests of [P1529](P1529-calls-expire-while-held-for-a-rate.md), and saw that they cover only the Go client. Another showed it on real processes.

**How it showed.** 400 TypeScript clients shared a rate of 1. Each made one call within 8 s, with a timeout of 15 minutes. 9 got replies, 293 were refused as `rate_limited`, and 98 ended as `outcome_unknown`, with the code `expired`. Only the 9 ran.

**The cause.** Over HTTP a gateway refuses a call beyond the rate. The client reports that only once it has withdrawn the call, since [an unseen twin](../../docs/http.md#requests-that-are-sent-twice) may have been accepted.
Withdrawals have a rate of the same size, and carry their call's stamp. So those that have not passed within 5 minutes expire.

**Why it is open.** The clients know nothing of each other, so none can hold its call before stamping it. A withdrawal with a fresh stamp is safe only while the service would still remember the session, so it would only put the end off.
Withdrawals with no rate would let any token load a group's log without bound. None of these was built.

A program that speaks the pipeline's protocol itself, or an older Go client, still has P1529 unless it [holds its calls back](../../docs/http.md#the-pipeline).

**The test.** `TestTypeScriptCallsDoNotExpireAtTheirTokensRate`, in `client`, is expected to fail.
