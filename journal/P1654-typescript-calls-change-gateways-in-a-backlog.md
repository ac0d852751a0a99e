# P1654: with two gateways, a fixed number of TypeScript calls is refused as an overload

Open. No answer is wrong. The last release has it too.

**Found by** a model that attacked the clients' fixes and had written none of the code, on real processes.

**How it shows.** 190 callers each make one call at a time to a busy service, and wait 2 to 3 s. About half of the calls are refused as `overloaded`. With one gateway, none is.

**The cause.** After its first attempt of 2 s, a call goes to the next gateway, though it [has kept its place](S1581-a-typescript-call-was-refused-for-a-short-wait.md) in the first.
So it waits in both, and the second queue rises like a flood's.

**What failed.** The gateway said in a header that it still held the call. The client then stayed with it, while that left as much time for another gateway. This was undone.

| With that change | Refusals in 20 s |
|---|---|
| 190 callers | 0, 65 and 70 |
| 300 callers | 1,570, 748 and 503 |
| 300 callers, one gateway | 0 |

The one run without it, of 190 callers, had no refusal, since its calls waited at most 2.2 s. So no gain was shown.

In a trace of 300 callers, 257 first attempts had no answer within the client's 3 s, so they never saw the header. Probably their TLS handshakes used up the 0.75 s that are left for an answer.
Those calls changed gateways all the same, and then both gateways refused calls.

**Not tried.** To ask `/healthz` before a gateway is taken for silent, as well as that header. Or to count no resend in doubt toward a queue's rise.

**The test.** `TestATypeScriptCallStaysWithTheGatewayThatHoldsIt`, in `client`, is expected to fail. It shows the change of gateways, and not the refusals.
