# A group on a build that computes differently

## The problem

A stop writes no last checkpoint, so recent calls exist only as inputs in the log. Entries also record the hash of the last state that a majority has verified.
A build with the same formats and a corrected compiler replays them to other hashes. Every replica then logged that it differed "from the majority's", and `status` said that
each was fetching a peer's state. Neither was true, and the group stayed down.

One earlier trial also failed to heal on the old build. Two more on real processes did heal, one idle and one with checkpoints at 1150, 1174 and 1230 of about 1550 entries.
So the harm needs a race. The simulation shows two:

| race | result | story |
|---|---|---|
| One replica's checkpoint is past the first wrong entry, and it is slow to reach the second. | The others give up their sound states for its own. | `TestAWrongBuildErasesNoStateForThatOfAPeerWhichIsAboutToFail` |
| The log has no hash for some entries, up to 15, and the replicas run those side by side. | They verify each other, and write a checkpoint of the wrong state. No build undoes that. | `TestReplicasOnAWrongBuildDoNotVerifyEachOther` |

Whether the earlier trial met either is not known.

## Options

| option | why not |
|---|---|
| Stop the process at a mismatch | A single replica with bad memory would need an operator. It heals by itself today. |
| Tell peers of the mismatch with a new flag, and count them | Changes a frame that d62a20c shares. A peer that has yet to find out would still be believed. |
| Fetch once a peer is past *our* wrong entry | That is the first race: a later checkpoint is past it without having run it. |
| **Fetch once a peer has reached the last hash in the log, and believe no peers while short of that hash** | Chosen. It uses the question that replicas already ask, and costs a diverged replica one round trip. |

Each of the two rules was taken out by itself. Without the first, the first story fails, and `status` is untrue in all. Without the second, the second story fails, and so does a group of one.
At first the last hash was taken from the replica's own log as it stood. But a crash can leave the slow peer with a longer log, and the first race came back.
So the replica now waits until it holds an entry of the present leader's, for at most `InquiryLife`. After that it may still trade its sound checkpoint for a peer's sound one.
A replica that a live majority outvotes is rebuilt at once, as before.

## What it can't do

- The last entries before a stop have no hash in the log, though they may have been answered. A build that differs only there goes unnoticed.
- The hash covers what is written, sent and answered, and not the fuel that was used. A build that differs only in fuel is noticed once that changes a result.
- If one replica has the right build and a majority the wrong one, they fetch its state and go on, and it is outvoted at the next difference.

So a change to what an entry does must still raise the format.
