# S915: after its clock was put right, all of a TypeScript client's calls expired

**Found by** a model that tested clients on faulty networks and had written none of the code.

**The cause.** The client kept an offset from its own wall clock, and changed it only at `bad_stamp`. A stamp that is too old gets `expired` instead.

**The fix.** It takes the gateway's time at either answer, and counts on from that by a steady clock. If it is refused though it has that gateway's time, it goes back to its own clock, and tries the next gateway.

**The cost.** With a clock that is over 5 minutes slow, a client's first call still ends as `expired`. It can't be sent again, since that answer doesn't prove that it has not run.

**The test.** `TestTheTypeScriptClientAgainstAModel/ownClock`, in `client`.
