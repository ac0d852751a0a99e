# P1942: after a short outage, paced calls still grew too old

**Found by** a model that attacked the fix of [P1529](P1529-calls-expire-while-held-for-a-rate.md) and had written none of it, on real processes.

**How it showed.** 40 Go clients shared a rate of 10, and made 100 calls each. Their group was down for the first 15 s. 40 calls were refused as `bad_stamp`.

**The cause.** On leaving a gateway that gave no outcomes, a link sends its held calls ahead of its resends. Each link took 30 s of the whole rate for that.

**The fix.** It takes 30 s of the rate at which its own calls ran on the last connection.

**What it costs.** Beside many resends to a group that is down, healthy sessions need a few connections to reach their full head start. In one run with 1,000 such calls and a rate of 10, 192 of 300 healthy calls had replies after a minute, where 215 had before. All got theirs.

**The test.** `TestHeldCallsGetAHeadStartOnLeavingABarrenGateway`, in `client`.
