# S1650: replies behind a poll that had ended were never acknowledged

**Found by** a model that attacked the clients' fixes and had written none of the code, on real processes. No release had it.

**How it showed.** A Go session made one poll of 2.5 s at a time, and read 16 MB during each. In the ninth round the service turned `busy` for that subject.

**The cause.** When a call ended that had been alone as it was sent, its flow forgot all that it owed. But that call had acknowledged only earlier outcomes.
The flow's next call used to make up for it. Since [S1525's fix](S1525-a-long-poll-turns-its-service-busy.md), that call may have another session's name.

**The fix** (`client/ack.go`). A flow forgets its debt only if the call is also the last that it has numbered. An acknowledgement of a part keeps the pinned bytes owed.

**What it costs.** Now and then one more acknowledgement.

**The test.** `TestRepliesBehindAPollAreAcknowledgedOnceItHasEnded`, in `client`.
