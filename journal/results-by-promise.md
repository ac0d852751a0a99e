# The result for each promise

This is the list as it stood at the first release, d62a20c. [The guarantees](../docs/guarantees.md) have today's wording, under the same numbers.

Everything that the requirements and the documents promised at `f65167d`, and how each can be checked from outside. Measured speeds are left out.
**This list is fixed: a later document may promise more, never less.** Sources are named as they were then.
A *ledger* is a test service's own record of every message that it has handled, in which each entry is hashed with all before it. Its replies give their position and hash.

The results are of [the last runs](runs-of-the-outside-check.md#the-last-runs) of the check from outside, and of those since `5dc9ce1` before them, on real processes on one machine, with groups of 3, 5 and 7. They speak of those runs alone.
*Checked by* names the check's [scenarios, drills and faults](../internal/testing/blackbox/README.md#the-timed-scenarios), and then tests, with their packages. Those run on real processes, but for
the few in `sim` and `host`, of D50, D53 and W12 to W14. *Held* doesn't mean that no aimed test can break it: see the README's
[known issues](../docs/known-issues.md). Of the last runs, that of leaders, links and restarts had no *slack*: its limits of time were as promised. The check's others had a slack of 2. Their machine was overloaded.

## The requirements

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| B1 | Every accepted call gets exactly one outcome: a reply or an explicit reject. | requirements | Record each request and answer. Every call ends, all its resends get the same answer, and each call in a service's ledger has one outcome there. | every run | **broken** once: a resend was told `expired` (seed 93004, [L57](bugs/L57-a-resend-joins-a-call-with-another-stamp.md)), which is mended since. Otherwise held, also through outages of 135 s. Only a call that its service never meant to answer, or whose service was deleted, got "no reply" (W1). But see W5 and W6 |
| B2 | No call runs twice, even across a move. | requirements | The callee writes each call's identity into a ledger. None is there twice. | every run | held |
| B3 | Calls from one caller to one service run in the order sent, before, during and after a move. | requirements | Along the ledger, each session's and each calling service's numbers rise, while either end moves. | every run | held |
| B4 | At every registry version exactly one group may run a service: never two owners, never none. | requirements | Receipts form one chain of owners and epochs. Each reply's group and epoch, and `Where` at each version, agree with it. | every run | held |
| B5 | A service arrives whole. Its state continues exactly from the source's final committed state, and no call is applied to a stale copy. | requirements | Each reply is a receipt (position and hash) for the one final ledger. Bulk data reads back as last written. | every run | held |
| B6 | A service is reachable at the same address after a move. | requirements | Clients and services keep calling the one address, through any gateway. | every run | held |
| B7 | Saved means committed by a majority of the owning group, and it survives losing a minority of any group. | requirements | Kill, wipe or rewind a minority, also of the registry. Every confirmed call is in the final ledger. | `bad-minority`, `forget-writes`, `last-holder`, `old-disks`, `trust-disks`, `blackout` | held, also with `trust-disks` and a foreign disk |
| B8 | During a short freeze, calls may only be delayed or rejected with a retryable error. | requirements | No call gets a final reject or refusal on account of a move. | every run | held |
| B9 | A move that cannot finish aborts cleanly, and the source keeps ownership. | requirements | Stop the destination, or cancel. The move ends as aborted, owner and epoch are as before, and B1 to B5 hold. | every run; `stuck-moves` | held. But see W11 |
| B10 | When ownership flips, calls queued in all other groups toward the old one are not lost, repeated or reordered, though groups learn at different times. | requirements | Flood a moving service from every group, with some groups cut off from the registry. | `flood-mover`, `cut-link` | held with up to 12 groups. With 47 it held under light load, with no cut links |
| B11 | Most of a copy happens while the service runs, so a large service is not frozen for its copy. | requirements | Move a large service under writes. Calls keep being answered, and the receipt's freeze is short. | `move-written`, `stuck-moves` | held for services of up to 1 GiB, which was frozen for 14 ms. Not checked with 4 GB |
| B12 | 500 moves at once, with swaps, while replicas crash, neither overload the registry nor leave two owners or none. | requirements | Order them and kill replicas. Every move ends, and B1 to B5 hold. | `crowd` | held, with orders of 500 moves among 600 services |
| B13 | An operator can move any running service, also off a group that is hot. | requirements | Move services that are busy, overloaded, write heavily or hold many calls and timers. The move is done. | `move-written`, `autopilot`, `full-disk` | held for a heavy writer, off full disks, and off a hot group |
| B14 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | requirements | B1 to B5 under those faults. No read is older than a call that ended before it was sent. No reject or false answer is due to a fault. | every run | held, but for L57 (B1). See also W5 and W13. Aimed tests also **broke** it: an outage had accepted calls rejected for their replies' room ([L250](bugs/L250-calls-rejected-for-their-replies-room.md)), and ended a deferred reply (W3). Both are mended since, but for W3's known issues. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) they **broke** it three times more, with nothing lost: a Go call that had waited out an outage was told `bad_stamp` or `expired` ([L434](bugs/L434-a-stamp-grew-old-in-an-outage.md)), a gateway never found a registry that had been replaced ([S430](bugs/S430-a-gateway-never-found-a-replaced-registry.md)), and one that hung stopped exports ([S431](bugs/S431-a-hanging-gateway-stopped-exports.md)). All are mended since |
| B15 | A node that comes back with an old or empty disk catches up before it votes or answers. | requirements | Let a bare majority confirm calls, spoil some of those disks, and hide the rest. Nothing confirmed is lost. | `old-disks`, `forget-votes`, `laggards-first`, `last-holder-last`, `wipe-in-turn` | held |
| B16 | Data that was confirmed as saved, or that can't be replaced, is never lost. | requirements | As B7, and with damaged and full disks, during moves and catch-ups. | `damage`, `holders-*`, `flip-*`, `full-*` | held |

