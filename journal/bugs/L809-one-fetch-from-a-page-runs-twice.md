# L809: one `fetch` from a page ran twice

**Found by** a model that tested clients and had written none of the code.

**How it showed.** A page added 1000 to a counter, once, and its connection broke. It was told 2000, and saw no error.

**The cause.** Chromium sends a request again by itself if a connection that it has used before ends without a response. The gateway made up a new identity for each request.

**The fix.** Nothing in the two requests tells them from two calls, so a call that has an `Origin` and no identity is refused as `malformed`, also in the API. Browsers send that header with every POST.
[http.md](../../docs/http.md#requests-that-are-sent-twice) names the libraries that also resend, which a gateway can't recognise.

**The cost.** A page that calls with a bare `fetch` stops working, until it uses the TypeScript client or sends `Meridian-Call`.

**The test.** `TestAPagesCallNeedsAnIdentity`, in `internal/gateway`.
