# S966: a catch-up stands still while its senders are very slow

Open. Nothing is lost.

**Found by** whoever ran the check from outside. On a very loaded machine, [a catch-up stood for 81 s, and a copy for 32 s](runs-of-the-outside-check.md#two-stalls-that-are-unexplained).

**The cause** of those two is not known. The simulation shows one way to the same symptom. A fetch is given up after 4 s at most, so a sender that takes longer over each has an ever longer queue, and all its answers come too late.

**Tried, and not kept.** The receiver waited twice as long as a slow sender's last answer had taken. The queues then drained, from 100 s to one answer's 12 s. But every answer was still `soon`,
and the receiver turned to the other sender after each. So there is a second cause, in how a sender comes by its image, which is not traced.

**The test.** `TestACatchUpAdvancesHoweverSlowItsSendersAre` (`sim`) is expected to fail.
