# L420: a command whose outcome was unknown undid the next, which had been confirmed

**How it showed.** A gateway was cut off from the registry. A client turned the autopilot on through it, gave up, and turned it off through another. When the cut was mended, the autopilot came on.
So it did when a proxy had kept the request. A late `pin`, `unpin`, `pause`, `resume`, `cancel`, `move`, `drain`, `delete` or `retire --dead` could do the same.

**The cause.** A [key](L20-resent-command-is-done-again.md) ties together the copies of one command, and nothing ordered two commands. Only `upgrade` [had a check](L232-an-upgrade-undid-a-later-one.md), from the moment when a gateway took it up.

**The fix.** One rule, in `registry/overtaking.go`. A command says *as of* which entry of the registry it was asked for. That is read by a confirmed query, so a later command has a higher index.
Each thing that can be set and set back keeps the highest index that has set it, and refuses a lower one: a service's pin, code and group, a move's steering, a group's draining, and the autopilot. A `delete` yields to all three of its service, and an order also to a pin and to `drain --undo`.
The command line reads the index itself, and sends it with every copy, in the header `Meridian-As-Of`. For other clients the gateway reads it, and then goes on only if the client still waits.
The other changes can undo nothing: addresses, groups' numbers and generations are never used again, and a revocation is final.

**What is left.** A client that sends no such header is safe only if its gateway sees it hang up before it has read the index. Nothing else can tell a request that was held up from a new one.
A later command that finds nothing to do, such as a move or a plan that has a service where it is, sets nothing, and so stops nothing. That is open, and nothing was built for it: a plan would have to send what is in place too.
The service then moves, whole. `TestALateOrderDoesNotMoveAServiceThatWasToldToStay` is expected to fail.

**The tests.** `TestACommandThatAProxyHeldUpDoesNotUndoTheNext` in `e2e`, `TestAChangeWhoseClientHasHungUpDoesNotUndoItsNext` in `admin`, and `TestACommandThatWasHeldUpDoesNotUndoALaterOne` in `registry`, which has each kind.

**What it costs.** One more entry of the registry before each such change, and for the command line one more request, which counts toward its token's rate. It waits for that rate, where it used to fail (`TestATokenWithTheLowestRateCanMakeAChange`).
An order writes each of its services' records once more.
Of two changes of one thing at once, the first may be refused. The registry's commands and records have new fields (`entryFormat`, its `stateFormat`).

**Attacked.** On real processes, a proxy held each kind of command past a later one, or lost its answer, and every late command was refused where the later one had set the same thing, and every resend took effect once. A late order still emptied a group after `drain --undo`, moved services that had been pinned since, and undid a `move --plan` that had found its service in place. The extra request also made some commands fail for tokens with a rate of 2 to 5. All but the plan are mended.

**Attacked again.** With a proxy that holds one request, on real processes, a late order no longer undid a pin or the end of a drain, nor did a late swap or move back undo a pin, also (for an order) after the registry was killed. Pinned services still moved when they were named later, or their group was drained.

**Attacked again.** On real processes, tokens with rates of 1, 2 and 5 could deploy, call, upgrade, move, pin and delete, and one with a rate of 1 could import and drain. An `export` right after another command doesn't wait for the rate, and fails with the right words.

**Found by** reading.
