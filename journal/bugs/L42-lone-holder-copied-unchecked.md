# L42: a diverged replica that alone was past two takeovers gave its state to all the others

## How it showed

In a story that attacked the fix of [S8](S8-waiting-replicas-stop-their-group.md). Half of a group's followers couldn't reach one source, and half another. The leader
alone took both services over, and then wrote a wrong value. All the others were sound and in touch, and all of them ended with that value, in groups of three and of seven.

## The cause

That fix counted no witness that waits for a copy. So a state that nobody had compared was confirmed, and its copies voted with it.

## The fix

Waiting witnesses are passed over only if some other peer has agreed with the state.

That alone would bring S8's first story back. So a replica that has missed one copy, and that all its peers have refused in turn, may take the state of a peer that
waits for *another* copy and has got at least as far. The holder has confirmed that state, and the copy that was missed is in it. The replica fetches the other copy itself,
and is then the second witness that the holder lacked. In a group of three, a holder that has diverged then ends in a tie, which `status` reports.

A replica that has given up its state no longer asks the source. So while a takeover isn't stable it does that only if two peers are past it, or one is and another waits for a different copy.

## The tests

`sim`: `TestALoneHolderThatHasDivergedIsNotCopied`, `TestALoneHolderThatHasDivergedIsNotCopiedToALaggard`, `TestReplicasThatLackDifferentCopiesForOneEntryCatchUp`.

## What it costs

If only one replica is past a takeover, and those that wait can reach no source, the group waits until they can: that is S8's open case, now also with two
sources down and no holder lost. Replicas that wait at one entry for different copies may meanwhile take each other's states again and again. The protocol changes: two more fields in a fetch, and a witness names the copy that it waits for.

**Attacked.** In 72 stories, with groups of 3, 5 and 7, replicas restarted all through the exchange of states, and in half of them the holder diverged. No wrong value was copied. But a holder that restarts can leave
its group waiting for a source: [S37](S37-a-restarted-holder-confirms-no-state.md).
In 56 more stories, with groups of 3 and 5, a waiting replica was wiped or cut off, or the holder paused or wiped: all caught up once the links were mended, and in the 24 with a diverged holder its value was gone.

**Found by** a developer who was trying to break another's fix.
