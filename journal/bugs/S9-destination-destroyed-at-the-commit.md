# S9: a destination that was destroyed at the commit could never be retired

## How it showed

A group died for good between a move's `Prepared` and its `Settled`. `delete` refused the service because it was in a move, `cancel` was too late, and
`retire --dead` refused the group because it owned a service. The calls that the group held never ended, and the source never freed its copy.

## The cause

A committed move has no timeout, and ends without its destination only when that is retired. `delete` waited for the move's end, though only its decision matters.

## The fix

`delete` takes a service whose move is committed. Its row follows the commit's, so a destination that lives takes the service over and then buries it.

## The tests

`sim`: `TestADestinationThatIsDestroyedAtTheCommitCanBeRetired`. `e2e`: `TestAGroupThatDiesAsAServiceArrivesCanBeRetired`.

## What it costs

Nothing, but what an entry of the registry does has changed. The source's old copy is whole until the retirement, and there is still no command that exports it.

**Attacked.** A service was deleted at its commit while the destination was alive, and cut off, restarted or short of copies. It was taken over and buried, and the move ended.

**Found by** the independent reviews of `f65167d`.
