# S20: a move never ended, behind a paused one or while its service appended

## How it showed

In two stories. A large move still waited for room after an hour, behind one that was paused. And a copy that should have taken two minutes at its `--rate` was
still in its first round after twenty, while its service appended faster than that.

## The cause

- A paused move kept its room at both ends, and a pause may last for ever.
- Each page comes from the source's newest checkpoint, so the round chased a last key that ran away from it. It reported progress all the while.

## The fix

- A pause gives up the room. A resumed move waits for it like any other, and its ends are told to go on only then.
- A named rate doubles when a round has had twice the bytes that it was expected to have, and again for each further time, up to the ceiling of all copies. So such a
  round takes at most three times as long as was planned. What goes beyond the rate is the service's own new writes, which the mirror sends without regard to it anyway.

Pinning one checkpoint for the round would keep the rate, but also all of the source's replaced tables, for as long as a slow copy takes. Ending the round at the
last key doesn't help a service that appends in the middle of its keys. A service that outruns even the ceiling is stopped by the bounds on its size and its mirror.

A seed then found a third way. A move that no majority could verify was never aborted, because its destination changed leaders every few seconds, and each new leader took the first
figures that it heard for progress. Only a change that one leader has seen now counts, in a copy or in its verification.

## The tests

`sim`: `TestAPausedMoveDoesNotKeepAnotherWaitingForEver`, `TestAMoveEndsThoughItsServiceAppendsFasterThanItIsCopied`,
`TestAStuckMoveEndsThoughItsDestinationKeepsElectingLeaders`. `registry`: the story `pausing`.

## What it costs

A resumed move may have to wait, and the copy of a service that has more than doubled since its move began may exceed its rate. What an entry of the registry does has changed.

**Attacked.** Without the doubling of the rate, its test fails. Pauses and resumptions were crossed with freezes and with waits for room, in stories, and every move ended.

**Found by** the independent reviews of `f65167d`.
