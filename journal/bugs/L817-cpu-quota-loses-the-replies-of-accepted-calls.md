# L817: calls that waited for a quota of CPU ended as `outcome_unknown`, and then ran

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** Of 60 plain HTTP calls to a tenant with 0.05 cores, about half were told `outcome_unknown` after 7 s, with 90 s of their timeout left. All ran.

**The cause.** A service that waits for its quota is silent, so the gateway resends. The group refused the resend, since the first attempt had yet to run.
The router then gave the call's other attempts 6 s, on the belief that they would soon be refused too. That is true of a gap, and false of an attempt that is in the mailbox.

**The fix.** In `router/refusals.go`, a refused call with an attempt open is sent again every 6 s until its own timeout. That holds for every refusal, except
where no attempt can run until the client has sent a lower number or a newer era.

**The cost.** If the open attempt was lost and the quota stays spent, the client hears `outcome_unknown` at its timeout, and not after 7 s.

**The test.** `TestARefusedResendEndsNoCallThatHasAnAttemptOpen`, in `internal/gateway/router`.
