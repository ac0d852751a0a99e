# S800: a postponed call that named an unknown address hung its service

**How it showed.** A reader asked for 200 replies of 1 MiB, so its last call waited in a line. That call's handler called an address that didn't exist. It never ended, and nor did any other call to the service.

**The cause.** The registry's answer counted only for messages taken from a mailbox, and for a run whose seed was kept in the service. A line has neither, so each try asked again, and took the service's next step.

**The fix** ([`host/lookups.go`](../../internal/statemachine/host/lookups.go)). A question that still stands speaks for all that is in the lines. That is safe because every message gets there through a mailbox, and taking one that came after the question ends the question. Nothing more is saved.

**What it costs.** Nothing. All calls of a line share one question.

**The test.** `TestACallInALineIsToldThatAnAddressIsUnknown`. Without the fix the group asks 296 times in it.

**Found by** a model that tested services and had written none of the code, on real processes.
