# L32: a diverged replica is believed before its peers have compared

**How it showed.** By reading, and in four stories of `internal/testing/sim`. Each takes a divergence, so bad hardware or another bug.

| | test |
|---|---|
| A leader gives a client a reply that no other replica gave | `TestADivergedLeaderGivesNoWrongAnswer` |
| It sends a call that no other replica made, and another group runs it | `TestADivergedLeaderSendsNoWrongCall` |
| A leader and its scribe go wrong alike, and the other five take their result | `TestALeaderAndAScribeThatGoWrongAlikeAreOutvoted` |
| The only state in touch has diverged, and is copied | `TestADivergedStateIsNotCopiedWhileTheSoundOneIsOutOfTouch` |

**The cause.** Traces were compared every 128 entries, and a leader answered and sent as soon as it had applied an entry. The trace left out answers to clients and gateways altogether.

**The fix** is one rule, in `replica/verification.go`. An entry is *witnessed* once a majority has run it to the same trace, and until then nothing that follows from it leaves a replica's memory.
One other replica's word would have been cheaper, but two can go wrong alike.

| way out | where it waits |
|---|---|
| answers to calls, from saved outcomes too; the registry's responses; slices, and so every step and report of a move; acknowledgements of streams; a new leader's old slices | `leader.whenWitnessed` |
| the digests on which followers read a transcript, so a reader is never one of the majority | the same |
| any replica's answer to a question: addresses, lists, tokens, an export's first page, a confirmed load | `applier.onceWitnessed` |
| checkpoints, and so the pages of exports, moves and catch-ups | `applier.cut` |
| the stable index, and so the cutting of logs and the freeing of a source's copy | `facts.review` |

A replica's load and health don't wait, nor do the directory and the survey for `status` while the registry has no majority.

The trace now also covers answers, responses, acknowledgements, calls within a group, timers, and to which group a slice goes. Followers tell the leader of each trace that they reach, and each entry carries the last that was witnessed.
So a replica learns that it has diverged at the next entry, and in any replay. The leader makes no entry while 15 wait for witnesses, which bounds what is held.

**The only state.** Every disk now holds a state that a majority had. A replica that is asked for a newer one, and finds no witnesses, drops its memory, replays up to the last witnessed entry, and serves that.
A replica is only ever asked for a stable state, and an entry is stable only once a later one says that it is witnessed. So whoever is asked can find that in the log, even after a restart.
Replicas that wait for a copy no longer give up their states before the takeover is stable: they fetch [the copy from a peer](S8-waiting-replicas-stop-their-group.md). The receiver runs the rest itself, and so is a real witness. [A dispute](L33-a-dispute-is-settled-by-a-guess.md) ends in the same way.

**The tests.** Those above; `TestAMinorityThatGoesWrongAlikeGivesNoWrongAnswer`, `TestALoneStateIsCopiedOnlyAsFarAsAMajorityHasHadIt` and `TestAReplicaAnswersNoQuestionFromAStateWithoutWitnesses`; and
`machine`: `TestTheTraceCoversEveryAnswer`. In half of the seeds a diverged replica now gives other replies and makes other calls, so that the audit would find any that got out.
Stories that needed a diverged source to spoil a copy or a seal now forge the frames.

**What can't be done.** If a majority goes wrong alike, every frame that anyone sees is the same as in a run in which they are right and the rest are wrong. No rule can tell the two apart. A group of one is such a majority.

**What it costs.** A round trip inside the group for each entry that answers or sends. A busy group of 7 runs each handler four times, not twice. A group answers only while a majority can apply the log: after
a restart it waits for a majority's replay, and a leader that alone has an arriving copy waits for the others. A takeover becomes stable one entry later. The formats of entries and saved states (the trace) and the protocol change.

Two groups of 7 on four cores of a busy machine, with 1,200 calls a second, most of them between services and with 55 µs of work. Old and new ran alternately, and the new build had that day's other fixes too.

| | before | after |
|---|---|---|
| p50, ms | 4.5, 4.5 | 8.8, 7.2 |
| p99, ms | 10.5, 9.9 | 46.8, 18.9 |
| CPU a call, µs | 1,361, 1,401 | 1,953, 1,915 |

Entries are nearly empty at that rate, so this is mostly the price of packets. It was not measured at full load.

**Found in the fix.** Each of these has a story in `believed_test.go` or `stale_export_test.go`. A second run stopped for good at an entry that had asked for an image (seed 287). A leader confirmed that its streams were empty while
slices waited for witnesses, on which a group could have been retired. And a leader whose followers were only slow kept running its log again for an export.

**Attacked.** A second person looked for harm that takes no divergence. In 500 random stories a minority died for good in mid-move, while survivors were behind, cut off from the source or opened again. In 240 more, slow groups of 1 to 7 had
wiped disks and power cuts. All went on, and no replica took itself to have diverged; in 55 one ran its log again. Three minutes of the check from outside held too, with groups of 7.
Small disks broke it twice, each time with a group that stopped until it was given space: [S90](S90-a-laggard-waits-for-witnesses-that-have-forgotten.md) and [S92](S92-a-leader-that-replayed-nothing-made-nothing-stable.md).
[S91](S91-a-response-in-the-words-of-one-build.md) is an answer that depended on the build.

**Attacked again,** with divergence. In 500 random stories of 3, 5 and 7, replicas diverged 1,074 times, often the leader with up to a whole minority, and alike. In 300 of those another fault followed within 10 ms. The faults were one-way cuts, splits, power cuts, old and wiped disks,
slow machines, hand-overs, losses for good and an operator who vouches. Logs were run again 241 times, and states copied 4,856 times. No wrong answer or state got out, and every group went on.

**Found by** the independent reviews of `f65167d`.
