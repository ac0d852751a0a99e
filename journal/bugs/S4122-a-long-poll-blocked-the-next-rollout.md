# S4122: one long poll blocked the next rollout, and so the way back

**Found by** a model that tested rollouts on real processes, and had written none of the code.

**How it showed.** A call by plain HTTP with a timeout of an hour was open during a rollout. The next waited for that gateway until the call ended, also with `--majority`.

**The cause.** A gateway's old process forwards until its last connection ends. The gateway can't switch again meanwhile, and nothing told that process that somebody was waiting.

**The fix.** When a signed instruction for the next rollout comes, the serving process tells the forwarding one. That gives its calls 30 s more, and then answers them with `timeout`, as it would at their deadlines. A client with an identity resends its call.

We also considered a stand-in that starts a stand-in of its own, which would end no call. But then each rollout could add a process for an hour, and the first would at last start a program that the grid had left. Ending only calls with an identity would still let any client block the way back.

**The cost.** A call without an identity that outlasts one rollout, and 30 s of the next, ends with its outcome unknown. The next rollout waits up to 30 s for each of the gateway's two processes. A process of 409739d9 doesn't listen, so the command's note says to restart such a gateway.

**The test** is `TestLongPollsFromBeforeARolloutHoldUpTheNextOnlyForAWhile` in `node/rollout`.
