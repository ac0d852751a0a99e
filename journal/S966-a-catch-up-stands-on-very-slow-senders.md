# S966: a catch-up stands still while its senders are very slow

Open. Nothing is lost.

**Found by** whoever ran the check from outside. On a very loaded machine, [a catch-up stood for 81 s, and a copy for 32 s](runs-of-the-outside-check.md#two-stalls-that-are-unexplained).

**The cause** of those two is not known. The simulation shows one way to the same symptom. A fetch is given up after 4 s at most, so a sender that takes longer over each has an ever longer queue, and all its answers come too late.

**The test.** `TestACatchUpAdvancesHoweverSlowItsSendersAre` (`sim`) is expected to fail.
