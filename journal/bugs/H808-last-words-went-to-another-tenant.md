# H808: a line of a private log went to another tenant

**How it showed.** A handler logged a reserve price, and later called `os.Exit(1)`. The bidder, of another tenant, got that line as the reason of its reject.

**The cause.** A trap's text was the guest's last line on stderr, or its panic's first, whoever had called.

**The fix** ([`host/handler.go`](../../internal/statemachine/host/handler.go)). The sandbox gives such a trap both texts. Only the service's own tenant and operators get the guest's words.

**What it costs.** Other tenants' callers no longer see a panic's text. An error that the handler returns reaches them as before.

**The test.** `TestAServicesLastWordsStayWithinItsTenant`.

**Found by** a model that tested tenants and had written none of the code, on real processes.
