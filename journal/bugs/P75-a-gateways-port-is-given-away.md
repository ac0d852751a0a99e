# P75: a local gateway's port could be given to another grid while it was down

**How it showed.** It was found by reading, and no failed run is known to be due to it.

**The cause.** A local gateway's port was drawn by lot from 16,384, among those that were free. A gateway that is down holds nothing. Tests keep gateways down for
minutes in all, while other tests start hundreds of grids, so about one run of CI in a few hundred would find a gateway unable to start again.

**The fix.** The clock chooses the port (`portAt`, in `localgrid/ports.go`). Each is on offer for 50 ms, and not again for 13 minutes.

**The test.** `TestANewGatewayIsNotGivenThePortOfAnEarlierOne`.

**What it costs.** One machine starts at most 20 new local gateways a second.

**Found by** a developer, in the way that is told above.
