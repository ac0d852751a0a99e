# P5200: one long step made a quiet service the busiest

**Found by** CI: in `TestLeadersAreKilledAtEveryStep`, `move --busiest 4` left a hot ledger behind. A model that had written none of the code gave one step of a cold ledger 20 ms, and got the same message in 3 of 3 runs. That CI met this very cause is inferred.

**The cause.** After overtime a service's charges are [multiplied](../charges.md) for a few seconds, which keeps entries short. The multiplied charge also went into its meter, by which the group's load is divided. So 20 ms made it look eight times as busy.

**The fix.** The surcharge counts as load only as far as each step has really taken longer than twice its price, which any service may. The stopwatch now asks for the thread's own time beyond that, so a busy machine adds nothing.

| option | why not |
|---|---|
| Leave the factor out of the meter | A service that stays slower than its fuel would look quiet |
| Divide the load by measured time | The long step itself would count, and so would the machine's noise |
| Count a multiplied charge up to the step's measured time | Where all steps take twice their price, only the penalised service would show that. A hot ledger has as little as 1.4 times a cold one's load |

**The tests** are in `host/meters_load_test.go`. The test that failed in CI is unchanged.
