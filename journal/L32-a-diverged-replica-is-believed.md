# L32: a diverged replica is believed before its peers have compared

**How it showed.** By reading, and now in four stories of `internal/sim`, all expected to fail. Each takes a divergence, so bad hardware or another bug.

| | test |
|---|---|
| A leader gives a client a reply that no other replica gave | `TestADivergedLeaderGivesNoWrongAnswer` |
| It sends a call that no other replica made, and another group runs it | `TestADivergedLeaderSendsNoWrongCall` |
| A leader and its scribe go wrong alike, and the other five take their result | `TestALeaderAndAScribeThatGoWrongAlikeAreOutvoted` |
| The only state in touch has diverged, and is copied | `TestADivergedStateIsNotCopiedWhileTheSoundOneIsOutOfTouch` |

**The cause.** Traces are compared every 128 entries, and a leader answers and sends as soon as it has applied an entry.

**Open.** No fix has been tried yet. This is the design to try.

1. *Followers report.* After an entry that answered or sent something, each follower sends the leader its index and trace. A trace covers all before it, so only the last report matters, and a lost one is made up for at the next tick.
2. *The leader holds back.* It keeps the highest index at which another replica's trace was its own, from `recentTraces`. Answers, slices, acknowledgements of streams and
   confirmed questions wait in a bounded queue until that passes their entry. When the queue is full it proposes no more calls. Answers from saved outcomes wait too, and a new leader begins with nothing confirmed.
3. *A difference starts an inquiry at once* (`replica/witness.go`). A leader that is outvoted drops its queue and hands over. Its successor has the right outcomes and slices, so resends do the rest.
4. *The trace must cover all that leaves*, replies to clients included. That has to be checked first.

One matching report is enough against one diverged replica, and a transcript is already the word of two. It costs each call the time until a follower has learned of the commit and applied it: about one round trip, and more
while followers are slower than their leader. The hard case is a leader whose followers all hold the log but have no state, or wait for a copy. It can commit, and nobody can confirm it.
It must then hold its answers, while the catch-ups that would end this must not depend on anything that it holds back, such as its streams to a move's source.

That leaves the last two rows.

- *Two that go wrong alike.* A follower that reads a transcript is no witness. So a majority would have to run each handler, and the leader wait for a majority's traces. That is twice the work in a busy group of 7.
- *The only state.* With steps 1 to 3, all that was ever answered had been confirmed by two. So the last confirmed trace can go in the log, and a lone state be copied only as of that index, with the rest replayed.
  Simply refusing the copy would stop a group of 3 for good with one machine lost and one laggard.
