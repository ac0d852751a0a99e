# L231: a call ignored the header that its sender relied on, and a resend ran twice

**How it showed.** A call to `Grid/Call` with the header `Meridian-Call` was sent twice, and ran twice. http.md called that procedure "the call above", and didn't name its field `identity`.

**The cause.** The procedure read no headers. By reading, `Meridian-Deadline` was ignored there too, and `Idempotency-Key` by both forms of a call. Go's HTTP client resends a request with that header by itself.

**The fix.** Such a call is refused as `malformed`, and the error says what to send. A key beside an identity does no harm, and is let through.

**The test.** `TestACallDoesNotRunWithAHeaderThatWouldBeIgnored`, in `internal/gateway`.

**What it costs.** A client that puts `Idempotency-Key` on all of its requests must give its calls an identity.

**Attacked.** It held for six headers on both forms of a call, and for empty identities. Go's client also resends on `X-Idempotency-Key`, which is now refused likewise.

**Found by** a model that had written none of the code, on real processes.
