# Journal

One page for each decision: the problem, the options and their figures, and the wrong guesses. A page tells how things stood
when it was written; [the architecture](../docs/architecture.md) tells how they stand now.

The first version that did the main job was commit 2915993: it cooled an overloaded group by moving its busiest services, with every answer checked.
[The last comparison](the-last-comparison.md) runs it beside later builds. Older pages use [older words](#older-words).

[Design decisions](#design-decisions) · [Bugs, by root cause](bugs/README.md) · [Records of runs](#records-of-runs)

## Design decisions

### Read these first

- [one-round](one-round.md): running an entry before its commit, with no undo log.
- [how-state-travels](how-state-travels.md): rounds of sorted files and a late mirror, against two other designs.
- [verify-first](verify-first.md): knowing a copy's sum before its mirror starts, and what else keeps a mirror short.
- [tables-in-one-pass](tables-in-one-pass.md): halving what a copy costs with our own writer of tables, and why no files are sent.
- [mid-sized-copies](mid-sized-copies.md): one table and one reading for a copy of a few MiB, compactions that wait for moves, and what bounds a large copy.
- [passing-pages-on](passing-pages-on.md): a source sends each byte once, and the destination's followers pass it on.
- [a-large-copy-on-small-machines](a-large-copy-on-small-machines.md): what a MiB costs a machine of two cores, and why a faster copy was taken out.
- [past-the-page-cache](past-the-page-cache.md): why a copy is neither written directly nor compressed.
- [a-large-moves-two-stalls](a-large-moves-two-stalls.md): opening a copy's tables before its takeover, and touching memory before its mirror.
- [admission-by-delay](admission-by-delay.md): telling an overload from a backlog, and refusing only the calls that lead to it.
- [slow-spells](slow-spells.md): telling a flood from a group that is slow for a while.
- [a-needed-follower](a-needed-follower.md): attempts to shorten the wait for a follower that is behind, or for a group that has restarted, and why none was kept.
- [a-weak-majority](a-weak-majority.md): sparing a slow follower that its group needs, and refusing what that group can't do.
- [recovery](recovery.md): why no start is trusted, and how a replica with an old disk comes to count again.
- [upgrades-across-formats](upgrades-across-formats.md): halting each group at one entry, and when a replica may leave for the next build.
- [one-layout](one-layout.md): converting earlier checkpoints so that no decoder guesses, and dropping the bridge.
- [architecture-of-4810e2f4](architecture-of-4810e2f4.md): every mechanism of that release, with links to its reasons.
- [packages-of-host-and-replica](packages-of-host-and-replica.md): which parts of the two largest types were cut loose, and which could not be.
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

- [rules-of-pacing](rules-of-pacing.md): all that paced a move in 4810e2f4, on one page.
- [delays-that-copies-do-not-cause](delays-that-copies-do-not-cause.md): what the full grid's slow moves waited for, and how a leader tells a copy's delays from its machine's.
- [one-budget](one-budget.md): one budget of time for moves, staging and backups, with calls first.
- [tracing-an-order](tracing-an-order.md): what held the core during an order, and a signal for each kind of harm.
- [idle-cores](idle-cores.md): copies on machines of two cores, and why yielding gives no priority there.
- [calls-before-an-order](calls-before-an-order.md): tiny moves, short gaps and late checkpoints during an order.
- [fresh-memory](fresh-memory.md): a huge page and the collector's sweeping each held a leader for 10 ms; the C library's arenas.
- [a-large-orders-stall](a-large-orders-stall.md): entries timed by kind of work, a pause after each small service, and a held gap that gained nothing.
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
- [arriving-warm](arriving-warm.md): keeping the cache through a swap, background work that gave no turn, and a full disk.

### Moves: which, and when

- [short-mirrors](short-mirrors.md): copies that need no checkpoint, few small moves at a time, and what else an order of hundreds cost its callers.
- [small-moves](small-moves.md): small services as part of the destination's state and not as copies, why there are no batches, and a shorter freeze.
- [waves-of-moves](waves-of-moves.md): many moves that begin and freeze together over the same messages, and the seal in the entry that freezes.
- [orders-on-small-machines](orders-on-small-machines.md): what an order costs a leader with two cores, and why its large copies were late.
- [admitting-moves](admitting-moves.md): running hundreds of moves with no deadlock, and no small one stuck behind a giant.
- [moves-that-send-nothing](moves-that-send-nothing.md): why a paused or paced move holds no credit and no room of others.
- [choosing-moves](choosing-moves.md): cooling a hot group with little copying, and no going back and forth.
- [cool-before-refusing](cool-before-refusing.md): ordering moves within a quarter of a second of a surge, and holding calls until they help.
- [plans-without-luck](plans-without-luck.md): what a short look says of services' loads, and which orders are not worth giving.
- [refuse-by-one-measure](refuse-by-one-measure.md): why a queue's wait alone doesn't decide on refusals.
- [one-planner](one-planner.md): one model of capacity and health for all plans, loads of rarely called services, and taking a mistake back.
- [an-autopilot-that-is-ready](an-autopilot-that-is-ready.md): staged moves, and noticing an overload in half a second.
- [registry-state](registry-state.md): keeping the registry's other work out of a commit's way.

### The path of a call

- [who-executes](who-executes.md): all seven replicas, against five and two that take state deltas.
- [the-wait-on-small-machines](the-wait-on-small-machines.md): leaders on crowded hosts, and gaps that follow the idle time.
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
- [deferred-replies](deferred-replies.md): why a deferred reply has no time limit, and what ends a forgotten one.
- [resident-records](resident-records.md): where a service's bookkeeping lives.
- [many-groups](many-groups.md): 140 groups and 300,000 services, what an idle replica costs, and a soak.
- [pacing-streams](pacing-streams.md): how often and how much a leader sends to other groups, and how round trips are measured.
- [who-carries-streams](who-carries-streams.md): why followers that only sent the slices gained nothing.
- [packets-of-a-leader](packets-of-a-leader.md): what filled the leaders' machines in the full grid, and how followers relieve them.
- [call-pipeline](call-pipeline.md): why the Go client doesn't make an HTTP request for each call.
- [gateway-cost](gateway-cost.md): the CPU of each protocol, by the size of the body.
- [the-typescript-client](the-typescript-client.md): why it leaves Node's `fetch` aside.
- [plain-http](plain-http.md): why plain HTTP misses its target, and a loop of our own that was not kept.
- [where-a-call-waits](where-a-call-waits.md): the parts of an ordinary call, on one machine and on several, and what shortens them.
- [kinds-of-call](kinds-of-call.md): what large bodies, gRPC, reads, scans and timers cost on a real grid.
- [router-resends](router-resends.md): when a gateway sends a call again.
- [unknown-addresses](unknown-addresses.md): how a deploy can go on without a group, and that group still never denies the new address.

### Overload and fairness

- [rules-of-a-gateways-limits](rules-of-a-gateways-limits.md): how tokens and tenants shared a gateway and the API in 4810e2f4.
- [rules-of-overload](rules-of-overload.md): all rules for sharing and refusing in 4810e2f4, on one page.
- [overload](overload.md): finishing old work first, and moving a backlog back to where it comes from.
- [backlog-at-the-gateway](backlog-at-the-gateway.md): one window for each service, and refusing early and evenly.
- [refusals-and-holes](refusals-and-holes.md): when a call may be called refused, and what becomes of its number.
- [after-an-outage](after-an-outage.md): four reasons why calls stuck or crawled when a group came back.
- [deadlines](deadlines.md): rejecting a call in its turn, by which clock, and how the simulation judges that exactly.
- [charges](charges.md): charging each service for the time that it really takes, and a search for what escapes that.
- [tenants](tenants.md): where a call is checked, sharing a group by tenant, and quotas that no move counts twice.
- [one-identity-for-a-token](one-identity-for-a-token.md): whose a token's sessions are, which time ends it, and what a restore brings back.
- [users-tokens](users-tokens.md): tokens that a tenant signs for any number of users, how their keys travel, and what 100,000 of them cost.
- [hostile-services](hostile-services.md): attacks on real processes, what they led to mending, and what still breaks.
- [sharing-among-tenants](sharing-among-tenants.md): charging each request of the API to an account, so that no tenant crowds out another.

### The sandbox

- [metering](metering.md): fuel and a stack limit that are the same on every replica.
- [cheaper-metering](cheaper-metering.md): halving a handler's time without a second copy of its code, and laying machine code out anew.
- [guest-reset](guest-reset.md): putting a guest's memory back after each message.
- [own-back-end](own-back-end.md): a compiler of our own, which halves a handler: why it was taken out, and the check of its code that brought it back.
- [compiling-apart](compiling-apart.md): a child with a low priority compiles, and modules are sent one at a time.
- [at-the-limits](at-the-limits.md): an order at far more load, with slow machines, and with a hundred modules.
- [many-modules](many-modules.md): hundreds of modules in a group: mapped code, a shared image, a budget, and what cold code costs.
- [cold-modules](cold-modules.md): where that cost lies, and what layout, prefetching, the order of turns and longer entries each took off it.
- [loaded-modules](loaded-modules.md): keeping more modules busy than fit in memory, with no neighbour waiting for a load.
- [service-logs](service-logs.md): where a service's log lives, how it goes on after a move, and how a trap gets its stack.
- [pushes](pushes.md): events among a service's keys, ids that survive going back, and one question for each group.
- [queries](queries.md): reads that one replica answers, and a read index that needs no leader.
- [one-attempt-one-request](one-attempt-one-request.md): why the sender of requests keeps its own connections.
- [one-way-to-a-group](one-way-to-a-group.md): queries, offers and reports go as calls do, and when a gateway lets go.
- [requests-to-the-outside](requests-to-the-outside.md): a request as a call, who may send it, and where the rules and secrets are kept.
- [classes](classes.md): millions of instances in a few services: their keys, their sessions, their turns and their migrations.
- [migrations](migrations.md): why a service's owner, and not the registry, decides an upgrade that runs a handler first.
- [migrations by recorded facts](migrations-by-recorded-facts.md): why the registry keeps a class's migrations for each module, and nothing compares lists.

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

- [one-life-of-a-replica](one-life-of-a-replica.md): why a copied folder, or a disk that is founded again, doesn't count.
- [restarts-that-keep-their-memory](restarts-that-keep-their-memory.md): a page of memory by which a restarted process counted at once, and why it was undone.
- [rules-of-time-and-recovery](rules-of-time-and-recovery.md): the mechanisms behind the promises on clocks, old disks and lost copies, on one page.
- [restarting](restarting.md): serving again within seconds of a restart, at any size.
- [runners-and-keepers](runners-and-keepers.md): three replicas run a busy group's entries and four take deltas, or a leader runs none. Both were built and rejected.
- [a-warm-catch-up](a-warm-catch-up.md): a delta and a rollback keep the clean part of the cache.
- [a-total-for-every-space](a-total-for-every-space.md): a catch-up checks all that it installs, and a rollout finds a state that is wrong already.
- [resuming-a-delta](resuming-a-delta.md): an interrupted delta's tables serve the next, from any peer.
- [catching-up-by-a-delta](catching-up-by-a-delta.md): a follower that is far behind takes a peer's changes, and doesn't run the log.
- [catch-up](catch-up.md): going on with another peer when the sender of a whole state dies.
- [catching-up-in-spare-time](catching-up-in-spare-time.md): why calls waited for seconds when a lost zone came back.
- [disputed-states](disputed-states.md): keeping a copy of a diverged state from becoming its second vote.
- [sharing-the-commit-index](sharing-the-commit-index.md): why followers tell the leader what is committed.
- [slow-leaders](slow-leaders.md): one rule by which a leader gives way, whatever slows it.
- [denied-or-full](denied-or-full.md): the CPU time that tells a throttled leader from a full one.
- [a-silent-leader](a-silent-leader.md): an election timeout that follows how punctual the leader has been.
- [ranking-leaders](ranking-leaders.md): one record for each replica, and one order of the reasons to give way.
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

- [gateways-come-and-go](gateways-come-and-go.md): adding and removing a gateway as two kinds of replacement.
- [read-only-folders](read-only-folders.md): where a node in a container keeps what it used to write beside its keys.
- [metrics-for-each-method](metrics-for-each-method.md): counting at the gateway, and bounding series whose labels clients choose.
- [groups-of-other-sizes](groups-of-other-sizes.md): how a node knows another group's size, and why a guess that is too low does no harm.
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
- [the-consoles-faults](the-consoles-faults.md): eleven faults that a user found, and draining a group from the page.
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

Each has a page in [bugs/](bugs/README.md), whose index groups them by root cause. Those that are still open are in [the known issues](../docs/known-issues.md).

## Records of runs

- [one-machine-after-the-redesign](one-machine-after-the-redesign.md): six workloads on 32 cores, two of them beside d62a20c.
- [one-machine-after-the-profiles](one-machine-after-the-profiles.md): ten measurements on 32 cores, two of them beside 6f67fbe1, and two figures that got worse.
- [the-last-comparison](the-last-comparison.md): the present build beside the released one and the first working one, and its other workloads on one machine.
- [what the fixes of format 26 cost](what-the-fixes-of-format-26-cost.md): `throughput` beside a3ed2929.
- [figures-of-many-builds](figures-of-many-builds.md): the manual's table as it was before it kept to one build.
- [figures-of-format-27](figures-of-format-27.md): cooling, large orders and faults, beside 4810e2f4.
- [the-figures-of-the-release](the-figures-of-the-release.md): the last build on one machine, beside 4810e2f4 and 2915993, with the method.
- [four-groups-after-the-redesign](four-groups-after-the-redesign.md): the main job on 31 machines, and what is still in its way.
- [where the time goes on separate machines](where-time-goes-on-separate-machines.md): the questions that were put to a cluster, and its answers.
- [the full grid](the-full-grid.md): 343 replicas on machines of two cores, and what filled their leaders.
- [where the time goes](where-the-time-goes.md): the main job at full size, phase by phase, beside the hardware's limit.
- [eight groups](eight-groups.md): an order, faults, far zones and real power cuts, on separate machines.
- [the main job's targets](the-main-jobs-targets.md): each target for moves, its latest figure, and where the time of each miss goes.
- [what format 28 costs](what-format-28-costs.md): the fixes timed against 409739d9, and what testing them showed.
- [the last check of format 27](the-last-check-of-format-27.md): clients' records of the new features under faults, judged against each promise, and what no record covers.
- [the last check of format 26](the-last-check-of-format-26.md): seeds, mutants and a soak, and what failed.
- [the last check](the-last-check.md): seeds, mutants, a soak and the check from outside before the release, and what failed.
- [replays](replays.md): how real time reached a seed, and the search for other ways.
- [earlier-figures](earlier-figures.md): all benchmarks of the builds up to the first release.
- [earlier-full-grid](earlier-full-grid.md): 343 replicas on separate machines, on a build from before the first release.
- [runs-of-the-outside-check](runs-of-the-outside-check.md): every run, with the failures.
- [results-by-promise](results-by-promise.md): what those runs showed of each promise.
- [trying-fixes-tenants-and-zones](trying-fixes-tenants-and-zones.md): an outside trial of the fixes of wrong answers, of tenants, zones and rollouts.
- [trials-of-format-27](trials-of-format-27.md): rollouts, moves, revivals, the autopilot and the cache under faults, on real processes.

## Older words

[words-of-the-code](words-of-the-code.md) explains the terms that the glossary leaves out.

| then | now |
|---|---|
| crew | shard |
| courier | stream sender |
| chore; facts | task; observations |
| witnessed; trace | verified; state hash |
| stow; intake | spill; ingest |
| patience | timeout |
| story; havoc | scenario; nemesis |
