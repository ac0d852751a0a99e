# H4201: a claim named `Sub`, `EXP` or `Allow` replaced `sub`, `exp` or `allow`

If a tenant's signer added a user's attributes as claims, that user could be another, outlast its expiry, or call more.

**Found by** a model that tested tokens and had written none of the code.

**The cause.** Package `encoding/json` folds case, lets the last match win, and merges a second list into the first.

**The fix.** The claims of both kinds of token are decoded by exact names, and a name that comes twice is refused. A signer that wrote `Address` or `Methods` in a grant must now write them as the manual does.

**The tests.** `token`: `TestAClaimIsKnownOnlyByItsExactName`.
