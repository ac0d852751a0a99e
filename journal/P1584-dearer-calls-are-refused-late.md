# P1584: if calls grow dearer, refusals begin only after 5 s

Open.

**Found by** a model that listed the manual's limits as bugs.

**How it shows.** A service is offered as many calls as before, and can now do a tenth of them. The first refusal comes after 5.4 s.

**The cause.** A gateway can't tell that from a slow spell, such as an election. It gives those 5 s to pass.

**Options.** These were only reasoned. A shorter time would refuse calls in spells that drain by themselves. Answers would have to say how much fuel their calls took.

**The test.** `TestRefusalsBeginWithinTwoSecondsOfCallsGrowingDearer`, in `router`, is expected to fail.
