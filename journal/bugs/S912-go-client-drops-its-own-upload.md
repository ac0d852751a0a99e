# S912: on a slow uplink with a deep buffer, the Go client kept dropping its own upload

**Found by** a model that tested clients on faulty networks and had written none of the code.

**The cause.** The upload filled the router's queue, in which the acknowledgements of the heartbeats waited too. The gateway's TCP then held further heartbeats back, and the client took that for a dead gateway.

**The fix.** A silence may last for four round trips, as the kernel measures them, up to 30 s. To count acknowledged bytes as a sign of life would be wrong: a paused gateway's kernel acknowledges too.

**The cost.** On a link with round trips of over 200 ms, a dead gateway is left later.

**What is left.** Only Linux is asked.

**The test.** `TestASlowUplinkMayHoldHeartbeatsUp`, in `client`.
