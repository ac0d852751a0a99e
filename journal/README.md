# Journal

One page for each decision: the problem, the options and their figures, and the wrong guesses. A page tells how things stood
when it was written; [the architecture](../docs/architecture.md) tells how they stand now.

## Read these first

- [how-state-travels](how-state-travels.md): rounds of sorted files and a late mirror, against two other designs.
- [recovery](recovery.md): why no start is trusted, and how a replica with an old disk comes to count again.
- [consensus-model](consensus-model.md): checking those rules in every state of a small group, and the four flaws that it showed.
- [cost-of-an-entry](cost-of-an-entry.md): why a leader keeps a gap between entries.
- [prompt-followers](prompt-followers.md): flushing each entry on five replicas, not seven, and waking up on time.
- [crews](crews.md): running a group's services side by side, with the same result in any order.
- [transcripts](transcripts.md): running a handler on two replicas, not seven.
- [simulation](simulation.md): the real code under seeded faults, and the planted bugs that test the test.
- [checking-the-holders](checking-the-holders.md): checking at every step, and in a model, that a group could lose a minority during a move.
- [checking-changed-tests](checking-changed-tests.md): which tests two redesigns had weakened, and the bugs that this hid.
- [drawing-the-limits](drawing-the-limits.md): why 30,000 seeds missed three bugs, and how each seed now shrinks the bounds and leaves machines down.

## Moves

- [who-holds-the-copy](who-holds-the-copy.md): how a move could leave a group with no state, and the one index that prevents it.
- [damaged-copies](damaged-copies.md): erasing one damaged copy, and not the whole state.
- [reading-past-the-block-cache](reading-past-the-block-cache.md): why serving a copy made followers fall behind.
- [pages-in-flight](pages-in-flight.md): filling a long link, though only the sender knows where each page starts.
- [two-senders](two-senders.md): filling two links with one copy, which is still written in order.
- [background-threads](background-threads.md): why a copy slowed a leader that had idle cores.
- [pacing-on-separate-machines](pacing-on-separate-machines.md): switching each mechanism off, and how fast a mirror is sent.
- [pacing-copies](pacing-copies.md): sharing CPUs and disks between copies and calls, and what is still missed.
- [warming-the-destination](warming-the-destination.md): giving a service its cache without holding up calls.
- [changes-through-the-log](changes-through-the-log.md): the first design for putting a copy right, which has been replaced.
- [quiet-moves](quiet-moves.md): why callers noticed moves when the freeze was short.
- [held-calls](held-calls.md): sending copies of a frozen service's calls behind the seal, so that they wait for three hops and not four.
- [forward-or-return](forward-or-return.md): what an old owner does with a call that isn't for it any more.
- [admitting-moves](admitting-moves.md): running hundreds of moves with no deadlock, and no small one stuck behind a giant.
- [choosing-moves](choosing-moves.md): cooling a hot group with little copying, and no going back and forth.
- [registry-state](registry-state.md): keeping the registry's other work out of a commit's way.

## Calls

- [call-pipeline](call-pipeline.md): why the Go client doesn't make an HTTP request for each call.
- [router-resends](router-resends.md): when a gateway sends a call again.
- [backlog-at-the-gateway](backlog-at-the-gateway.md): one window for each service, and refusing early and evenly.
- [refusals-and-holes](refusals-and-holes.md): when a call may be called refused, and what becomes of its number.
- [who-carries-streams](who-carries-streams.md): why the leader sends the slices, though any replica could.
- [overload](overload.md): finishing old work first, and moving a backlog back to where it comes from.
- [after-an-outage](after-an-outage.md): four reasons why calls stuck or crawled when a group came back.
- [waiting-for-memory](waiting-for-memory.md): what a call costs when nothing is in the processor's cache.
- [resident-records](resident-records.md): where a service's bookkeeping lives.
- [charges](charges.md): charging each service for the time that it really takes, and a search for what escapes that.
- [hostile-services](hostile-services.md): attacks on real processes, what they led to mending, and what still breaks.
- [loaded-modules](loaded-modules.md): keeping more modules busy than fit in memory, with no neighbour waiting for a load.
- [metering](metering.md): fuel and a stack limit that are the same on every replica.
- [guest-reset](guest-reset.md): putting a guest's memory back after each message.

## Disks, links and processes

- [log-format](log-format.md): the log on disk, and what a flush costs.
- [store-cache](store-cache.md): the write-back cache above Pebble.
- [cold-writes](cold-writes.md): writing a key that is not in the cache, without reading it.
- [store-tuning](store-tuning.md): Pebble's settings for ingests and cache misses.
- [store-failures](store-failures.md): keeping Pebble from ending the process.
- [restarting](restarting.md): serving again within seconds of a restart, at any size.
- [full-disks](full-disks.md): a real reserve, a rank for every writer, and how a full replica frees its own disk.
- [transport-wakeups](transport-wakeups.md): why a frame is written by whoever sends it.
- [catch-up](catch-up.md): going on with another peer when the sender of a whole state dies.
- [disputed-states](disputed-states.md): keeping a copy of a diverged state from becoming its second vote.
- [a-stranded-leader](a-stranded-leader.md): giving way when a follower can reach a group that the leader can't.
- [stolen-time](stolen-time.md): handing over the lead from a machine that is denied CPU time.
- [a-cut-from-a-gateway](a-cut-from-a-gateway.md): reaching a leader through a follower or another gateway.
- [wrong-clocks](wrong-clocks.md): two times for each group, running no call twice whatever they show, and taking no jump on the replicas' word alone.
- [deadlines](deadlines.md): rejecting a call in its turn, by which clock, and how the simulation judges that exactly.
- [sharing-the-commit-index](sharing-the-commit-index.md): why followers tell the leader what is committed.
- [heap-slack](heap-slack.md): how much garbage a node may keep.

## Operating

- [replacing-a-machine](replacing-a-machine.md): shutting out a machine that may not be dead.
- [health](health.md): one judgement for the status, the console and the alerts, which needs nothing from a dead group.
- [retiring-a-dead-group](retiring-a-dead-group.md): what becomes of the calls that it held.
- [command-line](command-line.md): what the commands print, and how they wait.
- [explaining-stalls](explaining-stalls.md): saying where a slow call's time went, without tracing calls.
- [console](console.md): a console with no build step.
- [local-ports](local-ports.md): ports for many local grids at once.

## Checking and measuring

- [bugs](bugs.md): the bugs that were found, what found each, and its test.
- [limits-of-the-guarantees](limits-of-the-guarantees.md): whether a failed minority can reach each limit, and why those that stay can't be avoided.
- [outside-check](outside-check.md): judging the promises from what clients saw.
- [checking-progress](checking-progress.md): holding a real grid to time limits from outside, and what it took to make it stick.
- [checking-in-bounded-memory](checking-in-bounded-memory.md): checking 300 million calls in a few MiB.
- [measuring-waits](measuring-waits.md): measuring waits without adding to them.
- [peer](peer.md): giving Restate a fair run.
- [separate-machines](separate-machines.md): climbing from 3 groups to 48, and the wrong guesses on the way.
- [playing-on-many-hosts](playing-on-many-hosts.md): one command on every host, none of which takes commands from another.
