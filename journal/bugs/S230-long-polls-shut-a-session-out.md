# S230: 16 long polls shut a Go client's session out of a healthy service

**How it showed.** With no fault. 16 calls of one session had their replies put off for longer than the client's timeout. Its next calls were never sent, and failed with "the service's group can't be reached".
One of them might have been the call to bring those replies.

**The cause.** The client stopped sending after 16 overdue calls, so that a dead group could not fill it. A call whose reply is put off looks the same.

**The fix.** It stops only if it is also half full, which is what the rule was for. A call that is held back so is refused as `busy`.

**The tests.** `TestLongPollsDoNotShutASessionOutOfItsService` and `TestASilentServiceDoesNotFillAClient`, in `client`.

**What it costs.** A service that answers nothing can take half of a client's `MaxInFlight`, where it took what was sent within one timeout.

**Attacked.** 200 long polls did not shut a session out, on real processes. A client that is half full was not tried there.

**Found by** a model that had written none of the code, on real processes.
