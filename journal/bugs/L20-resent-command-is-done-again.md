# L20: a resent command was done again later

**How it showed.** A gateway took `upgrade`, and was paused. The command succeeded through another, and a second `upgrade` undid it. When
the first gateway woke, the service ran the older command's code again. `unpin` did the same.

**The cause.** The registry knew a repeat by the id that a gateway draws, and each gateway draws its own. Only deploys and orders had a
client's key. Setting a value is safe to repeat, but not late.

**The fix.** One rule, in `registry/keys.go`: any command may have a key, and all copies with that key get the first one's answer, be that
a refusal. The API takes it in the header `Idempotency-Key`, and the command line draws one in `ask`, through which all its changes go.
Keys are kept apart by subject. A repeated `IssueToken` gives the first one's token. If a gateway turns a resend away
for its limits or its token, the command says that an earlier copy may have been carried out. `trust-disks` doesn't pass the registry: it names the lives that it
vouches for instead (L7).

**The tests.** `TestACommandThatWasResentIsNotDoneAgainWhenItsFirstGatewayWakes` and `TestATokenThatIsAskedForTwiceIsMadeOnce` in
`e2e`, `TestARefusalAtTheDoorDoesNotSpeakForAnEarlierCopy` in `cli`, and the registry's story `keys`.

**What it costs.** A second memo for each command, and at least the last 50,000 keys are remembered ([L230](L230-a-key-is-forgotten-early.md)). A copy that is later than that is still done again. What the
registry does with an entry, and its state, have changed (`entryFormat`, the registry's `stateFormat`).

**Attacked.** It broke where a gateway refuses by itself. `retire` and `SetReplica` are checked against the groups before they reach the registry, and such a refusal
was not kept. So after "group 1 is not down", another copy with the same key retired that group. These refusals now pass through the registry, and are their key's answer
unless it has one (`TestWhatAGatewayHasRefusedIsNotDoneByAnotherCopy`; a new field of the registry's commands). Keys that were used again for other requests, and after the grid had changed, held.

**Attacked again.** A check that was cut short was kept as a refusal too. That is [P17](P17-a-check-cut-short-refuses.md).
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
