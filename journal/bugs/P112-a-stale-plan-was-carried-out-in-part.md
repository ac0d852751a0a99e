# P112: a plan that was out of date was carried out in part, and an interrupted one was refused

**How it showed.** With one of a plan's services deleted, or on its way to a third group, `move --plan` moved the others. Run again while its own moves went on, it failed, and said that they would stay where they were.
A service that was just leaving its destination counted as in place.

**The cause.** The command looked only at who owned each service, and took one that it didn't find for a move to be made.

**The fix.** It looks at their moves too. A service that is missing, or bound elsewhere, makes the plan out of date. Moves that are as planned are waited for, and then the plan is judged afresh.
The check is still the command's own, so an order that another operator gives in that very moment is not seen.

**The test.** `TestAPlanIsCarriedOutWholeOrNotAtAll`, in `internal/testing/e2e`.

**What it costs.** One more request, if any of the services is moving.

**Attacked.** The fix had a bug of its own: a second run ordered a move again that an operator had cancelled while it waited. It now fails, as a first run does, and the same test shows that.
A plan that names a group which doesn't exist has that move refused and the others made, like any order.

**Attacked again.** The script passes: the second run fails, and the service stays.

**Found by** a model that had written none of the code, on real processes.
