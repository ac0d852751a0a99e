# P5682: `backup` waited at a wrong address that answers `/healthz`

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** A server answered `/healthz` with 200, and all else with 404. `backup` waited out its timeout, and said that it might take effect. So did commands at a proxy that answers their change with 410. 409739d9 failed at once.

**The cause.** [P5622](P5622-backup-waited-at-a-wrong-address.md)'s check took anyone's 200 at `/healthz` for a gateway's. One path says nothing of another.

| option | |
|---|---|
| Mark a gateway's `/healthz` | It keeps two requests, and a proxy may treat the two paths differently. |
| The change's own path, with no token | A proxy may want the header. |
| The same with the token, and nothing else | The check would use up a rate of 1, and a new client's first call would always be refused. |
| **That, and the gateway refuses it before it looks at the token** | Chosen. The body is one byte, which is no message. |

**The fix.** That request is the whole check. A command also gives up at 410, as it does at 403.

**What it costs.** At an older gateway, the check counts toward the token's rate.

**What is left.** An address is checked once, not each procedure. Where a proxy passes a command's read, and answers its change with 404, 405 or a redirect, the command waits out its timeout: that is also how a missing error page looks ([L891](L891-a-missing-error-page-is-taken-for-a-refusal.md)).

**The tests.** `TestAFirstChangeDoesNotDependOnOtherPaths` in `client`, `TestACommandDoesNotWaitAtAProxyThatForbidsIt` in `cli`, and `TestTheCheckOfAnAddressTakesNoneOfATokensRate` in `gateway`.
`TestAChangeAtAClosedPathIsRefusedAfterARead`, in `client`, shows what is left, and is expected to fail.
The mocks of L891 and L5625 now answer the check, and the proxy of `TestAResetConnectionIsNotTakenToMeanThatNothingWasChanged` answers a read first, so that their changes are sent at all.
