# P2043: `rebalance` took a limit of 0 for none

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** `rebalance --apply --max-moves 0 --max-bytes 0` moved services. A script that passes what is left of its allowance would get a full rebalancing.

**The cause.** In the request, 0 stands for a field that was left out, and the command didn't ask whether the flag had been given.

**The fix.** The command refuses a 0 for either flag, and for `--hot`, where it stood for the default.

**What it costs.** A script that has passed 0 on purpose must leave the flag out. In the API, 0 still means no limit.

**The test.** `TestARebalancingTakesNoZeroForALimitThatWasLeftOut`, in `cli`.
