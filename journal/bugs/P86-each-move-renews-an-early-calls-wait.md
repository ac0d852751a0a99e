# P86: each move of a service begins an early call's 5 s again

**How it showed.** In [the check from outside](../runs-of-the-outside-check.md#the-runs-up-to-50b41f7), seed 94006, the drill `edges` sent a session's second call and never its first. It was told `unknown_session` after 18.0 s, where D3 promises 5 and the drill allows 15.
No fault was under way. Its service had moved eight times meanwhile, never 5 s apart, and the refusal came 5.0 s after the last move.

**The cause.** The end of the wait is in the source's `hold`, and nowhere else. When the service leaves, `host/departure.go` turns the held attempts away, the gateway sends them again, and the destination gives each a whole `MaxGapWait` (`host/clients.go`).
So while a service moves at least every 5 s, the call waits until its own timeout. It doesn't run, so no answer is wrong.

**The fix.** Each attempt says for how long its call has been waiting since the gateway first heard that it was taken, and the owner holds it only for the rest.

**What it costs.** A byte in each call from a gateway, so the protocol and the entries' format change. After an outage of over 5 s, a call that had overtaken one at another gateway may be told `gap` at once.

**The test.** `TestAnEarlyCallIsRefusedThoughItsServiceKeepsMoving`, in `internal/testing/sim`.

**Attacked.** It held. The Go client concludes nothing from how long a call has waited: while an earlier call is open it sends the later one again. Its model answers every early call with `gap` at once, and its 5,000 seeds also pass with `unknown_session`.

**Found by** whoever ran the check from outside, who had written none of the code.
