# S1504: calls behind a lost one wait for an unrelated group (open)

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** A group was retired as dead with one call on its way. Another group, which had never had a service, was down. The caller's next five calls to that callee waited until it was back.

**The cause** is [the fix of L300](L300-an-inquiry-passed-stowed-calls.md). A callee rejects a missing call only when all groups have been flushed twice. The last release didn't wait, and so could drop a call that a live group still held. That is worse, so the fix stays.

**Why it is open.** Only groups that have had either end can hold the call. But to pass over the others takes a new protocol, which has not been modelled or built:

- An answer names no flush. So the late answer of a group that was passed over would count for the next flush.
- A group answers once all of its streams are acknowledged, also that to the group which is down.

**The test.** `TestCallsBehindALostOneDoNotWaitForAnUnrelatedGroup`, in `host`, is expected to fail.
