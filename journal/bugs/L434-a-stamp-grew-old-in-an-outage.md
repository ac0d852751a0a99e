# L434: a Go call that waited out a long outage was told `bad_stamp` or `expired`, though it had never left its gateway

**How it showed.** A group was down for 320 s, and a call with a timeout of 15 minutes was made early in that. Every attempt was refused. When the group was back, 5 such calls of 6 were told to check the client's clock, and one that it may have run. None had run.

**The cause.** The client kept a call's stamp for all its attempts, as it must for one that is in doubt. So it let the stamp grow too old.

**The fix** ([`client/flow.go`](../../client/flow.go)). A call that no attempt can run gets a new identity and stamp when it is over 150 s old and is to be sent again. It leaves a hole, as a call that is dropped does, so the calls behind it follow, in order.

**The test.** `TestACallThatHasOnlyBeenRefusedGetsAFreshStamp`, in `client`. It also demands that a call in doubt keeps its identity.

**What it costs.** Nothing. A call that *is* in doubt for over 5 minutes still ends as `expired`, which is true of it.

**Attacked.** The fix held only with one gateway. With two, the client left a gateway that had refused the call just as it made the next attempt, and so put the call in doubt itself. That attempt is now taken back before it is written
(`TestLeavingAGatewayThatHasRefusedACallPutsItInNoDoubt`). Other calls that are at that gateway just then are still in doubt, rightly.

**Attacked again.** On real processes the first case passes (8 calls of 8), and no call ran twice, out of order or after a refusal among 73,000 in outages of 170 to 330 s, nor among 578,000 under faults from a client that was patched to renew stamps and names within a fraction of a second. With the later mend, the case with two gateways got its replies, 3 of 3.

**Attacked again.** On real processes the case with two gateways and an outage of over 5 minutes got its replies, 3 of 3. Among 679,000 calls through three gateways under kills and cuts, in which 2,454 attempts were taken back, none ran twice, out of order or after a refusal. Nor did any of 601,000 from a client that was patched to leave gateways far sooner, with 20,194 taken back.

**Found by** a model that had written none of the code, on real processes.
