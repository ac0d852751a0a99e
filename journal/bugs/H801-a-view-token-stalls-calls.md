# H801: a `view` token stalls other tenants' calls

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** A read-only token kept 1,000 `Top` requests open. Another tenant's calls on the same group took 7 to 9 s.

**The cause.** That of [H800](H800-listing-tokens-takes-the-registry-down.md), in a group: each question walks all its services, on the lane that runs the calls.

**The fix.** [The same](../sharing-among-tenants.md). It replaces the 50 pages a second of `Inspect` and `Logs`.

**What it costs.** See that page.

**The test.** Those of H800.
