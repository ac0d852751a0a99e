# L95: a call that waited, and a call's context, were not in the trace

**How it showed.** By attacking [S31's](S31-a-backlog-for-a-dead-group-stops-a-full-one.md) pieces, which peers take from each other's checkpoints. Two replicas whose handlers had made calls with different bodies,
or with different contexts, had the same trace.

**The cause.** A message was traced when it got its slice. On a long stream it first waits in its sender's queue, for as long as the other group is down. A context was traced only by what its handler later did.
Until then a replica that had either wrong counted as [witnessed](L32-a-diverged-replica-is-believed.md), and wrote it to its disk. Each peer that caught up from it would have had the same, and so in the end could a majority.

**The fix.** A message that has to wait is traced at once (`machine.Env.SendFor`), and so is each call's context.

**The test.** `TestTheTraceCoversACallThatWaitsAndItsContext` (`host`). No story has carried such a call through a catch-up to a majority.

**What it costs.** One hash of each context, and a second one of each message that waits. It changes the trace (`entryFormat`).

**Attacked.** It held. The twins, of which one reads transcripts and two restart all the time, ran 50 new seeds with streams that count as long from 16 to 256 bytes. About 40,000 messages waited, and the traces never differed.

**Found by** a developer who was trying to break another's fix.