## Calls and errors

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D1 | A resend with the same identity never runs again, and gets the saved outcome, whatever its own method and body, at any gateway. | http.md, Identities | Resend with another body, through other gateways, after moves and faults. | every run; `edges` | **broken** once, as B1. Otherwise held |
| D2 | An outcome is kept for 5 minutes or until acknowledged, and moves with its service. Later a resend gets `expired` and doesn't run. | http.md; guarantees.md 1 | Resend just before and after 5 minutes, and after `Meridian-Received`. | `old-calls` | **broken** once, as B1. Otherwise held, and more is kept now: resends after 4:45, 5:30 and 11:00 all got their outcomes |
| D3 | A session's calls run in the order of their numbers, however they overtake each other. An early call waits 5 s, and then gets `gap` or `unknown_session`. | http.md, Identities | Send numbers out of order, and hold one back. | every run; `edges` | held. The 5 s were **broken** once, for a service that kept moving: 18 s in seed 94006 ([P86](bugs/P86-each-move-renews-an-early-calls-wait.md)), which is mended since |
| D4 | A session is forgotten after 10 idle minutes, and no sooner. Its old calls still never run again. | http.md, Identities | Go on with a session after 9 minutes. Resend its first call after 11. | `old-calls` | held |
| D5 | A call with no identity runs at most once. | http.md | Send such calls under faults. None is in the ledger twice. | every run | held |
| D6 | A `reject` had no effect and never will, uses up its number, and a resend gets the same reject. | http.md, Errors | No rejected call is in the ledger. | every run | held |
| D7 | A `refusal` was not accepted and never will be, and its number is free. | http.md, Errors | Each request carries its attempt's number. No refused attempt is in the ledger. | every run | held |
| D8 | `no_reply` is said only of a call that ran. An `expired` call doesn't run afterwards. | http.md, Errors | Compare with the ledger. | every run | held |
| D9 | Each error has the kind, status and `retryable` of the tables, over HTTP and in the API's metadata. | http.md, Errors and The API | Provoke each code, and compare. | every run; `edges`, `tokens`; `client`: `TestOnRealProcesses` | held for the errors that came up |
| D10 | A call stamped over 1 minute ahead or 5 minutes behind doesn't run. | http.md, Identities | Send such stamps. | `edges` | held, to within 30 s of each limit |
| D11 | A body or a reply of up to 1 MiB passes whole. A larger body is `too_large`. | http.md; abi.md | Echo 1 MiB, and send one byte more. | `edges`, `large-replies` | held |
| D12 | The gateway rides out elections, moves and brief backlogs within the timeout. Any gateway serves any request. | http.md | Callers with a long timeout see only a wait. | every run; `rolling-restart` | held |
| D13 | The Go client runs a call at most once, keeps a session's order, and calls `done` exactly once within its timeout. Each error is truly one of its three kinds. | package client | Use it under faults and overload, and compare with the ledger. | every run; `client`: `TestOnRealProcesses`, `TestAFloodIsRefusedAndLeavesNothingRunning` | held under faults, one call at a time |
| D14 | On a pipeline each call gets one outcome, and the gateway sends a frame twice a second. It closes on a damaged frame. | http.md, The pipeline | Speak the protocol by hand. | `edges`; the Go client in every run | held |

