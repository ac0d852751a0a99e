# The architecture of 4810e2f4, in full

[The architecture](../docs/architecture.md) was once twice as long. This is that text, with the mechanisms and reasons that it now leaves out. Its paths are those of that commit.

## One call

A client calls service A, whose handler calls B on another group.

1. **The client.** `advance` in `client/flow.go` gives the call its identity: a session, a number, the time first sent, and an [era](../docs/http.md#eras). By those A will recognise a resend.
2. **The gateway.** `readCalls` in `gateway/pipeline.go` takes the call from a connection whose token has been checked. (Plain HTTP comes by `gateway/call.go`, which gives a call an identity if it
   has none.) `accept` in `router/call.go` has `router/resolve.go` find the group that owns A, and `send` sends the call to its leader. `router/resend.go` sends it again until `router/answers.go` has an answer.
3. **The leader.** `onCalls` in `replica/inputs.go` queues the call for the next [entry](#one-entry). On every replica, `Apply` in `machine/machine.go` then passes it to the *host*: the state machine that runs services.
4. **A's turn.** `Deliver` in `host/routes.go` puts the call in A's mailbox, if the token's tenant may call A. At the end of the entry `takeTurns` in `host/turns.go` gives A its turn.
   `onClientCall` in `host/clients.go` asks A's sessions what to do with the call: run it, hold it for a lower number, answer a resend, or refuse it.
5. **A's handler.** `run` in `host/handler.go` has the executor run A's module, as one transaction. `host/rules.go` checks each effect as the handler makes it,
   so if A has too many unanswered calls, or B's group is far behind, the handler gets `ErrNoRoom` at once. If the handler succeeds, `call` in `host/calls.go` enters the call to B in A's table of
   outgoing calls. The message names A's previous unanswered call to B, which keeps the order even if a move sends them by different ways.
   It waits in the outbox of A's [shard](#a-busy-group), one of the fixed parts into which a group's services are divided.
6. **The stream.** `merge` in `host/shard.go` empties the outboxes into `stream`, which makes numbered batches, called *slices*, of all that the entry sends to B's group. Once the entry is verified, `update` in
   `replica/streamsender.go` takes them, and `sendRound` in `replica/rounds.go` sends them to B's leader: directly, or in a large grid by way of [carriers](#carriers-and-relays).
   There `onSlices` in `replica/streamsender.go` queues them for that group's log. A's group keeps each slice until B's group has acknowledged it.
7. **B's turn.** In B's group the call comes to `Deliver` too, which routes it by the rules below. `onCall` in `host/calls.go` runs it once A's previous call has run. The outcome goes back in the opposite stream.
   B retains a copy of the outcome until a later call says that A has had it.
8. **The outcome.** In A's group `onOutcome` in `host/calls.go` ends the call, and runs the handler that A named for its outcome. If that fails, `host/retries.go` keeps the outcome to try again.
9. **The reply.** A replies, from its first handler or, if it deferred the reply, from this one. `concludeClient` in `host/clients.go` saves the outcome for resends. Once the
   entry is verified, `onOutput` in `replica/leader.go` sends it to the gateway. If it is lost on the way, the gateway sends the call again.

Three things can hold a call at the gateway. If A can't keep up, `router/window.go` holds it, or `router/overload.go` refuses it. If the link to the leader is cut, `router/path.go` finds a way through a follower or another gateway.
And a retired group has stale copies, so `router/lease.go` lets calls go only while the gateway has recently heard which groups are retired.

A service's *epoch* rises each time that it changes groups. A message between groups carries its receiver's epoch, as the sender's copy of the registry's table has it.

| the receiving group finds | it does |
|---|---|
| that epoch is newer than the one in its own table | parks the message until the registry's change arrives |
| the service is frozen here | holds it, and sends the move's destination a copy. If the move is aborted the original runs, and if it is committed the copy does |
| the service runs here | delivers it |
| otherwise | forwards it with its own, higher, epoch. Epochs only rise, so nothing loops |

Before that, `host/unproven.go` checks that the sending group has had the message's sender or its receiver. Rows list all of a service's owners. If the row is late, the sending group shows a *deed* that the registry has signed.

The host's state is in parts, which are packages under `host`. Each encodes its own records, and none can send a message.

| part | its job |
|---|---|
| `mailbox` | holds the messages that wait, also early and postponed calls |
| `sessions` | runs each client's calls once and in order, and saves their outcomes |
| `calls` | keeps the unanswered calls, the order of each caller's calls, and the retained outcomes |
| `tickets` | keeps the deferred replies |
| `timers` | orders the timers, and the outcomes that await a retry |
| `executor` | runs one handler: `Execute(message, state)` returns its effects |
| `budgets` | counts time, disk space and memory: `Reserve` and `Release` |
| `routes` | indexes the group's copy of the registry's table |
| `logbook` | keeps the services' latest [log lines](../docs/debugging.md#logs), in each replica's memory ([why](service-logs.md)) |
| `record` | keeps the other parts' records in memory, and writes them back at a checkpoint |

## One entry

An entry takes one round trip, because replicas run it before it is committed ([why](one-round.md)).

1. `propose` in `replica/proposer.go` makes it from the queued inputs, the time and the leader's observations.
2. `Drive` in `consensus/consensus.go` sends Raft's appends, and writes the entry to the log (`storage/wal`).
3. While that is flushed, `feed` in `replica/tentative.go` has `replica/applier.go` run the entry. [Every replica](who-executes.md) does so, and a follower's acknowledgement carries its state hash (`consensus/hashes.go`).
4. `countHashes` in `replica/verification.go` finds that a majority has the same hash. Once it is also committed, the entry is *verified*, and the leader's output gate (`internal/replica/gate.go`) releases its results.

Until the commit a state is *tentative* (`internal/replica/tentative.go`): no checkpoint, task, status or answer comes of it. If a new leader replaces the entry, the replica
replays its log from its checkpoint. The replicas that voted for the new leader never have to, since its log has every entry that they have run. They are a majority, so the group serves while the others replay.
A replica of the registry that has lost its majority rolls back too, so that it can answer questions from its last committed state.

Under load the leader keeps a gap (`internal/replica/pacing/pacing.go`) between entries, so that each holds more calls. The gap grows with the time that a commit takes beyond the network's round trip, with how busy the group is, and with the number of groups to which it sends.
Election timers (`internal/replica/consensus/distance.go`) grow with the round trip.

## A busy group

These things change under load. Each may change how long a call takes, and none what is promised.

- **Shards** (`host/shard.go`, [why](crews.md)). The store is in eight parts. The first
  holds the registry's table and the modules, and a shard runs the services of each of the others. An entry's turns are taken in
  passes (`runRound`). In a pass a shard changes only its own services, and keeps its messages in an outbox; then
  the shards are merged, in a fixed order. So the result is the same whether they ran side by side or one after another,
  and every replica spreads a long pass over up to four cores, [or fewer if other processes use them](spreading.md). The leader sets each entry's budget (`internal/replica/budget.go`) of fuel by how fast its handlers run.
- **Batched followers** (`consensus/batching.go`, [why](prompt-followers.md)).
  The leader sends each entry at once only to its nearest and quickest followers, who with it make a majority and one more. The rest get small entries in
  batches, at most 20 ms later. To Raft that is a slow link. When commits fall behind, everyone is sent everything.
- **[Carriers and relays](#carriers-and-relays)** take over most of a leader's traffic in a large grid.
- **Charges** (`host/charges.go`, [why](charges.md)). Tenants (`internal/statemachine/host/scheduler/scheduler.go`), and then their services, share the group's time by fuel, and the
  host's own work has prices too. If a handler takes longer than its fuel would suggest, the leader logs the extra time. Long handlers run one at a time, with short entries between.
  To find them early, a group that has lately had one first runs each handler with a small fuel limit (`internal/statemachine/host/trials.go`).
- **Admission** (`host/memory.go`, `host/backlog.go`, [why](overload.md)).
  Memory is charged to the service that it is held for, and the largest holder is refused first. A service with a long wait tells its callers'
  groups, which finish old work before they begin new. Like the charges, this is decided by the log.
  A gateway calls a group *overloaded* when calls wait long for it and their number keeps growing, [unless it is only slow for a while](slow-spells.md) (`router/admitter.go`, [why](admission-by-delay.md)).
  It names such groups in each call that it sends. If the handler then calls a service with a backlog there, `host/admit.go` undoes it, and the call is [refused](../docs/overload.md).

An entry may be as large as a module, and take longer to arrive than an election timeout. While a follower lacks much of the log, its leader also sends it
heartbeats on a connection of their own (`internal/replica/consensus/messages.go`).

A write needs only the size and digest of the value that it replaces, so the cache keeps those (`internal/storage/store/summary.go`) when it evicts a value. It also learns which keys the disk lacks (`internal/storage/store/absent.go`).

A leader that keeps calls waiting (`internal/replica/delay.go`) much longer than a follower would, for CPU time, its disk or its network, gives way (`internal/replica/handover/handover.go`) to it.

Much of what a call then costs is waiting for memory. That is why a service's records are in flat tables
(`host/record`), a shard asks for the memory of several turns at once (`host/prefetch.go`), small writes are stored in batches (`internal/statemachine/host/executor/queue.go`), and a large cache is in huge pages
(`store/room.go`). The [journal](short-hot-path.md) has the figures.

## Carriers and relays

A leader with 47 other groups would send and receive 94 packets for each entry, while its followers' machines are half idle ([figures](packets-of-a-leader.md)).
So a leader that sends to 24 groups or more at once gives its followers two jobs.

```
 slices:    leader ──► its carrier ──► the other group's carrier ──► the other leader
 entries:   leader ──► three followers, the relays ──► the other three
```

- A *carrier* is one of three followers on other machines. The leader gives it one bundle, with the slices for a third of the groups. It passes those on, and gathers what comes back into one bundle for its leader.
  `transmit` in `replica/carrying.go` chooses each frame's way, `onParcels` is the carrier's side, and `carriers` has the rules.
- A *relay* passes Raft's appends on to one other follower, while the log grows quickly. Heartbeats and acknowledgements still go directly. `chooseRelays` in `consensus/relays.go` makes the pairs.

Neither job decides anything: to a stream or to Raft, the path is one more link that may lose or delay frames. Whenever it is late, the leader sends directly again. So nothing has to detect that a carrier or a relay has failed.

## Modules

A machine builds a module once (`internal/sandbox/compiled.go`), compacts its machine code (`internal/sandbox/native/compact.go`), and keeps that and its initialised memory in a file (`internal/sandbox/cache.go`). Replicas
map that code (`internal/sandbox/native/code.go`), and their instances share the memory until they write to it. The registry keeps each group's modules
within a budget (`internal/statemachine/registry/budget.go`), and the log decides (`internal/statemachine/host/modules/residence.go`) which are loaded, so no entry depends on what a machine has cached.
Replicas load modules in the background (`internal/replica/modules.go`), and the leader logs which of them a majority has, or has lost ([why](many-modules.md)).

## One move

A move gives a service from its *source* group to a *destination* group. The state is copied while the service runs, and the service stops only for the last writes.

All that belongs to a service is in one range of the store's keys, its *space*: data, timers, unanswered calls, ordering records, clients'
sessions and outcomes, and the history (`internal/statemachine/host/sessions/history.go`) of old ones. So one mechanism moves all of it, and one *digest* says
whether it arrived whole. That is a checksum of the keys and values in any order, which is updated at each write.

The bulk of the state never passes through the threads that run calls. They handle only the latest writes ([why](how-state-travels.md)).
A state machine can't copy anything, so it lists *tasks* for its replica (`host/tasks.go`), and
`replica/observations.go` tells the destination's log when enough replicas have done each.
A majority is enough, but the leader first waits for the others (`internal/replica/grace.go`): briefly if the group could serve without them, and otherwise for up to 10 s.

1. **Rounds.** Each replica of the destination pulls (`internal/replica/transfer/pull.go`) the service's keys and values from a follower of the source, a *page* at a time, and
   ingests them as Pebble's sorted files, or SSTables. Then it pulls what has changed since, which is just what the source's checkpoints have written meanwhile
   (`store/increment.go`). Pages are read past the block cache (`internal/storage/store/merge.go`), and each replica of the destination fills a cache (`internal/storage/store/warm.go`) for the service as they come. Any
   replica of the source can serve any page, so a copy resumes after a crash at either end. Several pages (`internal/replica/transfer/window.go`) are in flight at once, from two senders (`internal/replica/transfer/stripe.go`).
   Each SSTable is read back (`internal/storage/store/readback.go`) as it lands, so the copy's digest is known when the last round ends ([why](verify-first.md)).
2. **The mirror.** When little is left to copy, the source starts to record every write (`internal/statemachine/host/departure/mirror.go`) with its value. The destination's replicas pull a last round, which brings their
   copies up to that entry. That needs no checkpoint: the source's replicas set aside (`internal/replica/offers.go`) the service's unwritten records ([why](short-mirrors.md)). The recorded writes then follow as `Changes`, in the stream between the two groups, and so through the destination's log.
3. **Verification.** Each replica adds those writes to its copy's digest (`internal/replica/transfer/verifier.go`), or reads a small copy back whole, and compares the result with the source's digest.
   If so many copies differ that no majority is left, the destination has the move aborted at once.
4. **The freeze.** The source stops running the service, and sends its last batch of writes. Copies of the calls that the source then holds (`internal/statemachine/host/departure/held.go`) follow it, up to 128 KiB,
   so that they run in the entry that brings the commit ([why](held-calls.md)). Then the source's leader checks that the registry still answers (`internal/replica/seals.go`), and sends the digest
   of the frozen state: the *seal*. If the copy matches it, the destination tells the registry.
5. **The commit.** The registry changes the service's row. The entry in which the destination hears of that is the *takeover*.

The freeze lasts for that check and four commits: the seal's at the source and at the destination, the registry's, and the takeover. It carries one entry's worth of changes, whatever the size of
the state or the number of callers.
Until the seal has gone out the move can't be committed, so a source that can't reach the registry ends the freeze by itself. After the seal it waits for the registry's decision, however long that takes.

A service of 32 MiB or less is mirrored from the start, and needs one round. One of 48 KiB or less needs none: all of it travels as `Changes`.
A staged (`internal/statemachine/host/arrival/staged.go`) move stays in the first step, and takes a round each second (`internal/replica/transfer/staged.go`), until an order finishes it ([what that costs](staged-moves.md)).
[pacing.md](../docs/pacing.md) says which moves go first, and how fast.

### Its messages

They are in `control.proto`, and travel in the groups' streams. `Control` in `host/host.go` hands each to its step, and `movestate` names the states at each end.

```
 registry           source                        destination
   │── Begin ────────►│ keeps its checkpoints' files  │
   │◄─ Begun, a size ─│                               │
   │── Expect ────────┼──────────────────────────────►│ reserves disk
   │                  │ ◄── each replica pulls rounds │               the service keeps running
   │                  │◄─ Ready, near ────────────────│ little is left
   │                  │── Mirror ────────────────────►│ pulls a last round
   │                  │◄─ Ready, copied ──────────────│ enough replicas have a copy on disk
   │                  │── Changes, in every entry ───►│
   │                  │◄─ Ready, verified ────────────│ their copies match the source's digest
   │                  │── last Changes ──────────────►│               FREEZE
   │                  │── Held, copies of its calls ─►│
   │                  │── the seal ──────────────────►│               a majority of the source has that digest
   │◄─ Prepared ──────┼───────────────────────────────│
 COMMIT, version + 1  │                               │
   │── to every group: the new row ──────────────────►│ RUNS          the copies first; the source forwards the rest
   │◄─ Left ──────────│                               │
   │◄─ Settled ───────┼───────────────────────────────│
   │── Release ──────►│ frees its copy                │               35 s later, if a replica may still need it
```

To follow a move in the code, read these functions in order:

| the message or event | is handled by |
|---|---|
| an operator's order | `Order` in `admin/moves.go`, and then `order` in `registry/order.go` |
| both groups have room for another move | `admit` in `registry/moves/admit.go`, and then `start` in `registry/moves/steps.go` |
| Begin | `onBegin` in `host/departure.go` |
| Begun | `begun` in `registry/moves/steps.go` |
| Expect | `onExpect` in `host/arrival.go` |
| an observation that enough replicas have done a task | `advanceArrivals` in `host/arrival.go`, which sends each Ready, and at the end Settled |
| Ready | `onReady` in `host/departure.go` |
| the end of each entry at the source | `advanceDepartures` in `host/departure.go`, which starts the mirror, sends Changes, and freezes the service |
| Mirror, Changes | `onMirror` and `onChanges` in `host/arrival.go` |
| Held | `onHeld` in `host/held.go` |
| the source's leader hears from the registry after the freeze | `reviewSeals` in `replica/seals.go` logs that, and `sendSeals` in `host/departure.go` sends the seal, in one more Changes |
| the seal | `seal` in `host/arrival.go` |
| Prepared | `commit` in `registry/moves/steps.go` |
| the new row, which is the only news of the commit | `onRow` in `host/rows.go`, which calls `depart` at the source, and `takeOver` at the destination |
| Left, Settled | `left` and `settled` in `registry/moves/steps.go` |
| Release | `onRelease` in `host/departure.go` |

### If a copy is lost

A replica whose copy is late, damaged or wrong fetches it again (`internal/statemachine/host/arrival/copy.go`), and serves as usual meanwhile. It waits only at the takeover. These rules make sure that it can:

- The source keeps the service's final state until the takeover is *stable*: a majority of the destination has applied it, and has then read its copy once more (`internal/replica/scrubs.go`).
- From the seal until then, the destination's replicas that have that state keep it too (`internal/replica/keep.go`), for peers that can't reach the source.
- The destination keeps as much log as the majority that holds the copy (`internal/replica/holders.go`) needs to reach the takeover.
- Until its last reading a copy shares no SSTable (`internal/storage/store/copies.go`) with the rest of the store, so a damaged one can be erased alone (`internal/storage/store/repair.go`).

## A full disk

Each replica holds a reserve on its disk, and every writer has a rank that says how much it must leave for those above it
(`diskspace`, [why](full-disks.md)). A file that is refused is written later or given up,
and never fails the store. Replicas' disks differ, so the leader logs a *credit*: the bytes that a majority has room for. `replica/space.go`
measures it, `replica/credit.go` logs it, and `host/space.go` charges the services' writes to it, as
`registry/space.go` does for commands ([all writers](bugs/S4-writes-charged-to-no-disk.md)). A long stream is
written once (`internal/statemachine/stream/save.go`), and not in each checkpoint. A replica that
can't write a checkpoint erases its state (`internal/replica/erase.go`) once its leader has heard from a majority that has a newer one, and fetches a peer's when one fits.
The log then grows no faster (`internal/replica/squeeze.go`) than there is room for.

## A replica that comes back

It can't tell whether its disk is old, so every start is distrusted
(`consensus/trust.go` has the argument). It takes the log as a learner until the
others have committed an entry newer than its start, and it has applied that. Its vote counts as soon as its log has caught up, or at once if its process only closed the disk
for a repair, and finds the log as it left it. A busy leader rations (`internal/replica/consensus/backfill.go`) the old entries, and has other followers (`internal/replica/consensus/helpers.go`) send them. If the replica is behind the leader's log, or its
state is damaged or has diverged, it keeps following the log while `transfer` fetches a
peer's checkpoint in place of its own. A majority must have verified that checkpoint's state
(`replica/verification.go`). Followers tell the leader of any commit that it has missed
(`consensus/commit.go`), so their states reach the same index even while nothing new can be committed.
[guarantees.md](../docs/guarantees.md) says exactly what this tolerates.

No log is cut beyond the stable index (`internal/replica/consensus/stable.go`), and a replica gives up a healthy state only if that is older.
So a catch-up never takes away a state that the group may still need ([why](who-holds-the-copy.md)).

The state comes in the same pages as a move's (`transfer/catchup.go`). The replica asks the
leader for a state, and the leader puts that request in an entry. Every follower writes a checkpoint after exactly that entry,
and keeps it as an *image* (`transfer/images.go`). Those images hold the same keys and values, so when the sender
dies another goes on from the same key. If nothing can be committed, one peer's own checkpoint is used instead
([why](catch-up.md)).

When a whole group restarts, each replica replays the log from its last checkpoint, and the first to finish leads. It answers when a majority has finished. It loads its
modules and replays while the log is still being read (`replica/start.go`). The leader
estimates how long its entries would take to replay with an empty cache. The replicas take turns at checkpoints, so that one of them has at most half a second to replay, and a majority 2 s
(`replica/checkpoint.go`). A service that then keeps missing the cache is read back into it in
order (`replica/prefetch.go`). What waited meanwhile is sent on events, not timers: streams when a
leader is new or asks for what it missed (`internal/replica/streamsender.go`), and clients' calls when a leader is new or answers.

## A backup

A backup holds each group's state at a *cut*: one point in each log, as in Chandy and Lamport's snapshots. The registry gives the cut a number, and the command (`internal/backup/cut.go`) names two followers of each group. Then it has the leaders log the number. Every frame between groups carries it too, and a
leader logs it before anything that came with it, so nothing sent after the cut is received before it (`internal/statemachine/machine/cuts.go`). Clients carry no number, so leaders hold their answers (`internal/replica/backuphold.go`) until all groups have cut, and the command discards a cut at which one hasn't ([why](a-cut-for-clients.md)). The named followers checkpoint and pin (`internal/replica/backups.go`)
their state before that entry. The command reads (`internal/backup/upload.go`) the ranges that have changed, at a pace that spares callers (`internal/backup/pace.go`). It stores their changed keys and values (`internal/backup/chunk.go`), checks them against the services' digests, and writes the manifest last ([why](backups.md)).
A restore founds each replica (`internal/node/restore.go`) on its group's state, with a log that begins there. A lost group's services are revived (`internal/statemachine/host/revival.go`) on other groups, and loaded through their mailboxes.

## A rollout

A build applies only entries of its own format. So each group stops at an agreed entry, and the next build converts that entry's checkpoint ([why](upgrades-across-formats.md)).

1. The registry starts no more moves, and once those under way have ended it commits the signed order (`registry/rollout.go`).
2. Every node has an agent (`internal/upgrade/agent.go`), and the agents gossip the order and their progress. That one message (`internal/upgrade/upgrade.proto`) never changes, so builds of all formats understand it.
   Replicas write a checkpoint, so that the last will be small, and then the gateways switch.
3. Each leader logs a *halt entry*, the registry's last (`replica/switchover.go`). The state stops there. The log goes on, with only the empty entries that elections and returning replicas need.
4. Each replica checkpoints at the halt entry, once a majority has verified it. When a majority has that checkpoint, each process starts the next build in its own place. It keeps its log, term and vote,
   and tells the new build where its log ended. So the disk is not distrusted, as it is after a restart.
5. The next build converts the checkpoint in memory (`internal/statemachine/machine/build.go`), and replaces it on disk once a majority has verified the result. Calls between two groups wait in their streams until both have switched.

A replica that is late learns from the gossip where its group halted, and with what hash. If its log has that entry it finishes alone. Otherwise it switches anyway, and fetches a peer's state.
Between builds of equal formats no group halts: its replicas switch one after another.

The [journal](.) has the reasons, the figures and the wrong guesses behind each of these.
