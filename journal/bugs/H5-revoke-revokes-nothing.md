# H5: `token revoke` said "revoked" when it had revoked nothing

**How it showed.** Given a subject, a mistyped id or the token itself, the command exited with 0 and the token went on working. In the last case the live
secret was then in the audit trail, in `token list` and on every gateway's disk.

**The cause.** The registry took any text for an id, for the sake of tokens that are not listed.

**The fix.** The gateway turns a whole token into its id, and refuses anything else with a dot in it, without repeating it. The registry refuses an id that it
doesn't list, unless it came from a whole token, is the caller's own, or `--unlisted` insists. With that flag the command doesn't claim that a token has the id.

**The tests.** `TestRevokeReportsSuccessOnlyIfATokenHasEnded`, `TestRevokingSucceedsOnlyIfItEndsTheToken`.

**What it costs.** The registry's `entryFormat` changes.

**Attacked.** By reading: tokens that are cut short, padded or expired, and other spellings of one token. On real processes: a revocation during a flood, which was slow ([H2](H2-falling-numbers-freeze-a-gateway.md)).
A gateway with an empty disk let a revoked token in: [H15](H15-a-new-gateway-lets-revoked-tokens-in.md).
Then it held on real processes against eleven near misses: the subject, an id in capitals, cut short or padded, and a token that was cut, padded, prefixed, doubled or only its signature. Each was an error that didn't repeat the secret.
A gateway that was paused during a revocation refused the token as soon as it ran again, and both did after a restart with the registry down. With the registry down the command failed.

**Found by** the independent reviews of `f65167d`.