## Services

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D15 | A handler is atomic: after an error, a trap or the end of its fuel, none of its writes, calls, replies or timers happen, and its caller gets a reject with the text. | writing-a-service.md; abi.md | Handlers that do all four and then fail leave nothing in any ledger. | every run; `long-handlers` | held for errors, traps and the end of fuel |
| D16 | Nothing survives in a module's memory from one message to the next, and all replicas get the same result. | writing-a-service.md; abi.md | Count in a variable. Compare replies across leaders. No replica is rebuilt for divergence. | every run; `edges` | held |
| D17 | A call between services that returns an error sent nothing. Any other runs at most once, in order, and its handler gets exactly one outcome, with its context. | writing-a-service.md; package sdk | Match the caller's ledger with the callee's. | every run | held |
| D18 | An outcome's status is true: `Replied` ran and has its reply, `Rejected` had no effect, `NoReply` ran, and `Lost` comes only after `retire --dead`. | writing-a-service.md | The same. | every run; `retire-dead` | held |
| D19 | An outcome is delivered once, even if its handler fails. The service's other outcomes and calls go on. | writing-a-service.md; package sdk | Outcome handlers that trap. None is run again, and nothing is held for ever. | every run | held. An outcome whose handler traps is now kept, and runs once when it no longer does |
| D20 | A deferred reply survives restarts and moves. After 2 minutes, or a deletion, the caller gets "no reply" and the ticket gives `ErrNoTicket`. | guarantees.md, Bounds; writing-a-service.md | Reply from timers and outcomes under faults. Never reply, and time it. | every run; `long-pause`, `long-freeze` | held. "No reply" never came before the 2 minutes |
| D21 | A timer runs once, never early, and survives restarts and moves. One that is replaced or cancelled doesn't run. | writing-a-service.md; package sdk | The ledger has each setting and each firing. Include handlers that trap: the other timers go on. | every run | held, also for handlers that trapped at first |
| D22 | A service's time never goes back. | package sdk; guarantees.md | The ledger's times, across leaders, moves and wrong clocks. | every run; `step-clocks`, `clocks-*` | held |
| D23 | By the callee's clock no call begins after its deadline, and none is rejected before it. The calls around it keep their order. | guarantees.md; writing-a-service.md | Compare the ledger's times with the deadlines, for clients and services. | every run | held to 1 s. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) an aimed test **broke** it: after a leader's pause, calls ran past their deadlines ([L433](bugs/L433-a-pause-turned-the-time-back.md)), which is mended since |
| D24 | A service that breaks a limit of the ABI (fuel, memory, depth, sizes, effects) only fails its own handler. A bad module is refused when deployed. | abi.md; security.md | Break each limit. No process ends, and neighbours go on. | `edges`, `long-handlers`; `e2e/hostile`: `TestRecursionWithHugeNativeFramesDoesNotStopItsGroup` | held for fuel, memory, depth, the size of a reply and a bad module |
| D25 | A caller can't forge an outcome or fire a timer, and `Caller` is true. | package sdk | Call an outcome's or a timer's name. | `edges`; each ledger names its callers | held |
| D26 | An upgrade keeps the state, and the calls and timers under way. | operating.md; promises.md | Upgrade under load, and during moves. | every run | held |
| D27 | A deleted service rejects its queued and later calls. A call that it had answered is not rejected when resent. Its address is never used again. | `delete --help`; promises.md | Delete under load, in a race with a move. Deploy it again. | every run; `edges`, `exit-codes` | held |

