# S2900: after a revival, a call in doubt shut a Go session out for 5 minutes

**Found by** the simulation, whose own client was told `gap` for ever, and then by reading the other clients.

**How it showed.** A session's first call runs, its service moves, and the next calls are lost with the destination before that move has ended. The service is revived as it left the source, with its sessions.
The next call has the new era, so it is told `gap`. A service that is revived from a backup has no sessions, and says `unknown_session`.

| client | what it did |
|---|---|
| Go | It began a new session, unless a further fault had left that call in doubt. Then it resent the call for 5 minutes, or for up to 150 s after `unknown_session`, and the session's later calls to that service waited. |
| TypeScript | It begins a new session. A call in doubt is resent until its own timeout, and the next call ends the doubt. |
| a gateway, for calls with no identity | It drops the sessions that it has lent for that service. |
| plain HTTP | The manual said only to send the lower number first, and that an old session is told `unknown_session`. |
| the simulation's | It went by the manual. |

No answer was wrong.

**The cause.** [S967](S967-a-forgotten-session-was-shut-out.md) took the refusal as final only if the service could have forgotten the session for its age. A revived service lacks numbers at any age.

**The fix** (`client/flow.go`). Either refusal is final if all earlier calls had ended before the attempt, since nobody will send those again. A call in doubt ends as `expired`, and the later ones go on under a new name.
[S17](S17-session-blocked-after-a-long-outage.md) says why such a `gap` is the service's own, and fresh. The manual and the simulation's client have the same rule.

The service still says `gap`, and not `unknown_session`. The TypeScript client tells by that difference whether a session's record is there.

**The tests.** `TestACallInDoubtDoesNotBlockASessionWhoseCallsARevivalHasLost`, in `client`, in which the test plays the gateway. The client's model no longer lets calls expire to free a forgotten session.
`TestASessionEndsIfARevivalKeepsOnlyItsBeginning`, in `sim`. The seed no longer reached this case on the commit that was kept. Nothing was run on real processes.
