# P1847: an empty `--address` resumed every revived service

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** `revive 1 --resume --address "$checked"` with an empty variable resumed all services. `deploy` and `upgrade` did nothing, and exited with 0.

**The cause.** An empty flag was taken for one that was not given.

**The fix.** Every command refuses an empty `--address`. So it does an empty `--id`, which stood for the newest backup, and an empty `--service` or `--tenant`, which made a token for all.

**What it costs.** A script that has passed an empty value on purpose must leave the flag out.

**The test.** `TestAnEmptyChoiceIsNotTakenForNone`, in `cli`.
