# `swap`, `replace` and `add-group` did their work twice when they were run again

**Found by** a model that read the commands after [L807](bugs/L807-an-upgrade-run-again-migrates-twice.md), and had written none of the code.

**How it showed.** After a timeout, `swap` swapped back, `replace` ended the replacement that was catching up, and `add-group` made a second group.

**The cause.** What a run had begun was only in its memory. The grid can't tell a second try from a second command, since only the command knows whether the first had its answer.

**The fix.** Before its first step that can't be undone, the command writes an *intent* to a file: the order's key, the node's generation, or the group's number. It deletes that once it has reported.
A run that finds an intent goes on from there. `add-group --hosts` first repeats its reservation with the same key, so it never takes up a number that another copy of the plan has reserved.

Going by the grid's state alone was rejected. A group that has not joined may be meant to wait while the next is added, and after a lost last answer nothing looks unfinished.

**What it costs.** For a day after an unfinished run, the same command finishes that one, and says so. Whoever wants a second group runs it once more. An intent doesn't reach another
copy of the plan or, for `swap` without `--key`, another machine. A local replacement that no longer runs is replaced again.

**The test.** `TestASwapThatIsRunAgainAfterATimeoutIsTheSameOrder` in `cli`, and `run_again_test.go` in `e2e`.

## What the fix broke

A model that tested it, and had written none of the code, found three new bugs.

| | how it showed, and why | the fix | test |
|---|---|---|---|
| S1001 | A local gateway's second `replace` gave it another port, since it prepared a node that was running | Running nodes are only waited for | `TestALocalGatewayKeepsItsPortWhenItsReplacementIsRunAgain` |
| S1002 | `add-group` went on for a day with a group that had been retired since | The intent is dropped if its group has been drained | `TestAddGroupDoesNotGoOnWithAGroupThatHasBeenRetiredSince` |
| P1012 | `swap` reported an old order as done, though its services had been moved back | The intent is dropped if one has left its destination | `TestASwapDoesNotGoOnWithAnOrderThatHasBeenOvertaken` |

**What is left.** If a local replacement runs but never gets ready, `replace` only waits for it, until its process is ended.
