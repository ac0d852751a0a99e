# P2: an order's key didn't hold

**How it showed.** An order that had been wholly refused was carried out when its key came again. `move --busiest --key` failed the
second time with "the key was used for a different request".

**The cause.** A key was saved only with an order that had moves, and a deploy's only if it succeeded. A repeat was known by its moves, which
`--busiest`, `rebalance`, `drain` and a half-done `--plan` choose afresh.

**The fix.** Refusals are kept under their keys like any answer ([L20](L20-resent-command-is-done-again.md)). An order that is planned names its
`goal`, and is compared by that. With `--key` it is sent even if nothing is left to move, so that it reports on the first.

**The tests.** `TestARefusedOrderMovesNothingWhenItsKeyComesAgain`, `TestANamedOrderThatIsGivenAgainReportsOnTheFirst`, and the registry's story `keys`.

**What it costs.** An order or a deploy that was refused needs a new key. The formats are those of L20.

**Attacked.** It held for `move`, `swap`, `--back`, `rebalance` and `drain`, each given again with its key. An order that was refused for an unknown address stayed refused once that was deployed.

**Found by** the independent reviews of `f65167d`.
