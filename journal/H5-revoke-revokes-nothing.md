# H5: `token revoke` said "revoked" when it had revoked nothing

**How it showed.** Given a subject, a mistyped id or the token itself, the command exited with 0 and the token went on working. In the last case the live
secret was then in the audit trail, in `token list` and on every gateway's disk.

**The cause.** The registry took any text for an id, for the sake of tokens that are not listed.

**The fix.** The gateway turns a whole token into its id, and refuses anything else with a dot in it, without repeating it. The registry refuses an id that it
doesn't list, unless it came from a whole token, is the caller's own, or `--unlisted` insists. With that flag the command doesn't claim that a token has the id.

**The tests.** `TestRevokeReportsSuccessOnlyIfATokenHasEnded`, `TestRevokingSucceedsOnlyIfItEndsTheToken`.

**What it costs.** The registry's `entryFormat` changes.
