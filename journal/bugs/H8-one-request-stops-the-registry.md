# H8: one request stopped the registry

**How it showed.** A `Deploy` of 15 million empty services, 29 KB on the wire, took 2.5 GiB on each of the registry's replicas and stopped it for a
minute. A `Cancel` that just fitted a frame to the leader stopped it for good, as its entry fitted no frame to the followers.

**The cause.** Counts and lengths were checked only by the state machine, after the log, and nothing bounded a command.

**The fix.** One rule for every procedure, so that a new one can't be forgotten. The gateway counts a message's values before it decodes them (400,000 at most),
and drops unknown fields. `admin.Vet` then bounds each list (50,000) and each name, key or hash (256 bytes). `submit` refuses a command that is larger
than a module, and a leader drops one above half a frame. The state machine checks as before, and takes a move that is named twice only once.

**The tests.** `TestADeployOfTooManyServicesIsRefusedBeforeTheLog` and `TestACommandThatJustFitsAFrameDoesNotStopTheRegistry`, on real processes;
`TestAbsurdRequestsAreRefusedBeforeTheRouter`.

**What it costs.** Two more passes over each request. A move that is named twice changes what an entry does (`entryFormat`).

**Attacked.** Messages that announce 25 MiB and never come took nothing. By reading, every string and list of every request passes `Vet`. It held.

**Found by** the independent reviews of `f65167d`.