## Moves

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D28 | A freeze delays calls and rejects none. | guarantees.md 5 | The only rejects are those that a service asked for. | every run | held |
| D29 | Every move ends unless it is paused. It is aborted after 30 s without progress, or 3 s if frozen. | guarantees.md, Bounds; runbook.md | Stop the destination, and time the abort. | every run; `stuck-moves`; `e2e/hostile`: `TestFrozenWhileTheRegistryIsPaused` | held. The 30 s were timed, and the 3 s were not |
| D30 | Cancelling is always safe, needs neither group, and says if it came too late. No commit or abort is taken back. | runbook.md; moves.proto | Cancel in each phase, and compare the answer with the move's end. | every run | held |
| D31 | A paused move keeps its place and its copy, and doesn't freeze its service. | `pause --help`; moves.proto | Pause, wait over 30 s, call, and resume. | `stuck-moves`; `e2e`: `TestAMoveWhosePauseWasGrantedIsNotCommitted` | held for a pause of over 30 s |
| D32 | An order or a deploy with a known key changes nothing, and gets the first answer. | operating.md; the API | Send each twice, across faults of the registry. | every run; `edges` | held |
| D33 | A swap's two moves are both accepted or both refused. Of two moves of one service that race, one is refused. | `swap --help`; guarantees.md 3 | Swap with a service that is moving. | every run; `edges`, `crowd` | held |
| D34 | `Where` is never stale, and can read an older version. | grid.proto | It never gives an epoch below one that a reply has shown before. | every run | held |
| D35 | A receipt names the version, epoch, digest and size with which the service changed hands. | operating.md | Compare with `Where` on both sides of that version, and with an export. | every run; `edges` | held for versions and epochs, and the size covers that of an export. The digests can't be compared: a receipt's covers the service's records too |
| D36 | Old and partial copies are freed within 60 s of a move's end. | guarantees.md, Bounds | `Status` comes to show none. | every run | held |
| D37 | A missing or wrong copy at the destination, one lost disk or cut links during a move cost no state. | guarantees.md, Bounds | Keep the copy from some replicas, and wipe a holder around the commit. | `holders-*` | held |
| D38 | Damage to an arriving copy costs only that copy, on any number of replicas, also with a minority down. | guarantees.md, Bounds | Flip a bit in every replica's copy, early, late and just before the takeover. | `flip-*` | held, also for a flip between the commit and the takeover. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) an aimed test **broke** it: damage to a copy that had been erased cost a replica its state ([L440](bugs/L440-damage-to-an-erased-copy-cost-the-state.md)), which is mended since |
| D39 | A service that writes faster than its copy is slowed, and still moves. | guarantees.md 5 | Rewrite it without rest while it moves. | `move-written` | held for a writer with 64 calls at a time. It was **broken** if the destination kept stalling ([S271](bugs/S271-each-stall-renewed-a-writers-credit.md)), which is mended since, and left to its test. A fast writer whose destination is paused most of the time is still aborted (W15) |

