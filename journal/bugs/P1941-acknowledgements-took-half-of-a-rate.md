# P1941: acknowledgements took half of a token's rate

**Found by** a model that attacked the fix of [P1529](P1529-calls-expire-while-held-for-a-rate.md) and had written none of it, on real processes. No release has it.

**How it showed.** 900 sessions each made a call with a large reply, at a rate of 20 and with a timeout of a minute. Only 615 got replies.

**The cause.** On a pipeline, acknowledgements were charged to the calls' rate. They used to queue behind a batch. Once its calls waited in the client, they went ahead.

**The fix.** They have the second rate that they have over HTTP, and the client doesn't count them as unread. So a token's pipelines can send twice as many records.

**The test.** `TestAPipelinesAcknowledgementTakesNoneOfTheRateForCalls`, in `gateway`.
