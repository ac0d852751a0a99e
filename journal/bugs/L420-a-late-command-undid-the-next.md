# L420: a command whose outcome was unknown undid the next, which had been confirmed

**How it showed.** A gateway was cut off from the registry. A client turned the autopilot on through it, gave up, and turned it off through another. When the cut was mended, the autopilot came on.
So it did when a proxy had kept the request. A late `pin`, `unpin`, `pause`, `resume`, `cancel`, `move`, `drain`, `delete` or `retire --dead` could do the same.

**The cause.** A [key](L20-resent-command-is-done-again.md) ties together the copies of one command, and nothing ordered two commands. Only `upgrade` [had a check](L232-an-upgrade-undid-a-later-one.md), from the moment when a gateway took it up.

**The fix.** One rule, in `registry/overtaking.go`. A command says *as of* which entry of the registry it was asked for. That is read by a confirmed query, so a later command has a higher index.
Each thing that can be set and set back keeps the highest index that has set it, and refuses a lower one: a service's pin, code and group, a move's steering, a group's draining, and the autopilot. A `delete` yields to all three of its service, and an order also to a pin and to `drain --undo`.
The command line reads the index itself, and sends it with every copy, in the header `Meridian-As-Of`. For other clients the gateway reads it, and then goes on only if the client still waits.
The other changes can undo nothing: addresses, groups' numbers and generations are never used again, and a revocation is final.

**What is left.** A client that sends no such header is safe only if its gateway sees it hang up before it has read the index. Nothing else can tell a request that was held up from a new one.

**Commands that move nothing.** At first only a move that was queued left its index. So `move` to where a service is, a plan that was in place and a `rebalance` with nothing to do stopped no late order.
Now an order leaves its index on every service that it speaks of, whether that is moved, in place or refused.

| command | what it sends |
|---|---|
| `move`, `swap`, `move --back` | as before. Their refusals now count |
| `move --plan` | the whole plan, with `accept_in_place`. It used to send only what was left, or nothing |
| `rebalance --apply` | `keep_others`, even with no moves. The registry keeps one index for all services, so that costs no write for each |
| `drain` | as before. It names every service of its group, and a draining group refuses a late move to it |
| `move --busiest` | as before. It says nothing of the services that it doesn't pick |

Two other ways were weighed, and not built. A separate list of services that are in place would trust the command line's look at the grid, which a late order can outdate before the list arrives; with the whole plan the registry
decides, and moves such a service back or refuses it aloud. Counting only the refusal "already there" would need more cases (on its way there, a swap within a group, the way back from an aborted move). The price of the one rule is
that a mistyped order also shuts out an older one, which is refused in so many words.

**The tests.** `TestACommandThatAProxyHeldUpDoesNotUndoTheNext` and `TestALateMoveDoesNotUndoACommandThatMovedNothing` in `e2e`, `TestAChangeWhoseClientHasHungUpDoesNotUndoItsNext` in `admin`, and `TestACommandThatWasHeldUpDoesNotUndoALaterOne` in `registry`, which has each kind, with `TestALateOrderDoesNotMoveAServiceThatWasToldToStay`.

**What it costs.** One more entry of the registry before each such change, and for the command line one more request, which counts toward its token's rate. It waits for that rate, where it used to fail (`TestATokenWithTheLowestRateCanMakeAChange`).
An order writes each of its services' records once more.
Of two changes of one thing at once, the first may be refused. The registry's commands and records have new fields (`entryFormat`, its `stateFormat`).

**Attacked.** On real processes, a proxy held each kind of command past a later one, or lost its answer, and every late command was refused where the later one had set the same thing, and every resend took effect once. A late order still emptied a group after `drain --undo`, moved services that had been pinned since, and undid a `move --plan` that had found its service in place. The extra request also made some commands fail for tokens with a rate of 2 to 5. All but the plan are mended.

**Attacked again.** With a proxy that holds one request, on real processes, a late order no longer undid a pin or the end of a drain, nor did a late swap or move back undo a pin, also (for an order) after the registry was killed. Pinned services still moved when they were named later, or their group was drained.

**Attacked again.** On real processes, tokens with rates of 1, 2 and 5 could deploy, call, upgrade, move, pin and delete, and one with a rate of 1 could import and drain. An `export` right after another command doesn't wait for the rate, and fails with the right words.

**Found by** reading.
