# P1529: calls expired while they were held for their token's rate

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** A Go client with a timeout of 15 minutes made 3,300 calls at once, at a rate of 10 a second. After 5 minutes the rest were told `expired` or `bad_stamp`. None of those ran.

**The cause.** The client stamped every call at once, and its pipeline was then slowed for as long as it took.

**The fix** ([`client/pace.go`](../../client/pace.go)). The gateway names the rate when a pipeline is opened, and answers pings as it reads them. The client stamps a call only while under a second of the rate is unread.
The others wait in the client, where sessions take turns. An acknowledgement that is still unread is no longer sent again.

| 3,300 calls at a rate of 10, on real processes | replies | `expired` | time |
|---|---|---|---|
| before | 3,009 | 291 | 329 s |
| after | 3,300 | 0 | 329 s |
| after, from 33 clients with one token | 3,300 | 0 | 330 s |

**Other options.** A refusal by the gateway comes too late, since it reads in order. A client that only counts seconds doesn't know how many pipelines share the rate.

**What failed.** At first a session that waited for its turn looked idle, and sent an acknowledgement after each call. At one call a second, those took half of the rate.

**What it costs.** A header, and two pings for each second's worth of calls. A call whose timeout passes in the client is refused as `rate_limited`, where its outcome was unknown.
Resends are not held, since their stamps are fixed. So if a connection breaks with more calls in doubt than the rate allows in 5 minutes, those that had not begun can still expire.

**The tests.** `TestACallIsNotHeldForItsTokensRateUntilItHasExpired` and its neighbours, in `client`, and `TestCallsBeyondTheirTokensRateWaitInTheGoClient`, in `gateway`.
The first replaces a test of that name in `gateway`, which asked for that late refusal.
