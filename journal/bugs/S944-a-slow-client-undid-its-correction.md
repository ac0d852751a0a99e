# S944: a TypeScript client with a slow clock undid its own correction

**Found by** a model that tested the clients and had written none of the code.

**The cause.** The fix of S915 compared the gateway's time with the client's present idea of it. Of two calls side by side, the first corrected the clock. The second then found the clocks in agreement, blamed the gateway, and dropped the correction.
For the same reason such a client could never end a doubt whose outcome the service had dropped.

**The fix.** The client judges the stamp that was refused. It goes by the gateway's clock or its own, whichever first would have given a better one. After `expired`, only a later stamp is better.

**The cost.** None is known.

**The test.** `TestTheTypeScriptClientAgainstAModel`, in `client`: `sideBySide` and `oldDoubt`.
