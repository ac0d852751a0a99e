# K56: a private address could be told from an unused one

**Found by** a model that read the documents and had written none of the code.

**How it showed.** Against a scripted grid whose groups answer after 10 ms:

| down | a private address | an unused one |
|---|---|---|
| the registry | `unknown_address` after 20 ms | `unavailable` after 20 s |
| the service's group | `unavailable` after 20 s | `unknown_address` after 320 ms |

**The cause.** Only the registry can say that an address is unused. Any two groups could say that it is private, and then its owner was asked whether the call was a resend.

**The fix.** A service that has never been open can't have had a stranger's call. The gateway puts that call in the queue of a decoy, whose lookups pass over the private row (`router/hidden.go`).
So the same code handles both. A row now says whether its service has been open.

**What it costs.** A call to another tenant's private service costs the registry a lookup, and waits while that is down, as one to an unused address does.

**What is left.** The first call after a gateway's start takes one more lookup among the groups. A service that has been opened is [H1262](H1262-an-address-that-has-been-open.md).

**The test.** `TestAPrivateAddressIsRefusedJustAsAnUnusedOne` in `router` compares codes and times, with each part of the grid down.
