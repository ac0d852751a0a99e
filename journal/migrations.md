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