## Recovery and progress

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D40 | What is saved survives a power cut of all, with up to one old disk, or a minority of disks known to be bad. | guarantees.md 4, and What recovery tolerates | Kill every process at once, and spoil disks. Losing unflushed writes takes real power loss. | `power-cut`, `blackout`, `old-disks`, `old-minority` | held with a whole minority of old disks, for processes that were killed. Real power loss was not checked |
| D41 | A replica with an old, empty or damaged disk heals with no operator, and its catch-up resumes after a crash at either end. | guarantees.md 6 | Only start processes. Each becomes ready, and none ends by itself. | `bad-minority`, `damage`, `wipe-in-turn` | held |
| D42 | Outside the table of recovery a group waits and says why. It loses nothing, and `trust-disks` lets it go on. Groups of 3 and 5 obey the same rules. | guarantees.md; runbook.md | Make each row of the table. | `old-disks`, `trust-disks`, `laggards-first` | held, and status named `trust-disks` |
| D43 | When faults end, every accepted call has its outcome within 10 s. | promises.md | Time the calls that are open at the last healing. | every scenario, and the last fault | **broken** twice, on cores that were too few: over 10 s after `restart-loaded` (seed 93001), and 11.1 s after `large-replies` (93006). With [more cores](runs-of-the-outside-check.md#the-runs-of-5dc9ce1) those took 2.1 and 3.9 s. In the second 93004 some never ended (D52). Otherwise held. **Broken** twice more by `draw outage`, on cores that were too few: 15.5 and 24.4 s. At `9f1dafe` it held in every scenario of the check, and was **broken** by `two-down` on 9 cores and `draw outage` on 7: 13.8 and 17.7 s ([P100](bugs/P100-a-backlog-on-few-cores-outlasts-ten-seconds.md)). On 28 cores, at their full rates, they took 8.4 and 6.2 s. At `52ab8fa` five runs on busy cores **broke** it, with up to 50.7 s. At `95a9e25` it held: 9.05 s at most. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) two runs on busy cores **broke** it, with up to 63 s, and so did an aimed test: a Go client was shut out for 5 minutes after a long cut ([S432](bugs/S432-a-forgotten-flow-blocked-its-session.md), mended since). It was **broken** in three of the last runs, on an overloaded machine: 14.4, 19.6 and up to 42.4 s |
| D44 | A lost leader costs its callers under 1 s. A planned stop hands over first. | guarantees.md, Bounds | Time a probe. | `kill-leader`, `pause-leader`, `cut-leader`, `stop-leader` | held in the last runs: 0.39 s at most. **Broken** at [`52ab8fa`](runs-of-the-outside-check.md#the-runs-of-52ab8fa), on busy cores: 1.35 and 1.69 s |
| D45 | A group whose replicas have all restarted serves within 3 s. | guarantees.md, Bounds | Time a probe. | `restart-*` | **broken** in the last runs, on an overloaded machine: 3.2 s. It held at `95a9e25`: 1.3 s at most. It was **broken** at `40f2a42` too (3.3 s), and at [`52ab8fa`](runs-of-the-outside-check.md#the-runs-of-52ab8fa), on busy cores: 3.2 to 5.5 s |
| D46 | A cut between a leader and another group, or a gateway, costs under 3 s. | guarantees.md, Bounds | Cut one link, and time a probe. | `cut-leader-group`, `cut-gateway-*`, `cut-one-way` | **broken** in the last runs, for cuts from a gateway, while the machine's disk was saturated: 4.6 to 15.3 s. Before them it held: 2.2 s at most |
| D47 | Calls and moves finish while a minority stays down. | guarantees.md; deploy.md | Leave a minority of each group dead. | `minority-stays-down` | held |
| D48 | Calls flow while the registry or another group is down, except to a service that was frozen just then. | runbook.md; security.md | Kill it, and call the others. | `bystanders` | held for the registry, and for one group. **No longer so** when the registry and half of the groups are down together: gateways then stop calls, which is a cost of the fix of L34. Nor for a caller whose call brings a large reply to a service whose group is down with 64 MiB waiting: a known issue ([S295](bugs/S295-a-caller-waits-for-a-third-services-room.md)), and a cost of the fix of L250 |
| D49 | A group that is down costs each other group at most 32 MiB. Only calls to it are refused for that, in the caller's handler. | guarantees.md, Bounds | Flood a dead group. Read the backlog, and call other groups. | `bystanders` | **broken** to the letter: 32.1 to 32.4 MiB, which is within what guarantees.md adds for the first second, and did then. Calls to other groups flowed |
| D50 | A replica that diverges is found and rebuilt, and a disputed state is not copied. | guarantees.md, Bounds | It can't be caused from outside. Search the nodes' logs for `diverged` after every run. | every run reads the logs. Only `sim` can cause it: `TestADivergedReplicaIsRebuiltAndSaysSo`, `TestADisputedStateIsNotCopied` | not checked: no replica diverged |
| D51 | No promise depends on a clock. Wrong clocks cost only what the table says. | guarantees.md, Wrong clocks | Step the clocks of replicas and gateways, and check B1 to B5. | `step-clocks`, `clock-behind`, `clocks-*` | held |
| D52 | A full group stays up, answers reads, and can delete and give away services, also after a restart and with no free byte. | guarantees.md, Bounds; runbook.md | Fill the disks, together with moves, cuts and restarts. | `full-disk`, `full-restarts`, `full-arrival`, `full-faults` | held, also with cuts, pauses and restarts. It was **broken** once before S58 was mended (the second [93004](runs-of-the-outside-check.md#the-runs-of-5dc9ce1)): a leader had too many tables to open, so after a restart of all its group waited for an operator. Nothing was lost. Aimed tests **broke** it twice more, with nothing lost: small calls used up the reserve ([S280](bugs/S280-small-calls-rewrote-large-copies.md), mended since), and a delete freed nothing ([S281](bugs/S281-a-stripped-service-freed-nothing.md), mended in part, and a known issue) |
| D53 | On full disks a call is rejected with that reason. Timers and outcomes are put off, in order, and none is lost. | guarantees.md, Bounds; writing-a-service.md | Fill the disks under timers and calls between services. Free them, and match the ledgers. | `full-disk`, `shrink-disk`, `full-faults` | held, and no timer passed an earlier one. The order of outcomes was not checked |
| D54 | A full minority refuses nothing, and catches up within 30 s once the state fits. A group refuses for at most 2 s after it has space again. | guarantees.md, Bounds | Fill some disks, free them, and time it. | `full-minority`, `full-retried`; `e2e/fulldisk`: `TestAFullMinorityWaitsAndItsGroupDoesNot` | held for the catch-up, and no call was rejected while most disks had room. The 2 s are counted from when three eighths of a disk are free |

## Overload

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D55 | A busy service gets only its share of time and memory. Its callers are refused first, and its neighbours are not. | guarantees.md, Bounds; overload.md | Flood one service, and probe its neighbours. | `e2e/hostile`: `TestBreeders`, `TestTimersThatNeverRest`, `TestAServiceThatIsTooSlow` | partly checked: a flooded service's neighbour was refused nothing. The shares are left to the tests |
| D56 | An accepted call is rejected for overload only when 192 MiB wait in its group. It keeps its place, and has no effect. | overload.md | Flood with large calls, also after an outage. | `restart-loaded`, `bystanders`; `e2e`: `TestCallsThatManyGroupsHeldThroughAnOutageAreNotRejected` | partly checked: no accepted call was rejected for overload. 192 MiB never waited |
| D57 | A reply is dropped for overload only if it is over 128 bytes, and both its mailbox and its group are overfull. | guarantees.md, Bounds; overload.md | Send large replies to a slow caller. | `large-replies`; `e2e/fulldisk`: `TestRepliesFromAnotherGroupDoNotStopAGroupWithFullDisks` | held: no reply of up to 1 MiB was dropped |
| D58 | A gateway refuses at once what would wait too long, with `Retry-After`. A backlog drains, also after a pause. | http.md, Overload; overload.md | Offer more than a group can do, pause it, and stop. | `restart-loaded`; `client`: `TestAFloodIsRefusedAndLeavesNothingRunning`; `e2e/hostile`: `TestAServiceThatIsTooSlow` | **broken** twice in the last runs, on starved cores: a flood's first seconds were over a minute's work, and 56,639 and 16,980 calls timed out. With cores of its own none did. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) it was **broken** by each move of a flooded service ([P164](bugs/P164-a-move-lifted-the-ceiling.md)), which is mended since. Backlogs drained, and refusals had `Retry-After` |
| D59 | Every queue is bounded, so no service or client can take a node's memory or end it. | overload.md; security.md; CONTRIBUTING.md | Watch each process's memory under floods. | `e2e/hostile`: `TestBreeders`, `TestEverNewSessions`, `TestServicesWithinTheirReservesDoNotFillAReplica`; `e2e/misuse`: `TestAStrangerCannotTakeAGatewaysMemory` | left to the tests |

## Operator commands

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D60 | `status` doesn't call a group healthy that is down, stalled, slow, short of replicas or wrong in its time. It says what is stuck, also with the registry down. `--check`, the metrics and the alerts agree. | operating.md, See; runbook.md | Compare it with the faults and the callers' waits. | every run; `bystanders`; `deploy`: `TestTheAlertsPageForRealFailuresAndNothingElse` | **broken** by `status --json`, which panicked while calls were refused (P85, mended since). In the second 93004 status did not say that two full replicas waited for space, [probably rightly](runs-of-the-outside-check.md#the-runs-up-to-50b41f7). Otherwise held for the API's status, `--check` and the metrics. The alerts are left to their test. At `95a9e25` a sound group was called `degraded` for a roll call while another was down, which this doesn't forbid ([P140](bugs/P140-degraded-for-a-roll-call.md)). At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) aimed tests **broke** it: without the registry, `status` listed the wrong groups ([P162](bugs/P162-status-listed-the-first-groups.md)), and said that no moves were running ([P163](bugs/P163-status-guessed-without-the-registry.md)). All three are mended since, and it held in the last runs |
| D61 | A command exits with 0 only if all that was asked happened, and its own resends do nothing twice. | operating.md, In scripts | Refused and aborted moves exit with an error. Run commands during faults. | `exit-codes`, `plans`, `edges`; `e2e`: `TestACommandThatWasResentIsNotDoneAgainWhenItsFirstGatewayWakes` | held. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) aimed tests **broke** it: `replace` set a retired replica's disk aside before it failed ([P160](bugs/P160-a-retired-replica-was-replaced.md)), and `pause --order` exited with 0 though it paused nothing ([P161](bugs/P161-pausing-an-order-that-had-ended.md)). Both are mended since |
| D62 | In the API, any error but UNAVAILABLE and DEADLINE_EXCEEDED means that nothing was changed. | grid.proto | After each other error, look for the change. | every run; `edges`; `e2e`: `TestAResetConnectionIsNotTakenToMeanThatNothingWasChanged` | held for the refusals that came up |
| D63 | `deploy` creates all of its services or none, and returns when they can be called. | grid.proto; `deploy --help` | Call at once, through every gateway and from every group. Include a taken address. | every run; `edges`, `exit-codes` | held. At [`40f2a42`](runs-of-the-outside-check.md#the-runs-of-40f2a42) an aimed test **broke** it: the Go client said `unknown_address` of a call that was made after `deploy` ([L430](bugs/L430-a-late-unknown-address.md)), which is mended since |
| D64 | A dry run moves nothing. An outdated plan moves nothing, an interrupted one can be applied again, and `--back` undoes an order. | operating.md, Plan | Run them. | `plans` | held |
| D65 | `rebalance` and the autopilot leave pinned services alone. The autopilot keeps its budget and doesn't oscillate. | operating.md, Relieve | Heat a group, and read the audit trail. | `autopilot` | held. In one run of three `rebalance` proposed nothing, on cores that were too few (seed 93003) |
| D66 | `drain` says "safe to retire" only when no call is in the group's custody. `retire` is refused before that. Retired replicas stop and don't start again. | operating.md, Relieve | Drain and retire under load. B1 to B5 hold. | `drain` | held. While other services move, `retire` may have to be run again |
| D67 | `retire --dead` is refused for a live group. Afterwards each call that the group held ends: rejected if it never ran, and otherwise `Lost`. None runs twice. | runbook.md, A group that is gone | Kill a group just after its services have left, under load. | `retire-dead`, `drain` | held: some calls were rejected, and none was `Lost`. It was refused for a live group |
| D68 | `replace` gives a replica a new machine under load, and the old one is refused for good. | runbook.md; deploy.md | Replace it, and start the old folder. | `replace`, `old-machine` | held |
| D69 | `add-group` needs no restart. A rolling restart or upgrade fails no call. | deploy.md; `restart --help` | Do both under load. | `drain`, `retire-dead`, `rolling-restart`; `e2e`: `TestABuildWithAnotherFormatOfEntriesDoesNotStopItsGroup` | held. Two different builds were not checked |
| D70 | Tuning never changes an answer. | deploy.md | Run all checks with small caches and logs. | even seeds | held on the even seeds |
| D71 | `slow` and a move's longest wait divide a wait into shares that add up to it. | stalls.md | Add them. | `edges` | held for `slow` |

## Export and import

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D72 | An export is the code, keys and values as of one moment, read while the service runs. FILE is replaced only by a complete export. | operating.md, Keep; `export --help` | Export under writes, moves and faults. The import's ledger is a prefix of the original's, and its data matches that prefix. | every run; `deposed-export`, `import` | held |
| D73 | An imported service takes no calls until its digest is checked. A damaged file is refused, and an interrupted import can be run again. | operating.md, Keep; `import --help` | Call during an import. Damage the file. Interrupt it. | `import` | held |

## Security

| | the promise | source | the check | checked by | result |
|---|---|---|---|---|---|
| D74 | Every request needs a valid token with its role. Methods that begin with `$` need `deploy`. | security.md; http.md | Try each endpoint with no token, a forged one, an expired one and each role. | `tokens`; `e2e/misuse`: `TestADeployTokenCannotTouchAnotherSubjectsService` | held |
| D75 | A revoked or expired token ends at every gateway within seconds, with its pipelines, and stays out through a restart while the registry is down. | security.md, Tokens | Revoke it, kill the registry, and restart a gateway. | `tokens` | held |
| D76 | One subject can't use, read or block another's session. A new token of the same subject keeps it. | security.md; http.md | Use one session name with two subjects. | `tokens` | held |
| D77 | A token's limits hold for it alone, and no client takes all of a gateway's memory. | security.md, Limits | Exceed one token's rate and bytes, and call with another. | `tokens`; `e2e/misuse`: `TestRepliesThatAreNotReadOverHTTPAreCharged`, `TestRequestsThatAreAbandonedStayCharged` | held for the rate. Bytes and memory are left to the tests |
| D78 | Nodes speak only mutual TLS, and none can speak as another. Off loopback, gateways and the Go client insist on TLS. Secrets are readable only by their owner. | security.md | Connect without a certificate, and with another node's. Read the files' modes. | `edges`; `e2e/misuse`: `TestOneReplicasKeyCannotStopTheNodesOfOtherGroups`; `deploy`: `TestAProvisionedGrid` | held for a stranger, and for the files' modes. The rest is left to the tests |
| D79 | A service can't read another's state or the machine's, nor attack a browser. | security.md; abi.md | Try WASI's files, sockets and environment. Read a reply's headers. | `edges` | held for files, the environment and a reply's headers |
| D80 | Every change through the API is in the audit trail, with its subject and token. | security.md; operating.md | Make each kind of change, and list it. | `exit-codes`, `autopilot`; `e2e`: `TestAnOperatorsDay` | held for deploys, pins, upgrades, deletions and the autopilot's orders |

## Where the documents weakened the requirements

The requirements' wording stands. Each of these is a broken promise whenever it happens, though a document lists it as a limit.

| | the requirements | the documents, then | checked by | result |
|---|---|---|---|---|
| W1 | B1: a reply or an explicit reject | There is a third outcome, "ran, gave no reply" (`no_reply`, `NoReply`), when a deferred reply is not given in 2 minutes or the service is deleted first (guarantees.md, Bounds) | every run | **still so**: seen for calls that a service never meant to answer |
| W2 | B1, B14 | A reply that the callee did give is thrown away, and becomes `NoReply`, when the caller's mailbox and group are overfull (overload.md) | `large-replies` | held: no reply of up to 1 MiB was dropped |
| W3 | B1, B14: a fault costs only time | The 2 minutes of a deferred reply run on while the group that it waits for is down or cut off, so an outage turns a reply into "no reply" (follows from guarantees.md, Bounds) | `long-pause`, `long-freeze` | **broken** at `52ab8fa`, for a reply that was to come by a call back ([L251](bugs/L251-a-call-back-through-an-outage.md)), which is mended since. At `95a9e25` it held through outages of 135 s, also for that case. It held in the last runs too. It is **still so** for many short pauses (L18), which is a known issue. It was so too while a call that leads to the call back was set aside elsewhere ([L301](bugs/L301-a-call-back-that-is-set-aside.md)), which is mended since |
| W4 | B1 | "An outcome whose handler traps is lost" (guarantees.md, last line). A timer whose handler traps is dropped too. Nobody is told | every run | held: each such timer and outcome ran in the end |
| W5 | B1, B14 | An outcome is kept for 5 minutes. A client that is cut off for longer gets `expired`, which is neither a reply nor a reject (guarantees.md 1) | `old-calls` | mended until the room is needed (16 MiB a service, less on full disks): all 75 resends after up to 11:00 got their outcomes. Beyond that it is **still so** |
| W6 | B1 | A fourth outcome, `Lost`, after `retire --dead`. A resend to a deleted service of that group is told "deleted" even if it ran (runbook.md). This is beyond the loss of a minority | `retire-dead` | narrowed: the callee keeps a copy of each outcome, now also on full disks and after it is deleted ([P14](bugs/P14-where-the-documents-promised-less.md)), which is left to the tests. It is **still so** if the callee was itself on that group, for which no fix is possible. No outcome was `Lost` here |
| W7 | B14 | Accepted calls between services are shed after an outage, if more than five groups had filled their backlogs (overload.md). The full grid has 47 | `e2e`: `TestCallsThatManyGroupsHeldThroughAnOutageAreNotRejected` | mended (S16): such calls wait on the disk, unless that is full. Left to the test. No call was shed here |
| W8 | B7, B16 | Damage to an arriving copy that is first found after the takeover is damage to the whole state, "which only a minority may suffer" (guarantees.md, Bounds), though the source still has a sound copy | `flip-last` | held |
| W9 | B15: catches up before it votes | After most of a group has restarted, replicas vote before they have caught up. With 5 or 6 in touch, two old disks can lose a confirmed call (guarantees.md, rows 2 and 3) | `old-disks` | held |
| W10 | B7, B14: survives losing a minority | A group with a live majority can wait for an operator: 3 that stayed up and 2 that restarted, or in a group of 3 one dead replica and one restart (guarantees.md, row 4). Nothing is lost | `old-disks`, `trust-disks` | **still so**, and more often: after most of a group has restarted, it waits for all its replicas or an operator |
| W11 | B9: a move that can't finish aborts | A service that is frozen when the registry goes down stays frozen until it is back (guarantees.md 5) | `long-freeze`; `e2e/hostile`: `TestFrozenWhileTheRegistryIsPaused` | narrowed: a service that is frozen after the registry has gone down thaws by itself. It is **still so** if the registry goes down while it decides, which is a known issue (P11). The check lets calls wait for the registry |
| W12 | B5 | A diverged leader's answers, and its writes to a moving service, are kept. The only state in touch is copied unchecked. Two replicas that go wrong alike are believed (guarantees.md, Bounds) | only `sim` can cause it: `TestADivergedLeaderGivesNoWrongAnswer` | mended (L32): a group answers only from a state that a majority has had. Left to the test. No replica diverged here |
| W13 | B6, B14 | After clocks were ahead for over 12 hours, a service can answer `expired` to fresh calls, and the remedy is a new address (guarantees.md, Wrong clocks) | it takes 12 hours, so only in `sim`: `TestFreshCallsAreServedOnceClocksAreRightAgain` | mended, unless a service has no room for the marks of its sessions, which is a known issue (L31). Here clocks were ahead for 35 s at most, and no fresh call got `expired` for that |
| W14 | B1 | A service that is deleted on very full disks forgets its large replies, so a resend is `expired` (guarantees.md, Bounds) | only in `host`: `TestAResendGetsALargeReplyAfterADeleteOnFullDisks` | not checked |
| W15 | B13: any running service can move | A move is aborted if the service's records would overfill the destination, or its backlog of writes outgrows the limits (overload.md; guarantees.md, Bounds) | `full-arrival` | **still so**: a move to a group with little room was aborted for its backlog of writes |
