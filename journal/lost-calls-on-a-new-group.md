# A call that a restore had lost ran again on a new group

## How it showed

A deposit was confirmed after a backup, and the grid was restored. Its resend was told `expired`, which promises that it will not run now.
Then a group was added, and the bank moved there. The same resend ran.

## The cause

The time of the restore is kept by each group, and [not by the services](backups.md#lost-calls). A group that was not in the backup had none.

## The fix

The registry was restored at the same time. While that time counts, it sends it to each group that it adds, on the stream that later brings the group's services.
The new group counts its five minutes from then, which is only longer than needed.

## A stamp that is ahead

A lost call whose stamp was later than the restore was taken for a fresh one. One that was stamped 40 s ahead ran again, in a grid that was restored 3 s after the old one had stopped.
Stamps now count as lost up to a minute after `restore` began. By itself that would refuse every fresh call in that minute, so the command
makes no grid until it has passed. The copying overlaps the wait, and `--no-wait` is for an old grid that has long been down.

## The tests

`TestALostCallDoesNotRunAgainEvenOnAGroupThatIsNewerThanTheRestore`, in the simulation. `TestALostCallWhoseStampIsAheadDoesNotRunAfterARestore`, on real processes.
