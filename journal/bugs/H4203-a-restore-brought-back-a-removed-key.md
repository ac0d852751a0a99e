# H4203: a restore brought back a removed key for users

The restored grid ran a call with a token whose key had been removed after the backup, and nothing said so.

**Found by** a model that tested backups and had written none of the code.

**The cause.** A restore ended the grid's own tokens, and left the tenants' keys in force.

**The fix.** A restore suspends every key. `status` counts them, and `user-key resume` or `add` puts one back in force. So after a restore no user gets in until its tenant or an operator acts. See also [what else a restore brings back](../one-identity-for-a-token.md#what-a-restore-brings-back).

**The tests.** `registry`: `TestARestoreSuspendsEachKeyUntilItIsAddedAgain`. `e2e`: `TestARestoredGridLetsInNoUserUntilItsKeyIsResumed`.
