# L10: `replace` ended a live replica that its group couldn't spare

**How it showed.** Three of a provisioned group's seven machines were gone, and the operator named a live one by mistake. The command
exited with 0, the machine ended for good, and no documented step brought the group back. Preparing four live machines in a row did the same.

**The cause.** Only a local grid looked at the other replicas first. A node is ended as soon as the registry hears of its successor.

**The fix.** The check is in the API, so it holds for every caller: `SetReplica` refuses unless the *other* replicas are a majority, and ready.
- A machine that has been replaced says that it is ready until it hears of that. So the gateway takes in the registry's directory first, and
  then no longer reaches it.
- The command carries the version of that directory, and the registry refuses it if that has changed. So two replacements never count on
  each other's victim.
- `replace` asks the registry *before* it issues credentials, and writes nothing if it is refused or gets no answer.

**The tests.** `TestAProvisionedGridDoesNotReplaceAReplicaThatItsGroupCannotSpare` and `TestReplacingLiveMachinesLeavesTheirGroupAMajority`, in `internal/testing/e2e`.

**What it costs.** On a provisioned grid `replace` needs a gateway and the registry. Without them it takes `--unchecked`, and the operator vouches
for the group; the next checked `replace` in that group tells the registry of it first. `SetReplicaRequest` has a new field, and the registry's
entry does something else (`entryFormat`).

**Attacked.** It refused too much. The registry is told of an unchecked replacement at the next `replace` in that group, and the check then counted neither that machine nor the
dead one. So with one replica of three dead, or three of seven, none could be replaced, not even unchecked. A new machine that the gateway already reaches now counts
(`TestAnUncheckedReplacementDoesNotStandInTheWayOfTheNext`). A refusal is also kept under its key: see [L20](L20-resent-command-is-done-again.md).
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
