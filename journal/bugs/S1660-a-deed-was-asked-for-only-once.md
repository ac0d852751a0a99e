# S1660: a deed was asked for only once

**Found by** a model that read [the fix of H30](H30-a-replicas-key-speaks-for-any-service.md), of which it is a regression.

**How it showed.** In a test of `host`, a moved service's calls did not run while their callee's group was cut off from the registry. It has not been tried on real processes.

**The cause.** A group asked for a deed only with the first unproven message of a claim. But a move's destination can speak for a service before the commit brings its deed: if a large outcome comes early and has no room, it tells the sender so. It then had nothing to show, and was not asked again for the service's calls.

**The fix** (`askForDeeds`, in [`host/unproven.go`](../../internal/statemachine/host/unproven.go)). A group asks once in each entry that brings an unproven message of the claim. So each message is followed by a question.

**The cost.** Until the claim is proven, each such entry sends two small messages, and may get a deed back. Nothing new is saved.

**The test.** `TestASenderThatHadNoDeedYetIsAskedAgain`, in `host`.
