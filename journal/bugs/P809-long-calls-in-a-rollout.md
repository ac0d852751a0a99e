# P809: a rollout cut a long deferred call to 3 minutes

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** A call with a timeout of 10 minutes, whose reply came after 184 s, ended as `outcome_unknown` after 180 s.

**The cause.** The old process resent the call with what was left of the timeout for a call that is not deferred.

**The fix.** It resends with what is left of the longer one. The old process does this, and doesn't tell its successor the client's timeout. So the rollout from a3ed2929 or from the bridge still has the bug.
The successor could only guess: give 70 minutes to each call whose age and time left add up to 3. It can't tell such a call from a client's own resend, and would then overrun timeouts that clients have chosen. That was rejected. A call with an identity can be resent, and loses nothing.

**What it costs.** A forwarded call that is not deferred may be waited for until its client's timeout, and not only for 3 minutes.

**The test.** `TestAForwardedCallKeepsTheTimeThatItHasForADeferredReply` (`gateway`).
