# P5383: requests with `AtMostOnce` used up a gateway's ports

No release had this.

**Found by** a model that tested [L5300's fix](L5300-a-body-was-not-sent-after-an-early-answer.md), and had written none of the code.

**How it showed.** After 28,230 requests to one server within a minute, the next were `Rejected`: "cannot assign requested address".

**The cause.** The end that hangs up first can't use its port for a minute. Once no request said `Connection: close`, that was always the gateway.

**The fix.** The gateway asks the server to hang up, and waits a second for that. Under TLS it asks by `close_notify`, which the server reads only after the whole body. Without TLS it says `Connection: close` if the body has up to 8 KiB, and then writes it in one piece with the head.

**The cost.** Without TLS, a larger body still leaves its port unusable for a minute. With Linux's defaults that allows about 470 such requests a second, from one gateway to one server. The header would bring L5300 back for them, and a reset can destroy a body that the server has not yet read.

**The test** is `TestAfterARequestThatIsAtMostOnceTheServerHangsUpFirst` in `web`.
