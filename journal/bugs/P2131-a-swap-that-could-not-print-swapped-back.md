# P2131: a `swap` that couldn't print its result swapped back when it was run again

**Found by** a model that tested the operator's tools and had written none of the code, by reading. Another showed it on real processes.

**How it showed.** `swap a b >/dev/full` exited with 1, and into a closed pipe with 141. Run again, it gave a new order, and both services were back where they had begun.

**The cause.** It deleted its [intent](../commands-that-are-run-again.md) before it printed. `move --busiest` and `rebalance --apply` share that code. `replace` and `add-group` had the right order.

**The fix.** The intent ends once the result is printed. It costs nothing.

**The test.** `cli`: `TestASwapThatCouldNotReportIsTheSameOrderWhenItIsRunAgain`.
