# S1504: calls behind a lost one wait for an unrelated group (open in part)

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** A group was retired as dead with one call on its way. Another group, which had never had a service, was down. The caller's next five calls to that callee waited until it was back.

**The cause** is [the fix of L300](L300-an-inquiry-passed-stowed-calls.md). A callee rejects a missing call only when all groups have been flushed twice. The last release didn't wait, and so could drop a call that a live group still held. That is worse, so the fix stays.

**What is fixed** (`passedNoCall`, in [`host/doubts.go`](../../internal/statemachine/host/doubts.go)). A callee needs no flush if every group that either end has left is retired. Only the stream between their present groups can then bring a call, and there the inquiry was behind it.
The inquiry still goes through the callee's mailbox once more, behind any call that has come meanwhile. A callee that hears of the retirement only after the inquiry asks for another.

The first idea was to pass over the ends' present groups. The model refutes that for a service that has returned to a group: a call from its first stay can be passed by an inquiry from the group in between.

**What it costs.** Nothing new is saved. If the callee had begun a flush for the first inquiry, `status` mentions that until all groups have answered, though no call waits for it.

**What is open.** If either end has ever left a group that is not retired, all groups are still flushed. To pass over those that have had neither end takes a new protocol, which has not been modelled or built:

- An answer names no flush. So the late answer of a group that was passed over would count for the next flush.
- A group answers once all of its streams are acknowledged, also that to the group which is down.

**The tests.** `TestAnInquiryThatNeedsNoFlushHasPassedNoCall`, in `model`, finds nothing in 3.7 million states, and fails without any one of its four rules. The others are in `host/unrelated_flush_test.go`.
Of those, `TestCallsBehindALostOneDoNotWaitForAnUnrelatedGroup` is expected to fail.
