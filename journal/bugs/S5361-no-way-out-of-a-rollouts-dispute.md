# S5361: the way out of a rollout's dispute was refused

**Found by** a model that tested the fix of [L4000](L4000-a-delta-left-a-tenants-record-stale.md) on real processes, and had written none of the code.

**How it showed.** In a group of three, one follower had a stale record and the other was down. `rollout --majority` said that the grid was ready, and the group answered no call.
The third replica had missed the switch, so it gave up its state and could not break the tie. The runbook said to `replace` the stale one, which was refused.

**The cause.** `replace` needs a ready majority without the replica that goes, and the third can't be ready before the dispute ends. The runbook's step had been tried only in the simulation, as a wipe.
And a disputed replica votes and follows a leader, so it counts as ready, which was all that `rollout` asked.

**The fix.** The runbook now has the stale replica give up its `state` and keep its `log`, as one with a damaged state does by itself. No vote and no entry is lost, and the operator keeps the files.
From the switch on, a replica says that it waits for a majority to confirm its state. `rollout` waits up to 30 s until a ready replica of each group that answers no longer says so, and otherwise fails and names the groups. It costs one more request for the status.

**Rejected.**

- Letting `replace` go on would end one of the two logs that have the last confirmed calls.
- Calling a disputed replica unready would refuse the `replace` of a lost third, which ends an ordinary dispute.
- Looking only for a declared dispute is a race: that takes 2 s of the third's silence, and both sides first run their logs again.

**The tests.** `rollout`: `TestARolloutNamesAGroupWhoseReplicasDontAgree`. `sim`: `TestARolloutsDisputeShowsAtOnceAndEndsWhenOneGivesUpItsState`.
