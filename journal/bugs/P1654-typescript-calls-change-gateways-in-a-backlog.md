# P1654: with two gateways, a fixed number of TypeScript calls is refused as an overload

Fixed in part. No answer is wrong. The last release has it too.

**Found by** a model that attacked the clients' fixes and had written none of the code, on real processes.

**How it showed.** 190 callers each made one call at a time to a busy service, and waited 2 to 3 s. About half of the calls were refused as `overloaded`. With one gateway, none was.

**The cause.** After its first attempt of 2 s, a call went to the next gateway, though it [had kept its place](S1581-a-typescript-call-was-refused-for-a-short-wait.md) in the first.
So it waited in both, and the second queue rose like a flood's.

**The fix.** The gateway says in the header `Meridian-Held` that it still holds the call. The client then stays with it, while that leaves as much time for another gateway.

| 300 callers in one Node program | Refusals in 15 s, before | after |
|---|---|---|
| plain HTTP | 745, 1,022 and 1,133 | 0, 0 and 0 |
| TLS, with all connections new | 0 and 247 | 140, 0 and 110 |

**What it costs.** Two gateways no longer split a queue. So one that stays over 5 s long is now an overload, as it is with one gateway. With waits of up to 15 s, one run each had 4 refusals before, 569 after, and 544 with one gateway.

**What is left.** Hundreds of handshakes at once keep the program so busy that first attempts get no answer within 3 s. Those calls never see the header, and change gateways.
An attempt was given 3 s more if its timer had fired over 0.1 s late. Fewer were then given up, but three runs had 1,199, 387 and 427 refusals, so that was not kept.
To count no resend in doubt toward a queue's rise was not tried.

**The tests.** `TestATypeScriptCallStaysWithTheGatewayThatHoldsIt`, in `client`, and `TestAPatientCallKeepsItsPlaceInABacklogAfterItsRequestHasEnded`, in `gateway`, hold the fix.
`TestATypeScriptCallStaysThoughItsHandshakeWasSlow` is expected to fail. It shows the change of gateways, and not the refusals.
