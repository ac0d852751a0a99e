# L420: a command whose outcome was unknown undid the next, which had been confirmed

**How it showed.** A gateway was cut off from the registry. A client turned the autopilot on through it, gave up, and turned it off through another. When the cut was mended, the autopilot came on.
So it did when a proxy had kept the request. A late `pin`, `unpin`, `pause`, `resume`, `cancel`, `move`, `drain`, `delete` or `retire --dead` could do the same.

**The cause.** A [key](L20-resent-command-is-done-again.md) ties together the copies of one command, and nothing ordered two commands. Only `upgrade` [had a check](L232-an-upgrade-undid-a-later-one.md), from the moment when a gateway took it up.

**The fix.** One rule, in `registry/overtaking.go`. A command says *as of* which entry of the registry it was asked for. That is read by a confirmed query, so a later command has a higher index.
Each thing that can be set and set back keeps the highest index that has set it, and refuses a lower one: a service's pin, code and group, a move's steering, a group's draining, and the autopilot. A `delete` yields to all three of its service.
The command line reads the index itself, and sends it with every copy, in the header `Meridian-As-Of`. For other clients the gateway reads it, and then goes on only if the client still waits.
The other changes can undo nothing: addresses, groups' numbers and generations are never used again, and a revocation is final.

**What is left.** A client that sends no such header is safe only if its gateway sees it hang up before it has read the index. Nothing else can tell a request that was held up from a new one.
A later command that is *refused*, such as a move to where the service is, sets nothing, and so stops nothing.

**The tests.** `TestACommandThatAProxyHeldUpDoesNotUndoTheNext` in `e2e`, `TestAChangeWhoseClientHasHungUpDoesNotUndoItsNext` in `admin`, and `TestACommandThatWasHeldUpDoesNotUndoALaterOne` in `registry`, which has each kind.

**What it costs.** One more entry of the registry before each such change, and for the command line one more request, which counts toward its token's rate. If that leaves none for the change, it waits a second (`TestATokenWithTheLowestRateCanMakeAChange`).
An order writes each of its services' records once more.
Of two changes of one thing at once, the first may be refused. The registry's commands and records have new fields (`entryFormat`, its `stateFormat`).

**Found by** reading.
