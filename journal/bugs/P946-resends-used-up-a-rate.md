# P946: resends to a group that was down used up a token's rate

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** A client used 70% of its rate, half of that for a group that was down. Its calls to a sound group waited up to 22 s. They now wait up to 0.3 s.

**The cause.** Each call to the dead group was sent again every 10 s, and charged each time. A pipeline over its rate is read in order, so all other calls waited behind those.

**The fix.** If a gateway gives a call up after holding it for 2 s or more, one resend of that identity on that pipeline is free. It can't run a second time, so the rate still bounds the calls that run.
Holding resends back in the client was the other choice. That would not have helped with long polls, with many services in the dead group, or with older clients.

**The cost.** A token with a rate may send more than that: at most half of its `--in-flight` in resends a second. The gateway keeps a small record of each call of such a token. Resends on a new connection are still charged.

**The test.** `TestOnlyTheResendOfACallThatWasHeldAndGivenUpIsFree`, in `internal/gateway`.
