# P5622: `backup` waited a minute at a wrong address

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** At a server that answers 404 to everything, `backup` waited for 60 s, and said that it might take effect. 409739d9 failed at once.

**The cause.** [L891](L891-a-missing-error-page-is-taken-for-a-refusal.md)'s fix doubted a first change that met a 404. Once it is sent, nothing tells a wrong address from an error page.

| option | |
|---|---|
| Ask after the 404 | Wrong: if the gateway has died, the question meets the error page too. |
| A read first, in those commands | It leaves out programs that use the Go client. In the client, it would take from the token's rate, and fail at a proxy that passes only some procedures. |
| **Ask `/healthz` first, and failing that the change's own path** | Chosen. The second request has a body that is no message, so no gateway can carry it out. |

**The fix.** The client does that before a change, if no gateway has yet answered at that address. If both requests are turned away, the change is refused and was never sent.

**What it costs.** One round trip for such a change. Where `/healthz` fails it is two, of which one counts toward the token's rate.

**Since then.** Asking `/healthz` was a mistake, and only the second request is left: see [S5680](S5680-a-proxy-that-dropped-healthz-got-no-change.md) and [P5682](P5682-another-servers-healthz-passed-for-a-gateways.md).

**The tests.** `TestAProxysAnswerIsNotTakenForTheGrids` is as strict as before L891. `TestAFirstChangeIsSentOnlyWhereItsPathLeadsToAGateway` is new.
The mocks in L891's two tests now answer `/healthz`, so that their changes are sent at all. What those tests demand is unchanged.
