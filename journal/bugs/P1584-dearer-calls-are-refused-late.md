# P1584: if calls grow dearer, refusals begin only after 5 s

Open.

**Found by** a model that listed the manual's limits as bugs.

**How it shows.** A service is offered as many calls as before, and can now do a tenth of them. The first refusal comes after 5.4 s.

**The cause.** A gateway can't tell that from a slow spell, such as an election. It gives those 5 s to pass.

**What was tried.** With `Router.SlowSpell` at 1.5 s, the marked test passes. But two tests of `admission` then fail, when given that time: a group that is half as fast for 4 s, or a tenth as fast for 2 s, counts as overloaded after 1.6 s.
Both backlogs drain by themselves, and [such refusals](../slow-spells.md) were the worse fault. So it was not kept.

For its first 2 s the second of those spells shows a gateway the same as this bug does, so no rule of the gateway's alone can pass both tests. Answers would have to say how much fuel their calls took. That changes the protocol, and was not built.

**The test.** `TestRefusalsBeginWithinTwoSecondsOfCallsGrowingDearer`, in `router`, is expected to fail.
