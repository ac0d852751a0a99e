# L14: damage to a copy just before the takeover cost the destination all of its services

## How it showed

A bit was flipped in an arriving copy on every replica, a moment before the takeover. The source freed its own copy, the replicas found the damage later,
and all of them gave up their whole states. The group's other services, whose data was sound, never answered again.

## The cause

- The takeover counted toward the stable index as soon as it was applied, though the copy had last been read before it. That released the source. The next
  checkpoint then made the damaged tables a part of the replica's own state.
- A replica that could not fetch a copy gave up its state because the takeover *had been* stable. It never asked whether anyone still had a state past it.

## The fix

- Each replica reads every block of the copy once more after the takeover, while the service already runs (`readTakenOver`). It does so on the lane that writes
  checkpoints, so none that owns the copy can come first, and a stream of takeovers can't starve them. Until the reading is done the replica reports itself
  durable only up to the entry before. So the source keeps its copy, no log is cut and no state is given up. Damage that the reading finds takes the old path:
  the copy is erased alone, the log is replayed, and the copy is fetched again.
- A replica that has missed a copy asks its peers. It gives up its state only if a majority is in touch just then, and one of them reports a state past the
  takeover, read and durable. ([S8](S8-waiting-replicas-stop-their-group.md) has the rule for a takeover that isn't stable.) Even then its disk keeps the old state until a peer sends the first page of a confirmed one.

To ask for a *majority* of newer states would be too much. Two of three take a service over, the source frees its copy, and one of the two is lost: the
third could then never catch up, and the group would stop for good after losing only a minority.

Damage that happens after the last reading is damage to the replica's state, like any other.

## The tests

`sim`: `TestDamageJustBeforeTheTakeoverCostsOnlyThatCopy`, `TestNoStateIsGivenUpForATakeoverThatNoPeerHas`. `e2e`: `TestABitThatFlipsInACopyJustBeforeTheTakeoverCostsNoState`.
`model`: copies can now rot unnoticed, and `TestEachRuleForHoldersIsNeeded` finds the bug without the reading.

## What it costs

One more reading of each copy, at about 0.5 s a gigabyte, and again in a replay. No call waits for it, unless the service meanwhile writes more than the cache may
hold unwritten. A move is done that much later, plus any checkpoint that was being written. The protocol changes: the answer to a question for traces has one more field.

**Attacked.** 1,400 stories had replicas miss or damage copies, and then destroyed a whole minority, those that had got furthest first, as a catch-up began or had its first page. Nothing was lost. The old state stays on disk until
that page, and not until the last. So if the one peer dies then, all rests on the others that made the takeover stable, of which one outlives any minority. With *more* than a minority failing, copies that rot after their
last reading included, a state can be lost that a rule asking for a majority of newer ones would have kept. No test held the rule to "a majority in touch": `TestNoStateIsGivenUpWithoutAMajorityInTouch` now does.

**Found by** the independent reviews of `f65167d`.
