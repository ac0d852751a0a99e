# S1040: a backlog went at one message a round trip

**How it showed.** Seed 100684 failed at c22ed2ee: "no progress: after 1m0s, 22 calls have no outcome". Nothing was stuck or lost. A service had made 2,545 small calls, 75 KB in all,
toward another group. They left at about 40 a second, and some 300 were still unanswered at the deadline.

**The cause.** Once a stream has `LongStreamBytes`, its senders take turns of `SliceBytes`, and a round of turns takes a round trip. The first limit is also the size of a round.
The seed drew 1 and 14 bytes, so a round had one turn, and a turn one message. The system must keep its promises at those values too.

It is not new: the test fails alike at a3ed2929. A real grid can't meet it, since a round there has at least 1 MiB.

**The fix** ([`stream/fair.go`](../../internal/statemachine/stream/fair.go)). While over 512 bytes wait, a round sends at least that much. The seed passes. It also passes with the fix held back until 34.5 s,
so that its story is the same until the backlog stands. **It costs** nothing at the defaults, where no entry does anything else than before. Seeds that draw under 1 KiB now drain a backlog sooner.

**What was tried.**

- *512 bytes in every round.* Then no short queue waits, and waiting is what holds back a service's questions on a slow stream. `TestQuestionsAfterCalleesDoNotPileUpOnASlowStream` found 560 bytes where it allows 100.
- *A loop of forwarded messages* was the first guess, from the story. But caller and callee had swapped groups, and each call was forwarded once.

Drawing no less than 1 KiB was not chosen: seeds would make senders take turns less often.

**What is left.** A seed that draws tiny values for both `Replica.FlightBytes` and `SliceBytes` can hold a stream to one message a round trip too. That is from reading the code, and no such seed was looked for.

**The test.** `TestABacklogOfSmallCallsDrainsHoweverShortAStreamIsKept`, in `sim`. Without the fix its 2,400 calls took 23 s, where it allows 10.

**Found by** a sweep of the simulation's seeds.
