# H30: one replica's stolen key spoke for any service

**Found by** a developer, by reading, among the siblings of [H16](H16-a-replicas-key-draws-calls.md).

**How it showed.** A group ran a call that group 2 sent in the name of a service of group 1. Outcomes were believed likewise, and the registry believed any group about any tenant's use of its quotas.

**The cause.** A service's old owners pass on what still reaches them, so a message may rightly come from a group that owns neither end. A group knew only who owns a service now.

**The fix.** A message is believed only if its group has had its sender or its receiver (`host/unproven.go`).

- A row lists all groups that have had its service, so a group that is sent only the latest knows them too.
- A commit brings the new owner a *deed*, which the registry has signed. A group that lacks the row asks the sender for that. So calls flow while the registry is down.
- An unproven message waits, and counts as in the group's custody. It is dropped only when the registry has answered a later question, behind all its rows.
- The registry makes its key in its first entry after a rollout. It reads the earlier owners from its history, and sends them ahead of the key. A group believes everyone until it has the key, so what an earlier build has sent is delivered.

The registry takes a report of a tenant's use only from a group that has had one of its services.

| rejected | why |
|---|---|
| Each group keeps the owners that it has seen | Built first. A true call had not run after an hour, since its group had been sent only the latest row. A service that had just moved couldn't call while the registry was down |
| A move's source introduces the destination to all groups | It needs no signature, but fails if the source is down too, and costs a message to every group for each move |
| Deeds are sent unasked, ahead of the messages | Nothing would wait, but each stream would need a saved place in a list of deeds, and each deploy a signature |

**What it costs.** A move costs the registry a signature, and its destination 64 bytes for good. A moved service's first message to a group that lacks the row waits for that, or for one more round trip.
At the rollout the registry reads, in one entry, the history of every service that has moved.

**What is left.** A former owner is believed for good ([H1260](H1260-a-former-owner-is-believed-for-good.md)). Any group can say that it stands still, which gives deferred replies more time.
A group that has just been added believes everyone until it first hears from the registry. Each backup ends the registry's key ([H1400](H1400-a-backup-holds-the-key-for-deeds.md)).

**The tests.** `TestAnotherGroupCannotSpeakForAService` and the others of `unproven_test.go` in `host`, and `deeds_test.go` in `registry`, `model` and `sim`. Every seed fails if a message is dropped as forged.
