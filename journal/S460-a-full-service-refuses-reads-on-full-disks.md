# S460: on full disks, a service that keeps all the outcomes that it may answers no read

**How it shows.** In wide seed 29100072 a group's disks stay full, and one of its services answers no read for over a minute. D52 promises that a full group answers reads. Nothing is lost, and no answer is wrong.

**The cause** is known only in part. Each read of a new session is refused as over its share, which a service does while it keeps `MaxSavedBytes` of outcomes for clients. The seed allows 1 byte, and the default is 128 MiB.
Why those outcomes don't go was not shown. They may be of replies that are put off, whose time stands still while full disks hold work up.

**Open.** It was found too late for an attempt. It has not been seen on real processes.

**The test,** which is expected to fail, is `TestAServiceThatIsFullOfOutcomesAnswersAReadOnFullDisks`, in `internal/testing/sim`. It replays the seed.

**Found by** a [seed](wide-seeds.md).
