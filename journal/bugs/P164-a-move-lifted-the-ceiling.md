# P164: each move of an overloaded service let in a second's calls more, which then timed out

**How it showed.** A service was offered ten times what it could do, and was moved every 5 s. Its backlog at the gateway went from 51,000 calls to 208,000, and tens of thousands ended as `timeout`, not as `overloaded`. With no move, none did.

**The cause.** At a change of owner the router forgot the service's rate, and with it the backlog's ceiling. It admitted all until the backlog had stood again, and took the new ceiling from that.

**The fix.** It forgets only the rate. The ceiling goes when the backlog does.

**The test.** `TestAMoveDoesNotLiftTheCeilingOfABacklog`, in `internal/gateway/router`.

**What it costs.** A service whose calls are being refused goes on having them refused during its move's stall.

**Attacked.** On real processes, a flood with a move about every 5.5 s, and another with one every 2 s, kept level backlogs of 54,000 and 57,000 calls. None of their 1.2 million calls timed out.

**Found by** a model that had written none of the code, on real processes.
