# Journal

One page for each decision: the problem, the options and their figures, and the wrong guesses. A page tells how things stood
when it was written; [the architecture](../docs/architecture.md) tells how they stand now.

Older pages use [older words](#older-words).

[Design decisions](#design-decisions) · [Bugs, by root cause](#bugs) · [Records of runs](#records-of-runs)

## Design decisions

### Read these first

- [one-round](one-round.md): running an entry before its commit, with no undo log.
- [how-state-travels](how-state-travels.md): rounds of sorted files and a late mirror, against two other designs.
- [verify-first](verify-first.md): knowing a copy's sum before its mirror starts, and what else keeps a mirror short.
- [admission-by-delay](admission-by-delay.md): telling an overload from a backlog, and refusing only the calls that lead to it.
- [slow-spells](slow-spells.md): telling a flood from a group that is slow for a while.
- [recovery](recovery.md): why no start is trusted, and how a replica with an old disk comes to count again.
- [upgrades-across-formats](upgrades-across-formats.md): halting each group at one entry, and when a replica may leave for the next build.
- [simulation](simulation.md): the real code under seeded faults, and the planted bugs that test the test.

### Moves: the protocol

- [who-holds-the-copy](who-holds-the-copy.md): how a move could leave a group with no state, and the one index that prevents it.
- [leaving-replicas-behind](leaving-replicas-behind.md): when a move goes on without its slowest replicas.
- [damaged-copies](damaged-copies.md): erasing one damaged copy, and not the whole state.
- [held-calls](held-calls.md): sending copies of a frozen service's calls behind the seal, so that they wait for three hops and not four.
- [forward-or-return](forward-or-return.md): what an old owner does with a call that isn't for it any more.
- [staged-moves](staged-moves.md): keeping a copy fresh ahead of its order, and what that costs.
- [changes-through-the-log](changes-through-the-log.md): the first design for putting a copy right, which has been replaced.

### Moves: copying without delaying calls

- [delays-that-copies-do-not-cause](delays-that-copies-do-not-cause.md): what the full grid's slow moves waited for, and how a leader tells a copy's delays from its machine's.
- [one-rate](one-rate.md): pacing copies by the callers' waits, and what a wave shares at its two ends.
- [quiet-moves](quiet-moves.md): why callers noticed moves when the freeze was short.
- [pacing-copies](pacing-copies.md): sharing CPUs and disks between copies and calls, and what is still missed.
- [pacing-on-separate-machines](pacing-on-separate-machines.md): switching each mechanism off, and how fast a mirror is sent.
- [pages-in-flight](pages-in-flight.md): filling a long link, though only the sender knows where each page starts.
- [two-senders](two-senders.md): filling two links with one copy, which is still written in order.
- [reading-past-the-block-cache](reading-past-the-block-cache.md): why serving a copy made followers fall behind.
- [background-turns](background-turns.md): why staging overloaded a group with one core, and what else kept a relieved group from cooling.
- [background-threads](background-threads.md): why a copy slowed a leader that had idle cores.
- [warming-the-destination](warming-the-destination.md): giving a service its cache without holding up calls.

### Moves: which, and when

- [short-mirrors](short-mirrors.md): copies that need no checkpoint, few small moves at a time, and what else an order of hundreds cost its callers.
- [orders-on-small-machines](orders-on-small-machines.md): what an order costs a leader with two cores, and why its large copies were late.
- [admitting-moves](admitting-moves.md): running hundreds of moves with no deadlock, and no small one stuck behind a giant.
- [choosing-moves](choosing-moves.md): cooling a hot group with little copying, and no going back and forth.
- [an-autopilot-that-is-ready](an-autopilot-that-is-ready.md): staged moves, and noticing an overload in half a second.
- [registry-state](registry-state.md): keeping the registry's other work out of a commit's way.

### The path of a call

- [who-executes](who-executes.md): all seven replicas, against five and two that take state deltas.
- [pacing-entries](pacing-entries.md): a gap that follows cost and load, and not distance.
- [cost-of-an-entry](cost-of-an-entry.md): why a leader keeps a gap between entries.
- [prompt-followers](prompt-followers.md): flushing each entry on five replicas, not seven, and waking up on time.
- [transcripts](transcripts.md): running a handler on some replicas, not all seven. Since replaced.
- [crews](crews.md): running a group's services side by side, with the same result in any order.
- [entry-budget](entry-budget.md): why a hot group queued calls on one core of four.
- [spreading](spreading.md): what running shards side by side costs on a machine that is full.
- [queued-writes](queued-writes.md): handlers' writes reach the store in batches.
- [new-keys](new-keys.md): knowing that the disk lacks a key, without reading it.
- [distance-to-the-roofline](distance-to-the-roofline.md): a call's CPU time item by item, and a replica's memory.
- [a-calls-targets](a-calls-targets.md): each target for a call with its latest figure, where the rest of the time goes, and what threads and the router's pause cost.
- [short-hot-path](short-hot-path.md): the host in parts, cheap copies of outcomes, and what is left of a call's bookkeeping.
- [waiting-for-memory](waiting-for-memory.md): what a call costs when nothing is in the processor's cache.
- [resident-records](resident-records.md): where a service's bookkeeping lives.
- [many-groups](many-groups.md): 140 groups and 300,000 services, what an idle replica costs, and a soak.
- [pacing-streams](pacing-streams.md): how often and how much a leader sends to other groups, and how round trips are measured.
- [who-carries-streams](who-carries-streams.md): why followers that only sent the slices gained nothing.
- [packets-of-a-leader](packets-of-a-leader.md): what filled the leaders' machines in the full grid, and how followers relieve them.
- [call-pipeline](call-pipeline.md): why the Go client doesn't make an HTTP request for each call.
- [gateway-cost](gateway-cost.md): the CPU of each protocol, by the size of the body.
- [plain-http](plain-http.md): why plain HTTP misses its target, and a loop of our own that was not kept.
- [where-a-call-waits](where-a-call-waits.md): the parts of an ordinary call, on one machine and on several, and what shortens them.
- [kinds-of-call](kinds-of-call.md): what large bodies, gRPC, reads, scans and timers cost on a real grid.
- [router-resends](router-resends.md): when a gateway sends a call again.
- [unknown-addresses](unknown-addresses.md): how a deploy can go on without a group, and that group still never denies the new address.

### Overload and fairness

- [overload](overload.md): finishing old work first, and moving a backlog back to where it comes from.
- [backlog-at-the-gateway](backlog-at-the-gateway.md): one window for each service, and refusing early and evenly.
- [refusals-and-holes](refusals-and-holes.md): when a call may be called refused, and what becomes of its number.
- [after-an-outage](after-an-outage.md): four reasons why calls stuck or crawled when a group came back.
- [deadlines](deadlines.md): rejecting a call in its turn, by which clock, and how the simulation judges that exactly.
- [charges](charges.md): charging each service for the time that it really takes, and a search for what escapes that.
- [tenants](tenants.md): where a call is checked, sharing a group by tenant, and quotas that no move counts twice.
- [hostile-services](hostile-services.md): attacks on real processes, what they led to mending, and what still breaks.
- [sharing-among-tenants](sharing-among-tenants.md): charging each request of the API to an account, so that no tenant crowds out another.

### The sandbox

- [metering](metering.md): fuel and a stack limit that are the same on every replica.
- [cheaper-metering](cheaper-metering.md): halving a handler's time without a second copy of its code, and laying machine code out anew.
- [guest-reset](guest-reset.md): putting a guest's memory back after each message.
- [own-back-end](own-back-end.md): a compiler of our own, which halves a handler and was not kept, and smaller ways to shorten one.
- [many-modules](many-modules.md): hundreds of modules in a group: mapped code, a shared image, a budget, and what cold code costs.
- [cold-modules](cold-modules.md): where that cost lies, and what layout, prefetching, the order of turns and longer entries each took off it.
- [loaded-modules](loaded-modules.md): keeping more modules busy than fit in memory, with no neighbour waiting for a load.
- [service-logs](service-logs.md): where a service's log lives, how it goes on after a move, and how a trap gets its stack.
- [migrations](migrations.md): why a service's owner, and not the registry, decides an upgrade that runs a handler first.

### Storage

- [log-format](log-format.md): the log on disk, and what a flush costs.
- [store-cache](store-cache.md): the write-back cache above Pebble.
- [cache-without-garbage](cache-without-garbage.md): short-lived keys, scans that step, large values, and two ways in which open files grew.
- [cold-writes](cold-writes.md): writing a key that is not in the cache, without reading it.
- [store-tuning](store-tuning.md): Pebble's settings for ingests and cache misses.
- [store-failures](store-failures.md): keeping Pebble from ending the process.
- [full-disks](full-disks.md): a real reserve, a rank for every writer, and how a full replica frees its own disk.
- [other-file-systems](other-file-systems.md): flushes on XFS, the reserve on btrfs, and quotas.
- [hung-disks](hung-disks.md): noticing a disk that gives no error and no answer, in an idle group too.
- [files-in-place](files-in-place.md): knowing that the next start will find what is written.

### Leaders, recovery and clocks

- [restarting](restarting.md): serving again within seconds of a restart, at any size.
- [catch-up](catch-up.md): going on with another peer when the sender of a whole state dies.
- [catching-up-in-spare-time](catching-up-in-spare-time.md): why calls waited for seconds when a lost zone came back.
- [disputed-states](disputed-states.md): keeping a copy of a diverged state from becoming its second vote.
- [sharing-the-commit-index](sharing-the-commit-index.md): why followers tell the leader what is committed.
- [slow-leaders](slow-leaders.md): one rule by which a leader gives way, whatever slows it.
- [stolen-time](stolen-time.md): handing over the lead from a machine that is denied CPU time.
- [a-stranded-leader](a-stranded-leader.md): giving way when a follower can reach a group that the leader can't.
- [a-cut-from-a-gateway](a-cut-from-a-gateway.md): reaching a leader through a follower or another gateway.
- [wrong-clocks](wrong-clocks.md): two times for each group, running no call twice whatever they show, and taking no jump on the replicas' word alone.
- [eras](eras.md): telling fresh calls from forgotten ones without a clock.

### Processes and links

- [transport-wakeups](transport-wakeups.md): why a frame is written by whoever sends it.
- [runtime-settings](runtime-settings.md): what the collector, the scheduler and timers cost, and the settings that gained nothing.
- [heap-slack](heap-slack.md): how much garbage a node may keep.
- [a-nodes-surroundings](a-nodes-surroundings.md): blocked logs, idle connections, silent gateways and proxies.
- [local-ports](local-ports.md): ports for many local grids at once.

### Operating

- [backups](backups.md): a consistent cut with no pause, why ranges of pairs are stored and not files, and pruning without locks.
- [patches in backups](patches-in-backups.md): why a few writes made a backup store nearly everything again.
- [the pace of a backup](the-pace-of-a-backup.md): what a backup costs callers, and how it gives way to them.
- [rolling-out](rolling-out.md): how a node changes its program, and a gateway does so with no call failing.
- [zones](zones.md): why each node reports its own zone, and how leaders prefer one without oscillating.
- [replacing-a-machine](replacing-a-machine.md): shutting out a machine that may not be dead.
- [retiring-a-dead-group](retiring-a-dead-group.md): what becomes of the calls that it held.
- [health](health.md): one judgement for the status, the console and the alerts, which needs nothing from a dead group.
- [explaining-stalls](explaining-stalls.md): saying where a slow call's time went, without tracing calls.
- [command-line](command-line.md): what the commands print, and how they wait.
- [console](console.md): a console with no build step.
- [a-cut-for-clients](a-cut-for-clients.md): keeping a backup from having a client's call without the one before it.

### Checking

- [consensus-model](consensus-model.md): checking those rules in every state of a small group, and the four flaws that it showed.
- [wide-seeds](wide-seeds.md): seeds whose troubles last, and the fixes whose removal they notice.
- [drawing-the-limits](drawing-the-limits.md): why 30,000 seeds missed three bugs, and how each seed now shrinks the bounds and leaves machines down.
- [checking-the-holders](checking-the-holders.md): checking at every step, and in a model, that a group could lose a minority during a move.
- [checking-changed-tests](checking-changed-tests.md): which tests two redesigns had weakened, and the bugs that this hid.
- [which-runs-count](which-runs-count.md): false reports of refused calls that ran, and all the mutants after the redesign.
- [strict-checks](strict-checks.md): the loosened checks that were put back, and why some tests failed now and then.
- [seeds-that-lost-their-aim](seeds-that-lost-their-aim.md): which mutants seeds still catch, and the trials that reach the rest again.
- [checking-upgrades](checking-upgrades.md): taking the real old build through a rollout, under load and faults.
- [outside-check](outside-check.md): judging the promises from what clients saw.
- [what-checks-each-promise](what-checks-each-promise.md): today's promises, and what checks each on real processes.
- [checking-progress](checking-progress.md): holding a real grid to time limits from outside, and what it took to make it stick.
- [checking-in-bounded-memory](checking-in-bounded-memory.md): checking 300 million calls in a few MiB.
- [limits-of-the-guarantees](limits-of-the-guarantees.md): whether a failed minority can reach each limit, and why those that stay can't be avoided.
- [the-demo-on-two-cores](the-demo-on-two-cores.md): why the moves brought no relief there, and what the demo counts as relief.
- [faster-ci](faster-ci.md): where the tests' time went, and running them side by side without starving those that judge time.
- [reloading-twins](reloading-twins.md): checking that a host which is loaded after every entry agrees with one that runs on.
- [checking-what-cannot-be-fixed](checking-what-cannot-be-fixed.md): checking the arguments that no fix is possible.

### Measuring

- [measuring-waits](measuring-waits.md): measuring waits without adding to them.
- [peer](peer.md): giving Restate a fair run.
- [separate-machines](separate-machines.md): climbing from 3 groups to 48, and the wrong guesses on the way.
- [playing-on-many-hosts](playing-on-many-hosts.md): one command on every host, none of which takes commands from another.

## Bugs

One page for each, grouped by root cause. The letter says how it showed. L: data was lost, or an answer was wrong. S: something stopped. H: a hole in security. P: another broken promise. K and U mark bugs that the documents or this journal had already described.
Those that are still open are in [the known issues](../docs/known-issues.md). [bugs](bugs.md) lists further ones in brief, with what found each and its test.

### Results were believed before a majority had the same

- [L19](bugs/L19-diverged-leader-changes-a-moving-service.md): one diverged leader of a source changed a moving service for good.
- [L31](bugs/L31-a-dispute-is-settled-by-a-guess.md): a dispute is settled by a guess.
- [L32](bugs/L32-a-diverged-replica-is-believed.md): a diverged replica is believed before its peers have compared.
- [L42](bugs/L42-lone-holder-copied-unchecked.md): a diverged replica that alone was past two takeovers gave its state to all the others.
- [L95](bugs/L95-a-waiting-call-was-not-in-the-trace.md): a call that waited, and a call's context, were not in the trace.
- [L241](bugs/L241-a-wrong-state-spread-by-catch-up.md): a wrong state spread by catch-up.
- [L282](bugs/L282-a-sound-peer-was-blamed.md): a sound peer could be named for another's wrong state.
- [L981](bugs/L981-a-rollback-kept-a-lost-entrys-word.md): a rollback kept what a lost entry had called verified.
- [P6](bugs/P6-diverged-follower-aborts-a-move.md): one diverged follower of a source aborted a move.

### A result depended on the machine, the build or a trial run

- [miscompiles](miscompiles.md): the engine compiled ordinary code wrongly, and all replicas agreed on the result.
- [a-wrong-build](a-wrong-build.md): a group whose replicas all computed other results than their log records.
- [L4](bugs/L4-builds-with-other-formats.md): builds that differed in the format of entries mixed, and then neither could start the group.
- [L27](bugs/L27-a-machines-trouble-became-an-outcome.md): one machine's trouble became a service's reject.
- [L110](bugs/L110-trials-load-the-dice.md): trials loaded a handler's dice.
- [S91](bugs/S91-a-response-in-the-words-of-one-build.md): a response in the words of one build.
- [S185](bugs/S185-a-move-of-a-deleted-service-made-replicas-differ.md): a move of a service that had just been deleted could make replicas differ.

### A disk or a file was trusted without proof of its age, origin or soundness

- [L5](bugs/L5-foreign-data.md): one replica on another group's or grid's data overwrote the other six.
- [L6](bugs/L6-old-disks-in-a-power-cut.md): by default, a power cut and two old disks of seven lost confirmed calls.
- [L7](bugs/L7-trust-disks-covers-later-disks.md): `trust-disks` vouched for any disk that started in the next 30 s.
- [L25](bugs/L25-lone-replica-with-a-hole.md): a group of one answered from a log that it knew to have a hole.
- [L240](bugs/L240-a-backup-over-a-replica-erased-a-service.md): a backup that was unpacked over a replica's folder erased a service.
- [L242](bugs/L242-tables-of-two-branches.md): a backup's table could take the place of another.
- [L243](bugs/L243-frames-of-two-branches.md): frames of two branches could make one log.
- [L280](bugs/L280-a-spare-of-another-branch.md): a segment of another branch, reused as a spare, cost a sound log.
- [L281](bugs/L281-a-base-of-another-branch.md): the base of one branch was joined to the entries of another.
- [L283](bugs/L283-a-chain-took-the-wrong-fork.md): a restart could follow the wrong fork of a log.
- [L802](bugs/L802-disk-mounted-late.md): a replica whose disk was mounted after its start confirmed calls that the next start lost.
- [L803](bugs/L803-install-loop-run-again.md): the install loop, run again, destroyed running replicas' logs.
- [L804](bugs/L804-power-cut-after-install.md): a power cut soon after the nodes' folders were copied lost confirmed calls.
- [L806](bugs/L806-a-lease-ended-with-its-thread.md): a damaged file of compiled code reached running services.
- [L811](bugs/L811-one-flipped-bit-spoiled-every-later-backup.md): one flipped bit spoiled every later backup.
- [L812](bugs/L812-backups-built-on-an-unreadable-file.md): backups built on a file that couldn't be read.
- [L1000](bugs/L1000-a-second-replica-under-the-mount.md): late mounts left a second replica under the mount point.
- [L1030](bugs/L1030-a-mount-point-was-known-only-once.md): a mount point was known for one only once.
- [S1240](bugs/S1240-a-mounted-state-filled-unseen.md): a mounted `log` or `state` filled unseen.
- [L1461](bugs/L1461-two-logs-with-one-number.md): two whole logs with one number both counted.
- [L1622](bugs/L1622-replace-gave-a-logs-number-again.md): after `replace` a log's number was given again.
- [S1620](bugs/S1620-superseded-disks-outnumber-a-current-one.md): a group waits though all are back and one disk is current.
- [S1621](bugs/S1621-one-old-disk-is-allowed-for-twice.md): with `--old-disks 1`, one old disk stops five of seven.
- [S1623](bugs/S1623-a-full-system-disk-stops-a-replica.md): a full btrfs system disk keeps a restarted replica from counting.
- [S1624](bugs/S1624-the-reserve-holds-no-btrfs-metadata.md): the reserve holds none of btrfs's metadata.
- [S1462](bugs/S1462-a-low-log-disk-stops-a-catch-up.md): a low disk for the log kept a follower from catching up.
- [P1464](bugs/P1464-init-refuses-a-mounted-log-or-state.md): `node --init` refused a mounted `log` or `state`.
- [S210](bugs/S210-one-bit-in-a-list-of-peers.md): one flipped bit in a replica's list of peers ended another replica for good.
- [S211](bugs/S211-a-damaged-configuration-spreads.md): a damaged configuration, plan or token key was believed.
- [S212](bugs/S212-damaged-lists-were-believed.md): damaged lists of revoked tokens and retired groups, and damaged audit notes, were believed.
- [S970](bugs/S970-a-linked-program-was-not-flushed.md): a local grid's program could be empty after a power cut.
- [L1700](bugs/L1700-a-late-mount-beside-an-old-disk.md): a late mount beside an old disk lost calls.
- [L1863](bugs/L1863-calls-to-many-services-expired-behind-a-quota.md): calls to many services expired behind a quota of CPU.
- [L1971](bugs/L1971-a-part-of-every-pause-counts.md): a part of every short pause counts against a deferred reply (open).
- [L1701](bugs/L1701-a-mended-folder-stayed-unwritten.md): a node's mended folder stayed unwritten.
- [L1860](bugs/L1860-an-empty-mount-point-beside-an-old-disk.md): an empty mount point beside an old disk lost calls.

### Damage or a hung disk was missed, or cost more than it had to

- [L14](bugs/L14-damage-before-the-takeover.md): damage to a copy just before the takeover cost the destination all of its services.
- [L440](bugs/L440-damage-to-an-erased-copy-cost-the-state.md): damage to a copy that had been erased cost a replica its whole state.
- [L600](bugs/L600-a-lost-call-ran-after-the-revived-ones.md): a lost service's late call ran after the revived one's.
- [L271](bugs/L271-a-hung-disk-kept-a-token-alive.md): a gateway whose disk hung let revoked tokens go on.
- [L650](bugs/L650-a-revocation-behind-a-slow-write.md): a revocation that came behind a slow write was lost when its gateway stopped.
- [L813](bugs/L813-verify-stopped-at-a-damaged-index.md): verify stopped at a damaged index.
- [S19](bugs/S19-unreadable-file-never-heals.md): a replica whose disk couldn't read a file never healed.
- [S231](bugs/S231-a-folder-wiped-under-its-replica.md): a replica whose data was wiped while it ran didn't heal.
- [S282](bugs/S282-a-flipped-format-panics.md): one bit of a table's footer ended the process, in place of being reported as damage.
- [S829](bugs/S829-file-that-cannot-be-opened.md): a replica never healed from a file with a damaged inode.
- [S830](bugs/S830-mounted-state-never-heals.md): a replica whose state was a mount of its own never healed.
- [S831](bugs/S831-frozen-file-system.md): a frozen file system silenced the whole replica.
- [S980](bugs/S980-reopening-used-up-ten-seconds.md): waiting to reopen a disk used up all of the 10 s in which calls must end.
- [P45](bugs/P45-a-node-that-ignored-sigterm.md): a node whose disk hung never ended on SIGTERM.

### A move's steps raced, or one of them waited without a bound

- [L1](bugs/L1-late-copy-loses-records.md): a late copy that was opened as it landed loaded none of its records.
- [L30](bugs/L30-a-divergence-with-a-sound-disk.md): a leader with a sound disk diverged once, under orders of 550 moves.
- [L1020](bugs/L1020-revive-crashes-a-moves-source.md): `revive` crashed every replica of a move's healthy source.
- [S8](bugs/S8-waiting-replicas-stop-their-group.md): replicas that waited for a copy stopped their group, though peers had the whole state.
- [S9](bugs/S9-destination-destroyed-at-the-commit.md): a destination that was destroyed at the commit could never be retired.
- [S20](bugs/S20-a-move-that-never-ends.md): a move never ended, behind a paused one or while its service appended.
- [S37](bugs/S37-a-restarted-holder-confirms-no-state.md): a lone holder that has restarted can confirm no waiting replica's state.
- [S160](bugs/S160-a-paused-move-holds-up-all-others.md): a paused move kept every other move to its destination from ending.
- [S161](bugs/S161-a-dead-replica-counted-as-a-holder.md): a dead replica was taken for a holder, and a sound move was aborted.
- [P1](bugs/P1-a-granted-pause-commits.md): a pause was granted, and the move was committed.
- [P11](bugs/P11-a-frozen-service-and-a-silent-registry.md): a frozen service waited for a registry that was down.
- [P1013](bugs/P1013-a-paced-move-outlives-its-source.md): a paced move outlived its dead source for minutes.
- [U1](bugs/U1-a-state-given-up-before-asking-for-the-copy.md): a replica gave up its state before it had asked its peers for a copy.
- [L1101](bugs/L1101-a-refused-call-ran-after-a-move.md): a call was refused as `unknown_address`, and ran afterwards.

### Two steps of recovery waited for each other

- [S55](bugs/S55-a-full-log-waits-for-a-later-entry.md): a full log waited for an entry that it wouldn't take.
- [S90](bugs/S90-a-laggard-waits-for-witnesses-that-have-forgotten.md): a laggard with little space waited for witnesses that had forgotten.
- [S92](bugs/S92-a-leader-that-replayed-nothing-made-nothing-stable.md): a leader that had replayed nothing made nothing stable.
- [S95](bugs/S95-a-catch-up-left-the-peer-that-was-about-to-serve.md): a catch-up left the peer that was about to serve it.
- [S100](bugs/S100-a-checkpoint-waits-for-a-takeover-that-waits-for-it.md): a checkpoint waited for a takeover that waited for it.
- [S102](bugs/S102-no-room-for-a-copy-that-the-group-needs.md): a replica had no room for a copy that its group needed.
- [S802](bugs/S802-trust-disks-across-formats.md): `trust-disks` could not reach a group that had yet to switch.
- [S823](bugs/S823-empty-disk-in-a-newer-group.md): an empty disk never caught up in a group that was added after a rollout.

### Disk space was used without being counted, or could not be freed

- [L2](bugs/L2-full-disks-erase-every-state.md): with full disks, restarts alone made every replica erase its state.
- [S3](bugs/S3-arriving-writes-fill-the-destination.md): the writes of an arriving service filled the destination's disks.
- [S4](bugs/S4-writes-charged-to-no-disk.md): waiting calls, modules and mirrors were charged to no disk.
- [S5](bugs/S5-full-disk-refuses-new-peers.md): a replica with no free byte refused every peer that told it of a new machine.
- [S14](bugs/S14-parked-outcomes-stop-reads.md): outcomes that waited for disk space stopped all reads.
- [S22](bugs/S22-three-found-by-reading.md): the registry's disks, progress from each new leader, and a catch-up under a flood.
- [S1571](bugs/S1571-a-slice-of-outcomes-does-not-fit.md): a slice of small outcomes doesn't fit a group whose disks free nothing.
- [S29](bugs/S29-two-full-groups-wait-for-each-other.md): two full groups wait for each other.
- [S1592](bugs/S1592-an-image-for-a-peer-starves-a-full-follower.md): an image for a peer starved a follower with a full disk.
- [S30](bugs/S30-a-reply-holds-up-a-full-groups-move.md): one reply keeps a very full group from giving a service to its sender.
- [S31](bugs/S31-a-backlog-for-a-dead-group-stops-a-full-one.md): a large backlog for a dead group stops a group whose disks then fill.
- [S58](bugs/S58-tables-pile-up-on-a-full-disk.md): tables piled up on a full disk, until the replica ran out of files.
- [S60](bugs/S60-an-append-larger-than-the-disk-has-left.md): a log took an append that was larger than its disk had left.
- [S101](bugs/S101-large-calls-stop-a-full-group.md): large calls stopped a group with a small reserve.
- [S115](bugs/S115-spare-files-of-the-log-keep-calls-out.md): spare files of the log kept calls out.
- [S120](bugs/S120-a-group-grew-on-an-old-credit.md): a group grew on the old credit of a replica that was held up.
- [S121](bugs/S121-refused-calls-fill-the-last-of-a-reserve.md): refused calls filled the last of a reserve.
- [S186](bugs/S186-deletes-counted-on-the-same-space.md): services that were deleted together all counted on the same space.
- [S280](bugs/S280-small-calls-rewrote-large-copies.md): on full disks every small call rewrote all the copies that its caller lacked.
- [S590](bugs/S590-a-full-btrfs-is-slow.md): a replica on a nearly full btrfs may not catch up under load.
- [S1241](bugs/S1241-a-spinning-program-wins-the-reserve.md): a program that spins on a full disk wins the reserve.
- [S1242](bugs/S1242-records-pile-up-without-a-compaction.md): reads' records pile up where no compaction fits.
- [S281](bugs/S281-a-stripped-service-freed-nothing.md): deleting a service on full disks could free nothing.
- [S460](bugs/S460-a-full-service-refuses-reads-on-full-disks.md): on full disks, a service that keeps all the outcomes that it may answers no read.
- [S819](bugs/S819-a-failed-backup-filled-the-place.md): a failed backup filled the place for good.
- [S828](bugs/S828-no-free-inode.md): a group went down when another program took every inode.
- [H804](bugs/H804-kept-outcomes-escaped-the-quota.md): outcomes that awaited a retry escaped the quota of bytes.
- [P804](bugs/P804-small-services-kept-their-disk.md): a quiet group kept the disk of small services that had left.
- [P951](bugs/P951-a-second-restore-needs-twice-the-room.md): a restore that was run again needed twice the room.
- [P951](bugs/P951-an-interrupted-restore-left-its-data.md): a restore that was interrupted in its wait left its data.
- [S1503](bugs/S1503-a-drain-chose-full-disks-for-empty-services.md): a drain kept sending empty services to full disks.

### The wrong replica led, or the lead would not settle

- [S1](bugs/S1-elections-feed-on-a-long-handler.md): one long handler started a loop of elections.
- [S6](bugs/S6-leader-that-cannot-commit.md): a leader that couldn't commit kept a sound majority from electing.
- [S7](bugs/S7-large-module-unseats-leaders.md): on a network of 1 Gbit/s, a large module left a group electing for good.
- [S75](bugs/S75-one-cut-link-parts-two-groups.md): one cut link between two leaders parted their groups.
- [S103](bugs/S103-the-lead-goes-to-and-fro-for-cpu-time.md): the lead went to and fro for CPU time.
- [S140](bugs/S140-a-leader-hears-too-few-copiers.md): a leader that heard too few copiers had every move to its group aborted.
- [S176](bugs/S176-a-leader-hears-too-few-roomy-disks.md): a leader that hears too few disks with space takes its group for full.
- [S180](bugs/S180-moves-stall-while-links-stay-cut.md): a leader that hears too few verified copies has a move aborted.
- [S530](bugs/S530-the-lead-is-offered-to-a-replica-left-behind.md): a slow leader handed over to a replica that had stopped at a takeover.
- [S531](bugs/S531-a-replica-left-behind-lost-ground.md): a replica that was left behind lost ground for as long as moves kept coming.
- [S532](bugs/S532-an-order-kept-its-slow-start.md): beside a paused move, or after the registry was down, an order kept its slow start to the end.
- [S630](bugs/S630-a-hand-over-swamped-its-leader.md): a leader that was handing over fell 70 s behind its frames.
- [S740](bugs/S740-held-slices-were-sent-over-and-over.md): what many groups had held for one was sent to it over and over.
- [S741](bugs/S741-a-backlog-in-streams-was-not-seen.md): admission didn't see a backlog that lay in streams.
- [S742](bugs/S742-returning-followers-took-their-leaders-machine.md): followers that came back took their leader's whole machine.
- [S601](bugs/S601-a-move-waited-for-a-chaser-without-space.md): a move stayed committed for three minutes, for a replica that had no space for a state.
- [S602](bugs/S602-a-leader-that-could-not-copy-stayed.md): a leader that could not fetch a copy, and heard too few that could, let the move be aborted.
- [S603](bugs/S603-a-diverged-leaders-seal.md): a leader that diverged at a freeze had a sound move aborted.
- [S604](bugs/S604-a-group-forgot-its-halt.md): once all of a group's disks had been replaced, a replica on an old build stayed there.
- [S605](bugs/S605-a-checkpoint-took-the-logs-space.md): on a small, full disk a checkpoint took the space of entries that the log had accepted.
- [S1280](bugs/S1280-a-slow-follower-is-never-ready-amid-moves.md): a follower whose copies are slow is never ready while moves keep arriving.
- [P1640](bugs/P1640-moves-waited-for-one-slow-follower.md): moves waited for one slow follower of five.
- [S1900](bugs/S1900-an-awaited-copy-was-read-back-in-short-steps.md): a copy was read back in short steps, though its replica waited for it.
- [P1901](bugs/P1901-moves-wait-for-a-straggler.md): moves wait for a follower that stays behind (open).
- [S1801](bugs/S1801-staged-copies-use-up-the-inodes.md): staged copies used up their source's inodes, and the group stopped.
- [S641](bugs/S641-moves-outpace-a-slow-follower.md): a follower whose copies take many seconds loses ground while moves keep coming.
- [S680](bugs/S680-a-move-left-a-refused-call-in-doubt.md): a call that a service's next owner refused during the move waited 6 s, and ended in doubt.
- [S681](bugs/S681-a-crowd-outlasted-its-groups-wariness.md): on a slow machine, a neighbour again waited for a long step of each of a crowd.
- [S560](bugs/S560-a-held-copy-stayed-held.md): a copy that had been held stayed so while its source was cut from the registry.
- [S561](bugs/S561-a-freeze-on-a-late-answer.md): a service was frozen for 6 s on the word of a registry that was far behind.
- [S812](bugs/S812-a-leader-that-could-not-verify.md): a leader that could commit, and not get its entries verified, never gave way.
- [S813](bugs/S813-a-leader-with-a-slow-store.md): a leader with a slow store held its services to that speed, and never gave way.
- [S962](bugs/S962-the-lead-went-round-for-late-answers.md): the lead went round while another group's answers were only late.
- [S1460](bugs/S1460-a-slow-leader-with-a-small-cache.md): with a small cache, a leader whose store was slow no longer gave way.

### A node acted on an old view of the grid

- [L9](bugs/L9-export-lacks-confirmed-calls.md): an export after a change of leader lacked confirmed calls.
- [L21](bugs/L21-deployed-address-is-unknown.md): a service was told that a deployed address is unknown.
- [L210](bugs/L210-groups-deny-a-deployed-address.md): a gateway denied a deployed address on the word of old groups.
- [L211](bugs/L211-a-drained-group-renews-an-old-gateways-lease.md): a drained group renewed a replaced gateway's lease.
- [L31](bugs/L31-a-retired-group-answers.md): a retired group that came back answered from a stale copy.
- [L430](bugs/L430-a-late-unknown-address.md): the Go client said `unknown_address` of a call that was made after `deploy`.
- [S420](bugs/S420-a-gateway-never-met-an-added-group.md): without the registry, a gateway never met a group that had been added.
- [S430](bugs/S430-a-gateway-never-found-a-replaced-registry.md): a gateway that was down while the registry's machines were replaced never found it again.
- [S807](bugs/S807-a-replaced-replica-was-counted.md): `can-stop` counted a replica that had just been replaced.
- [S822](bugs/S822-unsigned-replacements.md): a group that was down never found the machines that d62a20c had replaced.
- [H62](bugs/H62-a-gateway-knows-only-retired-groups.md): a gateway that restarted without the registry knew only retired groups.
- [H811](bugs/H811-a-confirmed-revocation-is-ignored.md): a gateway confirmed a revocation, and went on accepting the token.
- [P12](bugs/P12-healthy-before-its-groups.md): a new grid was called healthy before its groups were.
- [P120](bugs/P120-an-export-failed-when-its-service-moved.md): an export failed when its service moved.
- [P162](bugs/P162-status-listed-the-first-groups.md): without the registry, a restarted gateway's `status` listed the groups that the grid began with.
- [P163](bugs/P163-status-guessed-without-the-registry.md): `status` said "0 moves running, 0 queued; autopilot off" when the registry hadn't answered.
- [P1840](bugs/P1840-replace-forgot-a-dead-hosts-zone.md): `replace` forgot a dead host's zone, and the leader zone.
- [P2040](bugs/P2040-a-flipped-format-stopped-all-backups.md): one flipped bit in a manifest stopped all backups.
- [P2041](bugs/P2041-deploys-kept-a-revival-from-ending.md): deploys kept a revival from ending.
- [P2153](bugs/P2153-a-revival-chose-the-fullest-group.md): a revival that had lost its planned heir chose the fullest group (open).
- [P2190](bugs/P2190-deploys-on-an-heir-stopped-a-revival.md): deploys on a planned heir made a revival fail.
- [P2042](bugs/P2042-a-revival-piled-services-on-one-group.md): a revival piled services on one group.
- [P2043](bugs/P2043-a-limit-of-zero-was-none.md): `rebalance` took a limit of 0 for none.
- [P2044](bugs/P2044-a-comma-in-a-size-was-dropped.md): a size with a decimal comma was taken for ten times as much.
- [S2045](bugs/S2045-a-revival-from-another-history-never-ended.md): a revival from a backup that a restore had left behind never ended.
- [L2151](bugs/L2151-a-revived-ticket-answered-another-call.md): a revived service's old ticket answered another call.
- [L2081](bugs/L2081-a-revived-call-got-another-calls-outcome.md): a call from such a backup got another call's outcome.
- [P2046](bugs/P2046-two-variables-for-s3-were-not-listed.md): a variable that the manual didn't list chose the S3 server.
- [P2080](bugs/P2080-a-silent-status-hid-the-zones.md): `replace` went on without zones if no replica had answered in time.

### A move, an election or a restore forgot what had been counted

- [S187](bugs/S187-each-leader-waits-anew-for-a-late-copy.md): each new leader waits anew for a late copy.
- [S261](bugs/S261-stranded-calls-after-a-move.md): after a move, a service with calls to a down group couldn't call healthy ones.
- [S271](bugs/S271-each-stall-renewed-a-writers-credit.md): each stall of its destination renewed a heavy writer's credit, so its move never caught up.
- [S410](bugs/S410-a-move-waited-twice-for-one-replica.md): a move waited twice for a replica that could fetch nothing.
- [P86](bugs/P86-each-move-renews-an-early-calls-wait.md): each move of a service begins an early call's 5 s again.
- [P164](bugs/P164-a-move-lifted-the-ceiling.md): each move of an overloaded service let in a second's calls more, which then timed out.
- [lost calls on a new group](lost-calls-on-a-new-group.md): a call that a restore had lost ran again on a group that was added after it.
- [P920](bugs/P920-a-restore-forgot-retired-groups.md): a restored grid forgot which groups had been retired.

### A timeout ran through a fault, or rested on a clock

- [L18](bugs/L18-deferred-reply-runs-out-in-an-outage.md): the time for a deferred reply ran out through an outage.
- [L1642](bugs/L1642-a-busy-groups-pauses-look-like-work.md): a busy group's pauses looked like work, and used up a deferred reply.
- [L251](bugs/L251-a-call-back-through-an-outage.md): an outage ended a deferred reply that was to come by a call back.
- [L284](bugs/L284-a-group-that-no-gateway-had-met.md): a group that no gateway had met kept forgotten replies from ending.
- [L290](bugs/L290-a-commit-that-the-destination-had-not-heard.md): a deferred reply ran out while its worker's destination had not heard of the commit.
- [L301](bugs/L301-a-call-back-that-is-set-aside.md): the time for a reply ran while the call that leads to it was set aside elsewhere.
- [L826](bugs/L826-replicas-wrong-clocks-fail-calls.md): replicas' wrong clocks failed calls, though every gateway's was right.
- [L921](bugs/L921-a-slow-clock-at-a-restore.md): a restore on a machine with a slow clock let a lost call run again.
- [L960](bugs/L960-old-calls-kept-fresh-ones-refused.md): one client's old calls kept others' fresh calls refused.
- [S400](bugs/S400-a-long-line-keeps-forgotten-replies.md): a line that is kept long keeps forgotten replies from ending.
- [S290](bugs/S290-a-paused-leader-blamed-its-gateways.md): a leader that had been paused said that its gateways were silent.
- [S461](bugs/S461-silence-between-two-probes.md): a leader took the time between two probes for its gateways' silence.
- [L29](bugs/L29-a-step-of-the-clients-clock.md): a step of the client's clock let a later call pass one in doubt.
- [L31](bugs/L31-a-full-pool-and-a-wrong-clock.md): a full pool made services forget sessions on a wrong clock. [Eras](eras.md) tell fresh calls from forgotten ones.
- [L433](bugs/L433-a-pause-turned-the-time-back.md): a pause of a leader turned its group's time back, and calls ran after their deadlines.
- [L434](bugs/L434-a-stamp-grew-old-in-an-outage.md): a Go call that waited out a long outage was told `bad_stamp` or `expired`, though it had never left its gateway.
- [S17](bugs/S17-session-blocked-after-a-long-outage.md): after an outage of over 5 minutes, a session was blocked for 5 more.
- [S260](bugs/S260-sessions-shut-out-after-a-long-kill.md): after a group had been killed for over 5 minutes, sessions with a call in doubt stayed shut out.
- [S432](bugs/S432-a-forgotten-flow-blocked-its-session.md): after ten minutes without a gateway, a Go client with a short timeout was shut out for five more.
- [S915](bugs/S915-typescript-client-fails-after-its-clock-is-put-right.md): after its clock was put right, all of a TypeScript client's calls expired.
- [S944](bugs/S944-a-slow-client-undid-its-correction.md): a TypeScript client with a slow clock undid its own correction.
- [S1003](bugs/S1003-slow-clocks-after-an-outage.md): slow clocks and an outage left a group refusing every call.
- [S1641](bugs/S1641-one-gateway-cannot-time-an-outage.md): one gateway can't time an outage for a group whose clocks are all slow (open).
- [S1033](bugs/S1033-a-forgotten-reply-on-a-slow-disk.md): a forgotten reply hardly ages while every entry is late.
- [P809](bugs/P809-long-calls-in-a-rollout.md): a rollout cut a long deferred call to 3 minutes.
- [P813](bugs/P813-one-gateways-fast-clock-fails-calls.md): one gateway's fast clock failed calls that had a valid token.
- [P890](bugs/P890-a-session-is-forgotten-soon-after-a-deferred-reply.md): a session was forgotten soon after a long deferred reply.
- [P942](bugs/P942-one-fast-clock-was-counted-twice.md): one gateway's fast clock still failed a TypeScript client's calls that waited.
- [P945](bugs/P945-one-fast-clock-failed-exports.md): one gateway's fast clock still failed every `export`.
- [P1527](bugs/P1527-expired-tokens-count-after-an-outage.md): after an outage, expired tokens still count (fixed in part).
- [L1653](bugs/L1653-an-outage-was-taken-for-a-wait-for-a-quota.md): an outage was taken for a wait for a quota.

### Accepted work was dropped when it failed or had no room

- [L8](bugs/L8-failed-handlers-lose-timers-and-outcomes.md): a timer or an outcome was destroyed when its handler failed.
- [L17](bugs/L17-replies-that-were-changed.md): a reply that had been given became "no reply" or `expired`.
- [L250](bugs/L250-calls-rejected-for-their-replies-room.md): accepted calls were rejected for want of room for their replies.
- [L817](bugs/L817-cpu-quota-loses-the-replies-of-accepted-calls.md): calls that waited for a quota of CPU ended as `outcome_unknown`, and then ran.
- [L818](bugs/L818-close-loses-the-replies-of-accepted-calls.md): after `close`, calls that had begun never got their replies.
- [L819](bugs/L819-a-resend-after-close-is-told-unknown-address.md): after `close`, the resend of a call that had run was told `unknown_address`.
- [S16](bugs/S16-calls-shed-after-an-outage.md): accepted calls were shed after an outage.
- [S295](bugs/S295-a-caller-waits-for-a-third-services-room.md): a caller waits for the room of a third service.
- [P11](bugs/P11-where-the-documents-promised-less.md): where the documents promised less than the design asked.
- [P932](bugs/P932-a-move-after-close-refuses-accepted-calls.md): after `close`, a move refused the calls that the service had accepted.
- [L1530](bugs/L1530-calls-expired-while-they-waited-for-a-quota.md): calls expired while they waited for a quota of CPU.
- [P1893](bugs/P1893-an-old-call-expires-behind-a-younger-one.md): a call that waited for a quota expired behind a younger one.
- [P1802](bugs/P1802-a-schedule-held-back-timeouts.md): a schedule that was catching up held back its service's timeouts.
- [P1529](bugs/P1529-calls-expire-while-held-for-a-rate.md): calls expired while they were held for their token's rate.

### The calls in a dead group were guessed at

- [L15](bugs/L15-real-outcomes-became-lost.md): retiring a dead group turned real outcomes into `Lost`.
- [L16](bugs/L16-retired-group-swallows-outcomes.md): a retired group that came back swallowed outcomes.
- [L22](bugs/L22-resend-to-a-lost-service.md): a resend to a service that was lost with its group was told "no effect".
- [L155](bugs/L155-a-lost-services-calls-are-dropped.md): calls of a lost service were dropped, though no call before them was lost.
- [L270](bugs/L270-a-reject-without-a-copy.md): a call that never ran could end as `Lost`.
- [L300](bugs/L300-an-inquiry-passed-stowed-calls.md): an inquiry passed stowed calls when their callee moved.
- [L822](bugs/L822-lost-calls-ran-after-their-caller-was-told.md): calls ran after their revived caller had been told `Lost`.
- [L825](bugs/L825-a-revival-put-later-calls-in-doubt.md): a call that never ran was `Lost`, because its callee had once been revived.
- [S141](bugs/S141-a-lost-services-late-call-waits-for-ever.md): a late call of a service that was lost with its group waited for ever.
- [S1504](bugs/S1504-calls-behind-a-lost-one-wait-for-all-groups.md): calls behind a lost one wait for an unrelated group (open in part).
- [S1660](bugs/S1660-a-deed-was-asked-for-only-once.md): a group that had no deed yet was never asked again, so its calls waited for the registry.

### An identity didn't tell a resend from a new request

- [L20](bugs/L20-resent-command-is-done-again.md): a resent command was done again later.
- [L23](bugs/L23-imported-tickets.md): after an import, a stored ticket answered another caller's call.
- [L37](bugs/L37-old-ticket-answers-a-new-call.md): a ticket that had outlasted its session answered another call.
- [L57](bugs/L57-a-resend-joins-a-call-with-another-stamp.md): a resend was told `expired` because of another attempt's stamp.
- [L230](bugs/L230-a-key-is-forgotten-early.md): a command's key was forgotten far too early, and its resend ran again.
- [L231](bugs/L231-a-header-that-a-call-ignored.md): a call ignored the header that its sender relied on, and a resend ran twice.
- [L272](bugs/L272-a-resend-refused-for-its-module.md): the resend of a deploy that had succeeded could hear that nothing was changed.
- [L807](bugs/L807-an-upgrade-run-again-migrates-twice.md): an upgrade that is run again migrates twice.
- [L809](bugs/L809-one-fetch-from-a-page-runs-twice.md): one `fetch` from a page ran twice.
- [L810](bugs/L810-a-browser-is-told-refusal-for-a-call-that-ran.md): in a browser, the TypeScript client reported a refusal for a call that had run.
- [L933](bugs/L933-a-revived-service-migrates-twice.md): a revived service migrates twice.
- [L1142](bugs/L1142-a-migration-from-before-the-rollout.md): a migration from before the rollout ran again.
- [L1032](bugs/L1032-a-revived-service-skips-a-migration-after-a-rollback.md): a revived service skips a migration after a rollback.
- [S11](bugs/S11-late-resend-to-a-busy-service.md): a resend after its deadline was never answered by a busy service.
- [P2](bugs/P2-an-orders-key.md): an order's key didn't hold.
- [P3](bugs/P3-deploy-on-a-group-that-is-down.md): `deploy` reported success on a group that is down, and `import` picked one.
- [P4](bugs/P4-exports-in-a-row.md): the 17th export in a row failed, and a finished import couldn't be run again.
- [P13](bugs/P13-an-import-that-denied-its-digest.md): an import that had succeeded said that its digest was wrong.
- [P946](bugs/P946-resends-used-up-a-rate.md): resends to a group that was down used up a token's rate.
- [L1120](bugs/L1120-node-behind-a-retrying-proxy.md): behind a proxy that retries, a call from Node got another call's reply.
- [L1102](bugs/L1102-an-old-resend-at-a-closed-service.md): ten minutes after it ran, a call to a closed service was told that it was refused.

### Commands raced, or acted before they had checked

- [L10](bugs/L10-replace-ends-a-needed-replica.md): `replace` ended a live replica that its group couldn't spare.
- [L11](bugs/L11-plan-without-lock-or-check.md): the plan had no lock, and was never checked against the registry.
- [L12](bugs/L12-new-grid-erases-nodes.md): `up` and `provision` erased the disks of nodes in their folder.
- [L13](bugs/L13-half-imported-service-is-exported.md): a half-imported service was exported as if it were whole.
- [L24](bugs/L24-export-drops-timers.md): an export dropped timers without a word.
- [L232](bugs/L232-an-upgrade-undid-a-later-one.md): an interrupted upgrade undid a later one that had been confirmed.
- [L233](bugs/L233-retire-overlaps-drain.md): a `retire` that overlapped a `drain` lost calls between services.
- [L420](bugs/L420-a-late-command-undid-the-next.md): a command whose outcome was unknown undid the next, which had been confirmed.
- [L815](bugs/L815-a-prune-removed-a-revivals-backup.md): a prune removed the backup that a revival was reading.
- [L821](bugs/L821-the-example-of-delete-loses-calls.md): the example of `delete` loses confirmed calls.
- [H809](bugs/H809-migrations-pass-the-budget-for-modules.md): upgrades with migrations go beyond the budget for modules.
- [H810](bugs/H810-upgrade-reveals-a-private-service.md): `upgrade` reveals a private service.
- [P5](bugs/P5-one-bad-node-or-program.md): a local grid was at the mercy of one bad program or replica.
- [P8](bugs/P8-export-and-delete.md): `export` onto a link, resuming `import --group`, and an unconfirmed `delete`.
- [P46](bugs/P46-a-group-joined-before-it-ran.md): a group that wasn't running was let in.
- [P112](bugs/P112-a-stale-plan-was-carried-out-in-part.md): a plan that was out of date was carried out in part, and an interrupted one was refused.
- [P121](bugs/P121-down-during-a-replacement.md): `down` during a `replace` left a node running.
- [P150](bugs/P150-safe-to-retire-and-refused.md): `drain` called a group safe to retire, and `retire` was refused.
- [P160](bugs/P160-a-retired-replica-was-replaced.md): `replace` set a retired replica's disk aside, and then failed for ten minutes.
- [a backup in a revival](a-backup-in-a-revival.md): a schedule pruned the backup from which services were being revived.
- [reviving across a migration](reviving-across-a-migration.md): a revived service got its latest code with its old data.
- [K6](bugs/K6-a-delayed-request-undoes-a-later-one.md): a program's delayed request can undo its later one.
- [K7](bugs/K7-two-machines-of-one-generation.md): two machines could run as one replica.
- [K52](bugs/K52-a-refused-command-leaves-its-signature.md): a refused command leaves its signature behind.
- [P916](bugs/P916-a-certificate-that-is-not-yet-valid.md): a certificate that was not yet valid looked like a silent grid.
- [K81](bugs/K81-retire-is-refused-after-drain.md): `retire` is refused after `drain` has called it safe.
- [console-clicks-that-strayed](console-clicks-that-strayed.md): in the console, a click hit something else.
- [console-ordered-more-than-it-showed](console-ordered-more-than-it-showed.md): the console ordered what its dialog didn't show.
- [P1103](bugs/P1103-an-export-missed-an-upgrade.md): `delete --export` deleted a service that had been upgraded meanwhile.
- [P1145](bugs/P1145-an-order-resumed-a-paused-move.md): a drain resumed a staged move that was paused.
- [P1100](bugs/P1100-a-refused-deletion-dropped-a-copy.md): a refused `delete --export` dropped the service's staged copy.
- [P1524](bugs/P1524-a-tenants-late-origins.md): a tenant's late change of origins undid its next.
- [L1542](bugs/L1542-a-stalled-export-replaced-a-later-one.md): a stalled export replaced a deleted service's only copy.
- [L1543](bugs/L1543-two-grids-in-a-new-place.md): a second grid pruned the first one's only backup.
- [S1610](bugs/S1610-an-import-read-two-files.md): an import could check one file and send another.
- [P1632](bugs/P1632-a-leftover-blocked-exports.md): another user's leftover blocked exports to a path.
- [P1845](bugs/P1845-add-group-changed-an-older-grid.md): `add-group` on an older grid made a group that couldn't start.
- [P1841](bugs/P1841-replacing-the-only-gateway-failed-halfway.md): replacing the only gateway failed halfway.

### Work was not charged at its real cost

- [L3](bugs/L3-native-stack-overflow.md): one call to a small module panicked every replica.
- [S2](bugs/S2-handlers-that-outlast-their-fuel.md): handlers within their fuel lasted for 2 to 84 s.
- [S440](bugs/S440-empty-functions-outlast-their-fuel.md): a handler that called thousands of empty functions lasted up to 3.9 s.
- [S441](bugs/S441-short-steps-rested-a-service-as-a-long-one.md): many short steps rested a service as one long one does, again and again.
- [S690](bugs/S690-a-resting-service-kept-its-group-logging.md): a service that rested, or waited for its quota, kept its group logging empty entries.
- [H6](bugs/H6-modules-that-are-dear-to-compile.md): a small module took gigabytes to check, or panicked the check.
- [H7](bugs/H7-slow-initialisation.md): a module's initialisation froze a gateway, and delayed restarts.
- [H800](bugs/H800-listing-tokens-takes-the-registry-down.md): one tenant that lists its tokens takes the registry down.
- [H801](bugs/H801-a-view-token-stalls-calls.md): a `view` token stalls other tenants' calls.
- [P145](bugs/P145-an-overrun-took-a-minute-to-repay.md): with a tiny budget, making up for one long handler took a minute.
- [S1591](bugs/S1591-a-backlog-took-minutes-with-a-tiny-budget.md): with a tiny budget, a backlog of long handlers took minutes.
- [P805](bugs/P805-cancelled-timers-counted.md): a handler that cancelled timers was stopped for having too many.
- [P806](bugs/P806-an-ordinary-expression-was-too-deep.md): an ordinary regular expression was "too deep".
- [P807](bugs/P807-a-table-could-not-be-deployed.md): a Go table of 500 entries could not be deployed.
- [P810](bugs/P810-a-rollout-raised-prices.md): a call that one release answered was out of fuel on the next.
- [P822](bugs/P822-each-get-was-paid-twice.md): a handler could get only half of the promised keys.
- [the-manuals-migration-ran-out-of-fuel](the-manuals-migration-ran-out-of-fuel.md): the manual's migration ran out of fuel.

### A queue or a table had no bound

- [S10](bugs/S10-modules-were-never-freed.md): modules were never freed.
- [S18](bugs/S18-memory-with-no-bound.md): a replica's memory had no bound.
- [S56](bugs/S56-requests-for-a-checkpoint-crowd-out-entries.md): requests for a checkpoint crowded out the entries.
- [S1011](bugs/S1011-a-closed-services-move-cuts-a-stream.md): moving a closed service cut the stream between two groups for good.
- [H1](bugs/H1-strangers-take-a-gateways-memory.md): strangers took a gateway's memory.
- [H2](bugs/H2-falling-numbers-freeze-a-gateway.md): one token's falling numbers froze a gateway.
- [H3](bugs/H3-one-token-takes-a-gateways-memory.md): one token took a gateway's memory.
- [H8](bugs/H8-one-request-stops-the-registry.md): one request stopped the registry.
- [H42](bugs/H42-headers-beyond-their-limit.md): headers of 19 KiB were let in.
- [H61](bugs/H61-a-tokens-pings.md): a token's pings had no bound.
- [H81](bugs/H81-a-key-grew-other-nodes-directories.md): any replica's key grew the memory and disks of other groups' nodes.
- [P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md): on few cores, an outage's backlog outlasts the 10 s.
- [P550](bugs/P550-a-floods-first-calls-wait.md): the first calls of a flood waited for seconds.
- [P640](bugs/P640-the-warm-up-lets-a-flood-in.md): one resend lifted the cap on a flood.
- [P165](bugs/P165-a-great-flood-is-admitted-at-first.md): the first moments of a great flood are admitted, and time out.

### One limit was shared by things that should not compete

- [L808](bugs/L808-another-tenant-pushes-out-a-key.md): another tenant's requests make a migration run twice.
- [S12](bugs/S12-large-reads-close-a-service.md): one batch of large reads closed a service for 5 minutes.
- [S13](bugs/S13-deferred-replies-keep-out-the-news.md): deferred replies kept out the call that would give them.
- [S15](bugs/S15-calls-to-a-down-group-fill-the-records.md): a group that was down made its callers' other calls fail.
- [S21](bugs/S21-tiny-modules-starve-a-neighbour.md): tiny modules made a neighbour wait 40 s for each call.
- [S23](bugs/S23-long-ticket-keeps-old-outcomes.md): one deferred call kept its service `busy` for the rest of an outage.
- [S57](bugs/S57-small-modules-push-compiled-code-out.md): small modules pushed a neighbour's compiled code out of the cache.
- [S175](bugs/S175-refused-bodies-hold-up-a-connection.md): the bodies of refused calls held up their connections.
- [S230](bugs/S230-long-polls-shut-a-session-out.md): 16 long polls shut a Go client's session out of a healthy service.
- [S815](bugs/S815-sessions-starve-while-another-pipeline-uses-the-rate.md): when a gateway died, half of a Go client's sessions starved.
- [S820](bugs/S820-a-quota-stopped-a-revival.md): a tenant's quota stopped a revival, and with it all backups.
- [S900](bugs/S900-outcomes-with-two-calls-wait-for-each-other.md): outcomes whose handlers make two calls kept each other waiting.
- [S930](bugs/S930-kept-outcomes-beyond-a-quota.md): outcomes that were kept beyond a quota kept each other waiting.
- [S1143](bugs/S1143-a-budget-for-modules-stopped-a-revival.md): an heir's budget for modules stopped a revival.
- [S1022](bugs/S1022-a-quota-of-cpu-stops-a-revival.md): a tenant's quota of CPU stopped a revival, and with it all backups.
- [S1023](bugs/S1023-two-lost-groups-and-a-later-table.md): two lost groups that lacked the latest table could not be revived.
- [H9](bugs/H9-one-subject-locks-a-service.md): one subject locked all others out of a service.
- [H10](bugs/H10-one-token-uses-up-the-addresses.md): one deploy token used up the grid's addresses.
- [H550](bugs/H550-every-call-claims-to-be-old.md): a client that marked every call as in doubt was never refused.
- [H803](bugs/H803-a-tenant-erases-the-audit-trail.md): any tenant can erase the audit trail.
- [H805](bugs/H805-one-tenants-commands-fill-the-wait.md): one tenant's waiting commands keep everyone from changing anything.
- [H806](bugs/H806-one-tenants-exports-block-all.md): one tenant's exports make all others fail.
- [H914](bugs/H914-refused-uploads-stall-others-behind-a-proxy.md): behind a proxy that speaks HTTP/2, uploads with an expired token held up other tenants' calls.
- [P642](bugs/P642-sessions-crawl-after-an-outage.md): after an outage, sessions with many calls in flight were refused for minutes.
- [H23](bugs/H23-a-large-pool-loses-calls.md): a large pool of honest connections lost calls.
- [P802](bugs/P802-staged-copies-starve-ordered-ones.md): staged copies starve ordered ones.
- [P803](bugs/P803-ordered-move-waits-for-staging.md): an ordered move waits behind a slow staging.
- [P808](bugs/P808-uplinks-take-a-tenants-share.md): a rollout failed the calls of a tenant with over 255 tokens.
- [P1014](bugs/P1014-a-closed-service-with-a-backlog.md): a closed service with a slow backlog couldn't be moved.
- [K55](bugs/K55-a-tenants-subjects-fill-a-service.md): one tenant's subjects fill an open service.
- [K57](bugs/K57-a-burst-passes-a-quota-of-bytes.md): a burst passes a quota of bytes.
- [P1124](bugs/P1124-a-burst-of-new-connections.md): after a short stall, a gateway closed new clients' connections under calls that then ran.
- [K60](bugs/K60-long-handlers-hold-up-their-neighbours.md): handlers that nobody knew to be long hold up their neighbours.
- [H1263](bugs/H1263-a-tenant-grows-the-tables-history.md): a tenant could grow the table's history without end.
- [H1263](bugs/H1263-a-tenant-grows-the-tables-history.md): a tenant can grow the table's history without end.
- [S1500](bugs/S1500-one-group-kept-the-autopilot-from-others.md): a group that couldn't be relieved kept the autopilot from the others.

### A token or a key was trusted with too much, or for too long

- [H4](bugs/H4-any-deploy-token-changes-any-service.md): any `deploy` token exported, replaced or deleted anyone's service.
- [H11](bugs/H11-a-view-token-calls-and-slows.md): a `view` token could call any service, and slow any group.
- [H17](bugs/H17-any-deploy-token-reads-any-code.md): any `deploy` token reads any service's code.
- [H12](bugs/H12-a-replicas-key.md): any replica's key read other groups' data, and stopped their nodes for good.
- [H16](bugs/H16-a-replicas-key-draws-calls.md): one replica's stolen key draws other groups' calls.
- [H30](bugs/H30-a-replicas-key-speaks-for-any-service.md): one replica's stolen key spoke for any service.
- [H1260](bugs/H1260-a-former-owner-is-believed-for-good.md): a group is believed for good about a service that has left it.
- [K56](bugs/K56-a-private-address-is-told-from-an-unused-one.md): a private address could be told from an unused one.
- [H1262](bugs/H1262-an-address-that-has-been-open.md): one that has been open still can.
- [H1401](bugs/H1401-a-burst-told-a-private-address.md): a burst still told a private address from an unused one.
- [S1402](bugs/S1402-groups-disagreed-on-a-closed-service.md): groups disagreed on a service that an earlier build had closed.
- [H1400](bugs/H1400-a-backup-holds-the-key-for-deeds.md): every backup held the registry's key for deeds.
- [H1403](bugs/H1403-a-tight-tenant-took-its-neighbours-time.md): a tenant near its quota of bytes took its neighbours' time.
- [H60](bugs/H60-a-former-owners-key-keeps-calls.md): the key of a service's former group kept a gateway's calls.
- [H80](bugs/H80-a-registry-replicas-key.md): one registry replica's stolen key ended any node for good.
- [H13](bugs/H13-ended-tokens-come-back.md): ended tokens came back, ending them locked the operator out, and the first one outlived its revocation.
- [H15](bugs/H15-a-new-gateway-lets-revoked-tokens-in.md): a new gateway let revoked tokens in.
- [H82](bugs/H82-a-replaced-gateways-key-lived-on.md): a replaced gateway's key was an operator's for up to 90 s more.
- [K62](bugs/K62-a-replaced-replicas-key-lived-on.md): a replaced replica's key worked for as long.
- [K51](bugs/K51-a-registry-replicas-key-is-an-operator.md): the key of a gateway, or of a registry's replica, is an operator.
- [H1261](bugs/H1261-a-signature-never-lapses.md): a signature that was sent in vain never lapses.

### An error or a report said more than was known

- [L28](bugs/L28-reset-connection-reads-as-refusal.md): the Go client reported a change that was made as "nothing was changed".
- [L2020](bugs/L2020-a-cut-reply-passed-for-the-whole.md): the TypeScript client returned part of a reply as the whole.
- [L2024](bugs/L2024-cut-headers-passed-for-an-empty-reply.md): in Chromium, a response that broke off in its headers passed for an empty reply.
- [L432](bugs/L432-an-expired-call-was-said-to-have-run.md): an expired call was given a group and an epoch.
- [L891](bugs/L891-a-missing-error-page-is-taken-for-a-refusal.md): a proxy's missing error page was taken to mean that nothing was changed.
- [H5](bugs/H5-revoke-revokes-nothing.md): `token revoke` said "revoked" when it had revoked nothing.
- [H40](bugs/H40-the-wrong-grids-tokens-ended.md): "All tokens have ended" was said of another grid.
- [H808](bugs/H808-last-words-went-to-another-tenant.md): a line of a private log went to another tenant.
- [P9](bugs/P9-the-demo-passed-without-relief.md): the demo said PASS though the waits had not fallen.
- [P17](bugs/P17-a-check-cut-short-refuses.md): a check that was cut short said that a dead group was not down.
- [P47](bugs/P47-retired-nodes-were-restarted.md): `restart` said that retired nodes were ready again.
- [P110](bugs/P110-errors-that-denied-a-change.md): errors of `Import` and `Call` said that nothing had changed, when something had.
- [P113](bugs/P113-a-handler-unnamed-on-a-busy-machine.md): on a busy machine, `slow` didn't name the handler that a call had waited for.
- [P122](bugs/P122-clocks-that-did-not-disagree.md): a refusal blamed clocks that were right.
- [P140](bugs/P140-degraded-for-a-roll-call.md): `status` called a sound group degraded for a roll call.
- [P161](bugs/P161-pausing-an-order-that-had-ended.md): `pause --order` exited with 0 though nothing was paused.
- [P973](bugs/P973-a-very-large-call-was-left-in-doubt.md): a call of the API with over 2 MiB was left in doubt.
- [P974](bugs/P974-canceled-at-a-handover.md): a gateway that handed over answered `CANCELED`.
- [P975](bugs/P975-a-go-proxys-404-passed-for-a-gateways.md): the 404 of a proxy that is written in Go passed for a gateway's.
- [console-showed-the-unknown-as-nothing](console-showed-the-unknown-as-nothing.md): the console showed what it didn't know as nothing.
- [P1844](bugs/P1844-up-said-ready-while-a-group-was-down.md): `up` said that the grid was ready while a group was down.

### A session's gaps or last replies were left unsettled

- [L890](bugs/L890-typescript-calls-run-out-of-order.md): a TypeScript client's call could run after a later one.
- [S803](bugs/S803-go-session-stands-still-at-its-in-flight-limit.md): after a burst beyond its token's `--in-flight`, a Go session stood still.
- [S804](bugs/S804-answered-calls-without-identity-leave-a-service-busy.md): plain HTTP calls that had all been answered left their service `busy`.
- [S805](bugs/S805-api-calls-are-never-acknowledged.md): a session of the API's `Call` could not acknowledge, so its service turned `busy`.
- [S806](bugs/S806-typescript-clients-refusals-leave-a-service-busy.md): each refusal made the TypeScript client abandon a reply at the service.
- [S814](bugs/S814-an-outage-beside-a-long-poll-shuts-a-session-out.md): after an outage, a Go session with a long poll open couldn't call that service.
- [S2023](bugs/S2023-a-closed-flow-waits-for-its-poll.md): after `close` or a long outage, a Go session waits for its long poll (open in part).
- [S918](bugs/S918-short-go-sessions-are-never-acknowledged.md): short Go sessions with small replies left their service `busy`.
- [S941](bugs/S941-a-doubt-never-ended-at-a-low-rate.md): after one outage, a TypeScript client with a low rate never called again.
- [S943](bugs/S943-short-lived-typescript-clients.md): short-lived TypeScript clients left their service `busy`.
- [S967](bugs/S967-a-forgotten-session-was-shut-out.md): a Go session was shut out for 5 minutes after its gateway had been cut off for 10.
- [P812](bugs/P812-a-refusal-for-the-cpu-quota-stops-a-session.md): at a quota of CPU, a session's calls waited up to 9 s to be refused.

### Timers or messages lost their order

- [L820](bugs/L820-timers-for-past-times.md): a timer that was set for a past time ran after later ones.
- [L1010](bugs/L1010-queued-timers-run-out-of-order.md): past timers that two handlers had queued ran in neither order.
- [L1031](bugs/L1031-a-queued-timer-beside-batches.md): beside a timer that works in batches, a past timer was passed by later ones.
- [S931](bugs/S931-a-timer-for-the-time-0-starves-others.md): a timer that calls kept setting for the time 0 starved all others.
- [P811](bugs/P811-a-migration-overtook-clients.md): a migration overtook the clients' calls that were waiting.
- [L1421](bugs/L1421-a-queued-schedule-lost-its-place.md): a schedule whose first step was queued lost its place to a later timer.
- [P1463](bugs/P1463-outcomes-pass-those-put-off.md): later outcomes passed those that full disks had put off.
- [P1507](bugs/P1507-a-past-timer-goes-behind-those-due.md): a timer for a past time goes behind those that are due (open).

### What was needed after a restart was only in memory

- [L800](bugs/L800-a-restart-ended-a-group.md): after `down` and `up`, a group with a tenant's quota never served again.
- [S821](bugs/S821-interrupted-founding.md): a founding that was killed left a replica that couldn't start.
- [P814](bugs/P814-a-restarted-gateway-forgets-the-origins.md): a gateway that restarted while the registry was down turned away all web pages.
- [P815](bugs/P815-aborted-moves-forgotten.md): an interrupted rollout dropped the staged moves for good.
- [P823](bugs/P823-a-rollback-lost-the-logs.md): services' logs were lost after a few elections.
- [commands-that-are-run-again](commands-that-are-run-again.md): `swap`, `replace` and `add-group` did their work twice when they were run again.
- [P2131](bugs/P2131-a-swap-that-could-not-print-swapped-back.md): a `swap` that couldn't print its result swapped back when it was run again.

### A backup, a restore or a revival mistook where history broke

- [L816](bugs/L816-a-backup-had-a-call-and-lacked-the-one-before.md): a backup had a client's call, and lacked the one before it.
- [L823](bugs/L823-revive-opened-an-unfinished-import.md): `revive` opened an unfinished import as an empty service.
- [L824](bugs/L824-revive-took-a-backup-of-another-history.md): `revive` took a backup that a restore had left behind.
- [L2170](bugs/L2170-a-second-restore-hid-a-left-backup.md): a second restore hid that a backup had been left behind.
- [L2130](bugs/L2130-a-restore-by-a3ed2929-left-no-branch.md): `revive` took a backup that a restore by a3ed2929 had left behind.
- [L827](bugs/L827-a-lost-call-was-told-bad-stamp.md): after a restore, a lost call's resend was told `bad_stamp`.
- [L828](bugs/L828-revive-discarded-a-sources-final-copy.md): `revive` discarded the final copy that a move's source held.
- [L829](bugs/L829-the-manuals-restore-did-not-wait.md): the manual's restore let a lost call run again.
- [L1021](bugs/L1021-a-repeated-import-under-later-code.md): an import that was repeated after `revive` ran under later code.
- [L1141](bugs/L1141-an-old-schedule-took-torn-backups.md): a schedule that outlived a rollout took backups that were not of one moment.
- [P1144](bugs/P1144-revive-did-not-name-a-migration.md): `revive` undid a migration, and didn't name its service.
- [L1320](bugs/L1320-a-restore-cannot-tell-when-its-grid-stopped.md): a restore can't tell when its old grid has stopped.
- [L1890](bugs/L1890-two-revivals-loaded-different-backups.md): two runs of `revive` loaded different backups.
- [L1891](bugs/L1891-an-earlier-revival-loaded-a-later-one.md): a stalled `revive` loaded a service that had been revived again.
- [S1846](bugs/S1846-deletions-kept-a-revival-from-ending.md): deletions on an heir kept a revival from ending.
- [P1847](bugs/P1847-an-empty-address-resumed-every-service.md): an empty `--address` resumed every revived service.
- [P1951](bugs/P1951-an-empty-save-made-a-dry-run-real.md): an empty `--save` made a dry run real.
- [P1950](bugs/P1950-an-earlier-resume-opened-a-later-revival.md): a waiting `revive --resume` opened the services of a later revival.
- [L1892](bugs/L1892-a-revival-kept-an-earlier-ones-pages.md): a revival kept the pages of an earlier one.
- [S1540](bugs/S1540-an-import-spoiled-a-revival.md): an operator's import spoiled a revival for good.

### An error was taken for proof of its cause

- [L805](bugs/L805-read-error-taken-for-damage.md): a brief read error at a start cost a sound state.
- [L814](bugs/L814-a-prune-believed-a-proxys-404.md): a prune believed a proxy's 404.
- [S824](bugs/S824-new-nodes-after-an-interrupted-rollout.md): `replace` and `add-group` hung after an interrupted local rollout.
- [H902](bugs/H902-a-panics-words-stop-others-deferred-replies.md): the words of a panic kept other tenants' forgotten replies open.
- [P817](bugs/P817-one-full-disk-blocks-a-rollout.md): one full disk made `rollout --majority` fail.
- [P820](bugs/P820-a-rust-outcome-was-delivered-for-ever.md): in Rust, an outcome was delivered for ever.
- [S1140](bugs/S1140-a-first-backups-leftovers-stayed.md): what a place's first backup had left was never freed.
- [S1146](bugs/S1146-a-full-s3-server-stopped-a-revival.md): a full S3 server stopped a revival.

### Health was guessed from the wrong signs

- [S808](bugs/S808-a-follower-without-entries-was-ready.md): a follower that got heartbeats and no entries counted as ready.
- [S811](bugs/S811-gateways-left-behind.md): `rollout --majority` left every gateway behind, and said that the grid was ready.
- [S817](bugs/S817-a-cut-off-follower-failed-every-backup.md): one follower that was cut off made every backup fail.
- [S825](bugs/S825-prepared-rollout-left-behind.md): `rollout` exited with 0, and left moves and backups held.
- [S2133](bugs/S2133-a-closed-pipe-left-a-rollout-prepared.md): a closed pipe or SIGHUP left a rollout prepared.
- [P2132](bugs/P2132-cancel-missed-a-move-that-was-ordered-again.md): `cancel` succeeded for a move that a rollout ordered again.
- [S910](bugs/S910-go-client-stays-with-a-cut-off-gateway.md): behind a load balancer, the Go client stayed with a gateway that was cut off.
- [S911](bugs/S911-go-client-stays-on-a-path-that-loses-large-packets.md): the Go client never left a connection that lost its large packets.
- [S912](bugs/S912-go-client-drops-its-own-upload.md): on a slow uplink with a deep buffer, the Go client kept dropping its own upload.
- [S940](bugs/S940-long-polls-starved-a-go-client.md): long polls and a token's rate starved all other calls of a Go client.
- [P816](bugs/P816-a-reserved-group-blocks-a-rollout.md): a group that never joined made every plain `rollout` fail.
- [P818](bugs/P818-a-stray-node-names-the-formats.md): one node on the new build made a rollout fail.
- [P971](bugs/P971-a-full-disk-ended-its-alert.md): the alert for a full disk ended when the disk was too full to start on.
- [L1520](bugs/L1520-a-cut-off-gateway-condemned-a-live-group.md): a gateway with cut links let `revive` end a live group.

### A timeout gave up on work that was only slow

- [S809](bugs/S809-no-leader-while-a-needed-disk-was-slow.md): a majority elected no leader while one of its disks was slow.
- [S810](bugs/S810-one-dead-name-server.md): one dead name server cut off clients and restarted replicas.
- [S832](bugs/S832-catch-up-on-a-slow-link.md): a catch-up never ended on a slow link.
- [S966](bugs/S966-a-catch-up-stands-on-very-slow-senders.md): a catch-up stands still while its senders are very slow.
- [S1200](bugs/S1200-two-senders-were-slower-than-one.md): on a long link, two senders were half as fast as one.
- [P800](bugs/P800-moves-aborted-while-modules-wait.md): moves are aborted while their modules wait to be compiled.
- [P801 and P901](bugs/P801-a-copy-that-waits-is-aborted.md): a copy that is made to wait is aborted.
- [S1122](bugs/S1122-slow-transfers-were-aborted.md): the TypeScript client aborted transfers that were advancing.
- [S1424](bugs/S1424-many-uploads-were-aborted.md): the TypeScript client aborted many uploads that shared a slow link.

### A wait had no end, or a retry chose the same target

- [S1593](bugs/S1593-one-pause-made-a-copys-timeout-80-seconds.md): one pause of a sender made a copy wait 80 s for it.
- [S816](bugs/S816-typescript-client-hangs-in-a-silent-reply.md): under Node 20, the TypeScript client hung if a gateway fell silent in a reply.
- [S818](bugs/S818-a-stalled-s3-response-stopped-the-schedule.md): one stalled response of S3 stopped the schedule.
- [S827](bugs/S827-drain-never-ends.md): `drain` never ends if the first group is full.
- [S833](bugs/S833-export-hangs-when-its-proxy-falls-silent.md): `export` hung when a proxy that speaks HTTP/1.1 fell silent.
- [S913](bugs/S913-typescript-client-spends-its-timeout-on-a-dead-gateway.md): the TypeScript client gave the last half of its timeout to a silent gateway.
- [S922](bugs/S922-an-heir-without-room.md): `revive` never ended when an heir was low on disk.
- [P952](bugs/P952-a-rollout-waits-for-compactions.md): a rollout stopped a group until its compactions had ended.
- [S1121](bugs/S1121-commands-stayed-with-a-cut-off-gateway.md): commands never left a gateway that was cut off from the grid.
- [S1301](bugs/S1301-a-module-stayed-reloading.md): a module could stay unloaded until the leader changed.
- [S1125](bugs/S1125-pipelines-of-dead-machines.md): the pipelines of a dead machine shut their token's new clients out.
- [S1420](bugs/S1420-a-large-call-stayed-with-a-paused-gateway.md): a large call from TypeScript never left a gateway that was paused.
- [S1422](bugs/S1422-a-paused-move-stopped-the-autopilot.md): one paused move stopped the autopilot for the whole grid.
- [S1423](bugs/S1423-connections-of-dead-grpc-clients.md): a dead machine's gRPC connections shut their token's new clients out.
- [S1425](bugs/S1425-a-short-timeout-at-a-cut-off-gateway.md): with a short timeout, commands stayed with a gateway that was cut off.
- [S1505](bugs/S1505-the-autopilot-repeated-a-failing-move.md): the autopilot ordered the same failing move again and again.
- [P1800](bugs/P1800-a-staged-copy-let-a-migration-overtake.md): a staged copy let a migration overtake the calls that were waiting.
- [P1824](bugs/P1824-a-withdrawal-was-refused-for-the-quota.md): a withdrawal was refused for the quota of CPU.
- [P1843](bugs/P1843-refreshes-starved-staging.md): staging thousands of small services crawled, and was aborted.
- [P1980](bugs/P1980-a-slow-handshake-widened-a-window.md): after one pause of a gateway, paced calls expired again.
- [P1861](bugs/P1861-any-move-delayed-the-autopilot.md): any move in the grid delayed the autopilot by a second.
- [P1862](bugs/P1862-a-plan-missed-a-move-that-ended-meanwhile.md): a plan missed a move that ended while it measured.
- [S1920](bugs/S1920-a-returning-holder-was-asked-late.md): a group waited for a minute after the only holder of a copy was back.
- [S1921](bugs/S1921-a-slowed-service-was-never-frozen.md): a slowed service was never frozen, and never ran again.
- [S1970](bugs/S1970-withdrawals-kept-a-call-from-ending.md): others' withdrawals kept an accepted call from ending.
- [S1990](bugs/S1990-withdrawals-kept-other-work-from-ending.md): withdrawals also kept a service's call or a timeout from ending.
- [S2090](bugs/S2090-a-reject-waited-behind-a-lookup.md): a reject waited behind an address's lookup.
- [S2110](bugs/S2110-a-reject-gave-away-a-calls-turn.md): a reject gave away a waiting call's turn.
- [S2111](bugs/S2111-a-neighbours-lookup-takes-a-repeats-credit.md): a neighbour's lookup makes an undone handler wait for its quota again.
- [S2061](bugs/S2061-moves-kept-an-undone-handler-from-ending.md): repeated moves kept an undone handler from ending.
- [S1636](bugs/S1636-staging-repeated-a-failing-copy.md): the autopilot staged the same failing copy again and again.
- [S1661](bugs/S1661-a-committed-move-stopped-the-autopilot.md): a move to a group that went down after the commit stopped the autopilot.
- [S1662](bugs/S1662-the-autopilot-staged-on-low-disks.md): the autopilot spent its bytes on copies that low disks refused.
- [S1842](bugs/S1842-one-silent-gateway-stopped-every-rollout.md): one silent gateway stopped every rollout.
- [S1849](bugs/S1849-a-committed-move-to-a-dead-group-blocks-a-rollout.md): a committed move to a dead group blocks `rollout --majority` (open).

### Load was misjudged, or outran a machine

- [S960](bugs/S960-acknowledgements-made-an-idle-service-overloaded.md): a burst of acknowledgements made an idle service `overloaded`.
- [S1580](bugs/S1580-acknowledgements-counted-as-a-backlog.md): acknowledgements counted as a backlog.
- [S1581](bugs/S1581-a-typescript-call-was-refused-for-a-short-wait.md): a TypeScript call was refused for a wait of a second.
- [S1582](bugs/S1582-a-small-burst-was-taken-for-a-flood.md): a small burst was taken for a flood.
- [S1521](bugs/S1521-calls-went-to-an-unready-gateway.md): new Go clients went to a gateway that knew it was cut off.
- [S1522](bugs/S1522-commands-used-only-the-last-gateway.md): while no gateway was ready, commands used only the last.
- [S1523](bugs/S1523-a-short-cut-broke-waiting-calls.md): a cut of 18 s broke the connections of waiting calls.
- [S1525](bugs/S1525-a-long-poll-turns-its-service-busy.md): a long poll in a Go session turns its service `busy`.
- [P1526](bugs/P1526-a-typescript-call-does-not-outlast-a-long-outage.md): a TypeScript call didn't outlast an outage of over 5 minutes.
- [S1528](bugs/S1528-commands-stayed-with-a-paused-gateway-behind-a-proxy.md): behind a proxy, commands never left a paused gateway.
- [S1650](bugs/S1650-replies-behind-an-ended-poll.md): replies behind a poll that had ended were never acknowledged.
- [S1651](bugs/S1651-probes-cut-off-slow-transfers.md): with two gateways, no deploy ended over a slow tunnel.
- [S1652](bugs/S1652-a-dead-gateway-hid-an-unready-one.md): behind proxies, a dead gateway kept changes from an unready one.
- [P1654](bugs/P1654-typescript-calls-change-gateways-in-a-backlog.md): with two gateways, a fixed number of TypeScript calls is refused as an overload.
- [S1820](bugs/S1820-a-call-spent-its-last-time-at-a-silent-gateway.md): a browser's call spent its last 16 s at a silent gateway.
- [P1821](bugs/P1821-a-far-deadline-overflowed.md): `CallBy` rejected a call whose deadline was the end of time.
- [P1822](bugs/P1822-sdktest-told-another-tenant-a-panic.md): `sdktest` told another tenant's caller a panic's words.
- [H1823](bugs/H1823-status-revealed-a-private-service.md): `status` told a token with no tenant that a private service exists.
- [S1825](bugs/S1825-no-connection-over-a-slow-round-trip.md): over a round trip of 1.6 s, the Go client never connected with TLS.
- [P1826](bugs/P1826-a-neighbours-failures-hid-a-tenants-own.md): a neighbour's failing timers hid a tenant's own from `status`.
- [P1827](bugs/P1827-a-reason-was-lost-over-grpc.md): over gRPC, a reject's reason was lost if it ended in a space.
- [P1940](bugs/P1940-a-long-round-trip-lowered-a-rate.md): over a long round trip, the Go client refused calls within their token's rate.
- [P1941](bugs/P1941-acknowledgements-took-half-of-a-rate.md): acknowledgements took half of a token's rate.
- [P1942](bugs/P1942-head-starts-added-up.md): after a short outage, paced calls still grew too old.
- [P2070](bugs/P2070-a-first-handshake-widened-a-window.md): calls expired if their clients first connected during a pause.
- [P2071](bugs/P2071-calls-waited-behind-acknowledgements.md): calls waited behind a burst of acknowledgements.
- [P2072](bugs/P2072-a-path-that-slows-lowers-a-rate.md): when its path slows beyond a proxy, the Go client stays below its token's rate (open).
- [P2073](bugs/P2073-many-slow-pipelines-share-a-rate.md): calls expire if many slow pipelines share a token's rate (open).
- [P2074](bugs/P2074-withdrawals-expire-at-a-rate.md): TypeScript calls expire if a crowd shares a low rate (open).
- [P2180](bugs/P2180-part-of-a-pause-went-unexplained.md): part of a pause went unexplained.
- [P2100](bugs/P2100-tests-that-rested-on-one-answer.md): tests on real processes that failed if one node was held up.
- [S2021](bugs/S2021-one-slow-upload-stopped-a-go-client.md): one large call on a slow link stopped a Go client for good.
- [P2150](bugs/P2150-small-replies-starved-large-ones.md): small replies starved large ones on a pipeline.
- [P2152](bugs/P2152-slow-uploads-stopped-their-token.md): slow uploads stopped their token's other Go clients.
- [S2022](bugs/S2022-large-replies-never-crossed-a-slow-link.md): a Go client on a slow link got almost none of its large replies.
- [S2160](bugs/S2160-many-slow-pipelines-were-closed.md): many slow pipelines of one tenant were closed again and again.
- [S2191](bugs/S2191-a-slow-crowd-closed-a-quick-pipeline.md): a crowd of slow clients got a pipeline of small replies closed.
- [P2192](bugs/P2192-slow-uploads-hold-up-larger-calls.md): slow uploads hold up their token's calls of over 32 KiB (open).
- [S2120](bugs/S2120-replies-expire-behind-a-slow-link.md): replies expire if a slow link takes over 5 minutes to make room for them (open).
- [S1828](bugs/S1828-only-its-owner-knows-a-service.md): without the registry, a service that only its owner knows is not found (open).
- [P1583](bugs/P1583-an-overload-two-calls-away.md): an overload that is two calls away may refuse nothing early.
- [P1584](bugs/P1584-dearer-calls-are-refused-late.md): if calls grow dearer, refusals begin only after 5 s.
- [P1585](bugs/P1585-status-misses-a-wait-in-three-queues.md): `status` misses a wait that is spread over three queues.
- [H1586](bugs/H1586-a-log-takes-calls-in-order-of-arrival.md): a group's log takes all tenants' calls in order of arrival.
- [S961](bugs/S961-a-backlog-crawled-to-a-slow-group.md): a backlog crawled to a group that was slow to answer.
- [S1040](bugs/S1040-a-backlog-went-one-message-a-round-trip.md): with a very short stream, a backlog went at one message a round trip.
- [S1220](bugs/S1220-a-flood-of-dear-calls-slips-in.md): a flood of dear calls was let in again after each move, until minutes of work waited.
- [S1221](bugs/S1221-a-resend-is-refused-again-and-again.md): in an overload, a resend over HTTP is refused again and again.
- [H1222](bugs/H1222-calls-out-of-order-kept-new-ones-out.md): a flood that came out of order kept other clients' new calls out.
- [S1223](bugs/S1223-calls-refused-as-a-dead-group-is-retired.md): calls to healthy services were refused just after a dead group was retired.
- [P1224](bugs/P1224-status-missed-a-wait-in-two-queues.md): `status` missed a long wait that was spread over two queues.
- [P1225](bugs/P1225-a-lagging-stream-refuses-quiet-services.md): calls to a quiet service are refused for its neighbour's stream.
- [S963](bugs/S963-a-loaded-restart-outlasts-ten-seconds.md): after a loaded restart on starved machines, calls take over 10 s to end.
- [S964](bugs/S964-returning-followers-stall-a-busy-leader.md): followers that come back stall a leader with little to spare.
- [S1201](bugs/S1201-slow-leaders-and-a-fast-one-that-is-cut-off.md): slow leaders kept handing over to a fast replica that was cut off.
- [S1202](bugs/S1202-a-second-lost-leader-costs-a-replay.md): a second lost leader can cost a replay.
- [S2000](bugs/S2000-a-busy-groups-follower-stays-behind.md): a busy group's follower stays behind, and a lost leader then costs the whole lag (open).
- [S1203](bugs/S1203-a-group-waits-for-the-compiler.md): a whole group waits for the compiler.
- [S1204](bugs/S1204-a-node-refuses-what-a-wipe-has-left.md): a node refused what a wipe had left.
- [S1570](bugs/S1570-many-small-writers-outrun-a-slow-disk.md): hundreds of small writers outrun a slow disk.
- [S965](bugs/S965-calls-wait-for-a-slow-checkpoint.md): all of a group's calls wait for a slow checkpoint.
- [P819](bugs/P819-a-wait-for-a-module-was-a-backlog.md): an idle group refused calls when its budget for modules was lowered.
- [P1502](bugs/P1502-a-warm-group-hid-an-idle-one.md): a warm group hid an idle one from `rebalance`.
- [P1506](bugs/P1506-a-second-rebalance-overfilled.md): a second `rebalance` overfilled its destination.
- [S1508](bugs/S1508-retries-hid-the-remedy-for-an-overload.md): retries hid the remedy for an overload.
- [P1630](bugs/P1630-the-autopilot-shunned-healthy-groups.md): the autopilot shunned healthy groups, and overloaded another.
- [P1631](bugs/P1631-a-viewers-plan-blamed-the-wrong-services.md): a viewer's plan blamed the wrong services.
- [P1633](bugs/P1633-a-plan-missed-an-old-moves-arrival.md): a plan missed the arrival of a move that was ordered long before.
- [P1634](bugs/P1634-a-distant-backup-asked-for-one-page.md): a distant backup asked for one page at a time.
- [P1635](bugs/P1635-a-resting-group-was-taken-for-idle.md): just after a move, a resting group was taken for idle.

### Slips and omissions with no common cause

- [L26](bugs/L26-cache-size-changes-answers.md): a small `cache_bytes` brought back an overwritten value, and a large one panicked.
- [L431](bugs/L431-a-buffer-with-a-scanned-entry.md): after a scan, a buffer held the last entry.
- [L801](bugs/L801-rehearsal-cut-live-tables.md): a rollout cut the live tables of a state that was mounted by itself.
- [L1441](bugs/L1441-a-migration-that-waited-through-the-rollout.md): a migration that waited through the rollout runs again after a revival.
- [L1442](bugs/L1442-a-stalled-revive-puts-old-code-on-a-live-service.md): a paused `revive` puts the backup's code on a live service (open).
- [S270](bugs/S270-a-panic-that-a-request-swallowed.md): a panic of a gateway's router could leave it running, deaf and silent.
- [S431](bugs/S431-a-hanging-gateway-stopped-exports.md): while the first gateway hung, `export`, `replace` and `add-group` always failed.
- [S730](bugs/S730-first-runtimes-raced.md): a replica that opened its first modules at once raced in the engine.
- [S800](bugs/S800-a-call-in-a-line-asks-for-ever.md): a postponed call that named an unknown address hung its service.
- [S801](bugs/S801-long-keys-made-every-backup-fail.md): long keys made every backup fail.
- [P824](bugs/P824-inspect-could-not-page-through-long-keys.md): `inspect` could not page through long keys.
- [S826](bugs/S826-orphaned-stand-in.md): a gateway that was killed as it started its stand-in could not be restarted at once.
- [H14](bugs/H14-no-flag-for-a-rate.md): `token create` could not give a rate.
- [H41](bugs/H41-a-word-left-out-of-the-audit-trail.md): `trust-disks` was left out of the audit trail while the registry was down.
- [H802](bugs/H802-crypto-rand-can-be-predicted.md): one value of crypto/rand gave away the others.
- [H807](bugs/H807-options-dropped-by-an-older-grid.md): an older grid silently dropped the new program's options.
- [P7](bugs/P7-service-in-its-own-module.md): a service in its author's own Go module couldn't be built.
- [P8](bugs/P8-plan-and-token.md): a backup of `authority/` was not enough for `replace`, and `up` printed the operator's token into a pipe.
- [P8](bugs/P8-readyz.md): `/readyz` never said that a gateway was stopping.
- [P85](bugs/P85-json-of-a-refused-service.md): `--json` panicked while a service was being refused.
- [P821](bugs/P821-sdktest-differed-from-a-grid.md): sdktest and a grid gave different outcomes.
- [P917](bugs/P917-the-longest-timeout-ends-calls-at-once.md): with the largest `Timeout`, the Go client gave up every call within 250 ms.
- [P950](bugs/P950-can-stop-needs-the-registry.md): `can-stop` gave no answer while the registry was down.
- [P972](bugs/P972-an-import-from-a-pipe.md): `import` from a pipe created its service, and then called the export cut short.
- [old-disks-across-rollouts](old-disks-across-rollouts.md): two ways in which a disk's mark kept a node down after a rollout.
- [three-small-faults-of-building-modules](three-small-faults-of-building-modules.md): three small faults in building and keeping modules.
- [P1123](bugs/P1123-sdktest-and-missing-keys.md): `sdktest` gave a missing key a value, and let a handler survive a broken limit.
- [S1300](bugs/S1300-a-page-passed-its-stripe.md): a page of a copy could go beyond its stripe.
- [P1126](bugs/P1126-a-request-lost-part-of-its-body.md): a large request that went on to the next gateway lost part of its body.
- [P1302](bugs/P1302-a-refused-preface-was-not-read.md): a first request to a server of HTTP/1 could fail.
- [P1501](bugs/P1501-the-autopilot-dropped-a-staged-copy.md): the autopilot dropped an operator's staged copy.
- [P1848](bugs/P1848-two-spellings-of-a-host-got-one-port.md): two spellings of a host got the same port.

### A test or its tools rested on timing

- [P10](bugs/P10-a-pause-that-had-not-begun.md): a paused leader's group answered in 9 ms, and CI failed.
- [P30](bugs/P30-a-flood-that-was-measured-too-early.md): a test's flood was no flood, and the test failed.
- [P48](bugs/P48-the-next-play-finds-its-port-taken.md): the next play found its own port taken.
- [P65](bugs/P65-sweeps-by-hand-outran-a-writer.md): a test's sweeps outran the connection's first writer.
- [P66](bugs/P66-tests-that-rested-on-a-quiet-machine.md): tests within one process that rested on a quiet machine.
- [P75](bugs/P75-a-gateways-port-is-given-away.md): a local gateway's port could be given to another grid while it was down.
- [P76](bugs/P76-tests-that-raced-on-real-processes.md): tests on real processes that could lose a race.
- [P77](bugs/P77-two-tests-rested-on-speed.md): tests on real processes that rested on the machine's speed.
- [P111](bugs/P111-a-test-that-heard-the-wrong-group.md): a test took the registry's frame for a group's answer.
- [P114](bugs/P114-an-election-that-no-call-waited-for.md): a test planted an election that its call didn't wait for.
- [P1440](bugs/P1440-revive-does-not-name-an-imports-migration.md): `revive` doesn't name the migration of a service that was imported after the backup.
- [P1443](bugs/P1443-a-quota-of-cpu-fails-a-repeated-revive.md): a tenant's quota of CPU makes `revive` fail.
- [P1444](bugs/P1444-no-wait-after-a-slow-backup.md): `restore --no-wait` doesn't wait after a backup that took over a minute.
- [S1541](bugs/S1541-a-backup-flooded-a-slow-link.md): no backup ended over a slow link to the gateway.
- [P1544](bugs/P1544-revive-undid-an-upgrade-in-silence.md): `revive` undid an upgrade that was made while it ran, and didn't name it.
- [P1560](bugs/P1560-a-restored-grid-was-ready-too-soon.md): `restore` said ready before the modules were compiled.
- [S1561](bugs/S1561-budgets-still-stopped-a-revival.md): budgets for modules still stopped a revival.

### Suspicions, and what became of each

- [suspicions-about-backups](suspicions-about-backups.md): backups, restores and revivals.
- [suspicions-about-clients-and-commands](suspicions-about-clients-and-commands.md): clients, commands, disks and rollouts.
- [suspicions-about-services](suspicions-about-services.md): services and their modules.
- [suspicions-about-tenants-and-the-registry](suspicions-about-tenants-and-the-registry.md): tenants, moves and the registry.
- [suspicions-about-the-core](suspicions-about-the-core.md): large and busy groups.

## Records of runs

- [one-machine-after-the-redesign](one-machine-after-the-redesign.md): six workloads on 32 cores, two of them beside d62a20c.
- [one-machine-after-the-profiles](one-machine-after-the-profiles.md): ten measurements on 32 cores, two of them beside 6f67fbe1, and two figures that got worse.
- [the-last-comparison](the-last-comparison.md): the present build beside the released one and the first working one, and its other workloads on one machine.
- [what the fixes of format 26 cost](what-the-fixes-of-format-26-cost.md): `throughput` beside a3ed2929.
- [four-groups-after-the-redesign](four-groups-after-the-redesign.md): the main job on 31 machines, and what is still in its way.
- [where the time goes on separate machines](where-time-goes-on-separate-machines.md): the questions that were put to a cluster, and its answers.
- [the full grid](the-full-grid.md): 343 replicas on machines of two cores, and what filled their leaders.
- [the main job's targets](the-main-jobs-targets.md): each target for moves, its latest figure, and where the time of each miss goes.
- [the last check of format 26](the-last-check-of-format-26.md): seeds, mutants and a soak, and what failed.
- [the last check](the-last-check.md): seeds, mutants, a soak and the check from outside before the release, and what failed.
- [replays](replays.md): how real time reached a seed, and the search for other ways.
- [earlier-figures](earlier-figures.md): all benchmarks of the builds up to the first release.
- [earlier-full-grid](earlier-full-grid.md): 343 replicas on separate machines, on a build from before the first release.
- [runs-of-the-outside-check](runs-of-the-outside-check.md): every run, with the failures.
- [results-by-promise](results-by-promise.md): what those runs showed of each promise.
- [trying-fixes-tenants-and-zones](trying-fixes-tenants-and-zones.md): an outside trial of the fixes of wrong answers, of tenants, zones and rollouts.

## Older words

| then | now |
|---|---|
| crew | shard |
| courier | stream sender |
| chore; facts | task; observations |
| witnessed; trace | verified; state hash |
| stow; intake | spill; ingest |
| patience | timeout |
| story; havoc | scenario; nemesis |
