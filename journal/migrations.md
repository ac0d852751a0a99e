# An upgrade that runs a handler first

**The problem.** New code that needed its data in another form had to check for the old form in every handler, for ever. And an upgrade could not be refused for what the data held.

The registry decides upgrades, but only the owner can run a handler. Only the last option was built: the others were rejected by reasoning.

| option | why not |
|---|---|
| The gateway calls the handler after the upgrade | calls run in between, and a gateway may die |
| The row names the handler, and on a failure the registry puts the old module back | the table and its history would show code that never ran. A resend could be told "done" before the failure was known |
| Run it when the registry's message is applied | outside the turns, a batch of upgrades would hold a group for 20 ms each, and be charged to nobody |
| **The owner decides, in the service's turn, and the table follows** | the registry must wait for the owner with no timeout, so one tenant may have only a sixteenth of the pending commands |

The order waits in the service's mailbox, so no stored layout has changed. Trials and lookups undo it and put it back like any message. Streams and gateways can't deliver that kind.

Every row tells the owner which module to run, and `open` and `close` send a row at any time. One that passed the owner's answer would bring back the old code over the new data.
So a row names no module during a migration. The mutant `rows-undo-a-migration` holds that.

**Left as it is.** A migration doesn't wait for its module to be loaded again, if the group's budget has just unloaded that. The entry then opens it from the machine's cache.
To wait for both modules at once could last for ever in a group with room for one.

A move no longer waits for a migration that has not begun: see [S4115](bugs/S4115-a-waiting-migration-blocked-moves.md).

## The model

[`model/migrations_test.go`](../internal/testing/model/migrations_test.go) was written after the code, and found no fault in it: 163,381 states for any four commands, and 1,071,593 for five.
It checks that no handler could meet data of another form, that the operator is told what the migration did, and that at rest the table names the code that runs. It fails without any one of ten rules.

One of those was in the code for another reason. Rows go out before a move begins, so that no group hears of an unknown service. That also keeps an upgrade's row from reaching a frozen service, which would ignore it.

A wrong first version had the source tell the registry that a move was prepared. A move and a migration then seemed safe together, since the migration's answer could not be overtaken. It is the destination that says so, on another stream.
