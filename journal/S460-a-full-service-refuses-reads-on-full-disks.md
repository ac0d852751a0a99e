# S460: on full disks, a service that keeps all the outcomes that it may answers no read

**How it shows.** In wide seed 29100072 a group's disks stay full, and one of its services answers no read for over a minute. D52 promises that a full group answers reads. Nothing is lost, and no answer is wrong.

**The cause.** A read is a call like any other, so its outcome must be saved for resends. A service refuses calls while it keeps `MaxSavedBytes` of outcomes: 1 byte in that seed, and 128 MiB by default.
A trace of the seed at d62a20c showed what filled the service: the record of one deferred reply, whose work the full disks held up for 80 s.
Wide seed 20165 at d135e0ea is the same: its trace shows the reads refused by that limit, with 45 bytes saved and one deferred reply open.

**Open.** Two mends were weighed, and neither was built. Saving the read's outcome anyway removes the bound. Answering without saving it lets a resend run a second time, and see other data.
By default it takes clients that leave 128 MiB unacknowledged, behind replies that are held up.

**The test,** which is expected to fail, is `TestAServiceThatIsFullOfOutcomesAnswersAReadOnFullDisks`, in `internal/testing/sim`. It sets that state up directly, since a seed takes another course whenever the core changes.

**Found by** a [seed](wide-seeds.md).
