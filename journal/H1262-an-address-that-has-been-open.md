# H1262: a service that has been opened can be told from an unused address

**Found by** the developer who fixed [K56](K56-a-private-address-is-told-from-an-unused-one.md), as what is left of it.

**How it shows.** As in K56's table, for a service that is open to some tenants, or has been open.

**The cause.** The stranger's call may be the resend of one that ran while the service was open to it. Only the owner knows, and while that is down `unknown_address` could be a wrong answer.

**Open.** With K56's decoy, the resend of a call that has run would be told `unknown_address`, which is worse.
A row could list every tenant that it has been open to, and hide from the others. That list has no bound, and was not built.

**The test.** `TestAnAddressThatWasOnceOpenIsRefusedJustAsAnUnusedOne` in `router`, which is expected to fail.
