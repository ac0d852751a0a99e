# P2552: a secret of more than 256 bytes was refused

Found by a model that tested requests to the outside on real processes, and had written none of the code. No release had it.

**How it showed.** `secret set` said "value is too long", and named no limit. The manual allows 4 KiB, and most signed tokens need more than 256 bytes.

**The cause.** Every text in a request of the API is bounded as a name is, before its procedure sees it. Every test had a short secret.

**The fix.** That check leaves a secret's value to the sealer, and names its own limit.

**The test.** The secret in `e2e`'s `egress_test.go` is now as long as one may be.
