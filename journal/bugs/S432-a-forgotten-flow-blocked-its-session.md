# S432: after ten minutes without a gateway, a Go client with a short timeout was shut out for five more

**How it showed.** A program went on calling through a cut of its link that lasted over 10 minutes, with a timeout of 5 s or less. Afterwards its calls to a healthy service failed for 5 minutes. Nothing was lost.

**The cause.** The client gives up a session's name with a service when it has been idle for 150 s, and calls that were never sent counted as use. The service had forgotten it, and held the next number for the ones before.
That attempt timed out, so the call was in doubt, and blocked its session until it expired.

**The fix** ([`client/flow.go`](../../client/flow.go)). If no numbered call is open, and the last that ran is over 150 s old, the next one begins a new name.

**The test.** `TestAFlowThatItsServiceMayHaveForgottenBeginsAgain`, in `client`.

**What it costs.** After a long absence, a session that has a call of over 5 minutes open holds its next for up to 10 s. By reading, the old case remains if a reply is lost as a gateway is cut off from the group for 10 minutes, while the client stays connected or changes gateways.

**Attacked.** On real processes the first case passes (6 clients of 6), and a ledger of 108,000 calls across a cut of 615 s showed none run twice, out of order or after a refusal. But if a call's reply was lost as the link broke, 8 of 12 clients with a timeout of 2 or 4 s were still shut out 90 s after it came back. So for 10 s after connecting, a new call now waits for one that is over 5 minutes old (`TestANewCallWaitsToSeeWhetherAVeryOldOneEnds`). With that, all 72 clients of that case were served.

**Attacked again.** On real processes the wait for a very old call began again whenever the client left a gateway, which with two gateways and no outcomes is every 10 s. Behind a reply that had been put off for over 5 minutes, the call that would bring it took 0.1 to 13 s, against at most 10 ms with one gateway or without the wait. No answer was wrong. It now waits only after 150 s without a gateway (`TestAChangeOfGatewayHoldsNoCallBack`).

**Found by** a model that had written none of the code, on real processes.
