# H9: one subject locked all others out of a service

**How it showed.** One `call` token began 116,000 sessions, or left 128 replies of 1 MiB unacknowledged at one call a second. All other subjects then got `busy`
from that service for minutes, also after the token had been revoked.

**The cause.** A service's limits on sessions and saved outcomes were totals, and it could not tell whose a session was.

**The fix.** 32 bits of a session's id are now a hash of its subject alone, and a gateway lends a session only to the subject that it was made for. A session's record
says what its outcomes take. The limits are as they were, but a subject that holds under an eighth of the service's sessions, or of its outcomes, may go beyond them
(`host/sessions/subjects.go`). So a service with one busy client loses nothing. The sums by subject are worked out when a service first reaches a limit.

A gateway keeps a call that was told `Busy` at the head of its service's queue, where it would shut others out just the same. So this refusal has a status of its own,
`OverShare`. It ends the call with `busy` at once if other subjects are calling the service through that gateway, and is otherwise tried again as before.

**The tests.** `TestOneSubjectLeavesRoomInAServiceForAnother` (`host`); `TestASubjectThatIsOverItsShareHoldsUpNoOther` (`router`); `TestOneSubjectsSessionsLeaveRoomForAnothers` and `TestOneSubjectsOutcomesLeaveRoomForAnothers` (`e2e/misuse`).

**What it costs.** With many subjects a service may keep 384 MiB of outcomes and not 256, and a third more sessions. A subject's sessions differ in 96 bits and not 128. It changes a
service's records (`savedFormat`), what an entry does (`entryFormat`), and the id that a gateway gives a session and adds a status (the protocol).

**Attacked.** A subject over its share left 100,000 calls with long timeouts at the gateway, and was revoked. Another subject was refused as `overloaded` for 4 s, while its own first call
made the gateway turn those away, and was then served. It held.

**Found by** the independent reviews of `f65167d`.
