# L808: another tenant's requests make a migration run twice

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** An upgrade's answer was lost. Before the resend, another tenant set its own origins 4,500 times, with keys. The resend was carried out anew.

**The cause.** All callers' answers were kept in one queue of 64 MiB, oldest out first. So were the answers that cover a gateway's own resends.

**The fix.** Both are now a `record.Ring`, in which the account that holds most loses its oldest, and operators keep half.

Taking always from the largest has a flaw: after a thousand tenants have each left a hundred old answers, a busy one could keep only a hundred. So while no account has a
sixteenth of the ring, answers that are over an hour old go first.

**What it costs.** Each answer takes about 30 bytes more. Adding one walks the list of accounts. A tenant can still push out its own answers.

**The test.** `TestATenantPushesOutOnlyItsOwnAnswers`, `TestWhatManyTenantsHaveLeftBehindMakesRoomForABusyOne` and `TestRecordsFromBeforeAccountsAreKeptAndThenForgottenFirst` in `registry`.
