# S460: on full disks, a service that keeps all the outcomes that it may answers no read

**How it shows.** In wide seed 29100072 a group's disks stay full, and one of its services answers no read for over a minute. D52 promises that a full group answers reads. Nothing is lost, and no answer is wrong.

**The cause.** A read is a call like any other, so its outcome must be saved for resends. A service refuses calls while it keeps `MaxSavedBytes` of outcomes: 1 byte in that seed, and 128 MiB by default.
A trace of the seed at d62a20c showed what filled the service: the record of one deferred reply, whose work the full disks held up for 80 s.
Wide seed 20165 at d135e0ea is the same: its trace shows the reads refused by that limit, with 45 bytes saved and one deferred reply open.

A deferred reply was counted twice: against its own limit, and by its record against that of the outcomes. Outcomes expire, also those behind a deferred reply, but that record lasts as long as its ticket, whose time stands still on full disks.

**The fix** (`Table.full`). Deferred replies alone never fill a service. So whatever keeps a service full expires, however long a fault lasts.

| option | |
|---|---|
| Save the read's outcome anyway | Not built. It removes the bound. |
| Answer without saving it | Not built. A resend would run a second time, and see other data. |
| Take 69 bytes for each deferred reply off the count | Built. It raises the default limit by up to 2 MiB, and `TestDeferredRepliesStopAtTheLimitOfSavedOutcomes` failed. |
| Count only finished outcomes in `SavedBytes` | Not built. The counter is on disk, and would have to be converted. |
| **The service is full only if it has more than those records** | Chosen. At the default nothing changes. |

**A wrong guess** was that 128 MiB of unacknowledged outcomes would bring this about at the default limit. Those make a service `busy` on any disk, as [overload.md](../../docs/overload.md) says, and they expire on full disks too.
The records of all the deferred replies that a service may have are under 7 MiB, so the lasting refusal needed a lowered limit.

**The test** is `TestAServiceThatIsFullOfOutcomesAnswersAReadOnFullDisks`, in `internal/testing/sim`. It sets that state up directly, since a seed takes another course whenever the core changes.

**Found by** a [seed](../wide-seeds.md).
