# P1529: calls expire while they are held for their token's rate (open)

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it shows.** A Go client with a timeout of 15 minutes made 3,300 calls at once, at a rate of 10 a second. After 5 minutes the rest were told `expired` or `bad_stamp`. None of those ran.

**The cause.** The client stamps every call at once, and its pipeline is then slowed for as long as it takes.

**Why it is open.** Nothing has been built. A refusal by the gateway would not be enough: the call's attempts have timed out, so its client may not stamp it anew. The client would have to hold back calls while it has old ones that the gateway has not read.

**The test.** `TestACallIsNotHeldForItsTokensRateUntilItHasExpired`, in `gateway`, is expected to fail.
