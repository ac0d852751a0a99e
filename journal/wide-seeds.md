# Wide seeds

## The problem

1,500 seeds passed with dozens of bugs in place. An ordinary seed's faults last seconds and are then all undone, but for whole machines that are lost. It retires no group,
its handlers don't fail, and its network may deliver a frame twice, so that no gateway ever says that an attempt will not run.

## What a wide seed adds

`meridian sim --wide` runs a second kind of seed, so that the ordinary ones keep their faults and workload. It draws the same setup, and begins with one or two *trials*
([`trials.go`](../internal/testing/sim/trials.go)). A trial starts on a grid whose replicas are all ready, so it knows what is promised, and demands that while the trouble lasts. Then come the ordinary faults, for half as long.

| trial | what must hold meanwhile, beside all that always must |
|---|---|
| a group is out for longer than a reply may be put off | |
| a minority of each group keeps only some of its links, or is dead, restarted, wiped or full | every call, command and stream ends, and a new move is done |
| a group's disks stay full | every move ends, and the group answers reads, gives services away and deletes them |
| replicas that can write no checkpoint restart, and replay slowly | |
| a move is paused for up to a minute, while its service outgrows the destination | the move ends, and the destination answers reads |
| a bare majority commits, and then its disks are old or late, while an operator vouches | after a power cut with machines dead, `trust-disks` is enough |
| a group is drained and retired, or destroyed and retired as dead | the runbook's steps end |
| a group is retired as dead that is only cut off, paused or switched off, and comes back. A gateway reaches little else, and restarts, also with an old disk | no attempt that is made after the second step is answered by that group, and no service hears a reply that it gave after the last |
| replicas diverge, mostly scribes, while some followers get their entries late | each is rebuilt, and misleads nobody |
| a minority can't fetch a move's copy, another is lost at the commit, and the one holder is long out of touch | once that is back, the group answers without the lost or the source |
| all clocks are ahead while services run calls and forget them, and then the true time comes to those stamps | those calls, sent again among fresh ones with [eras](eras.md), don't run |
| a move commits while its holders are behind a short log, and then its source and the leader go down | the others answer reads |
| a group is destroyed after a backup, and its services are revived amid moves, upgrades and migrations | each has what it had confirmed before the backup, with code that fits, finishes what it waited for, and runs no call again |

Their gateways have the [lease](bugs/L34-a-retired-group-answers.md). The gateway's side of `retire --dead` can't run in the simulation, so [`presumed_dead.go`](../internal/testing/sim/presumed_dead.go) takes the same steps.

In half of them some handlers trap, after up to three writes. In a quarter some last up to 0.9 s.

## Excuses that have gone

| it was | it is |
|---|---|
| a refusal was never checked | In a wide seed each attempt of a call has its own serial number. No handler may begin one that a gateway has refused |
| a deleted service has no diary, so its rejects were believed | In all seeds, no call whose handler was seen to succeed may be rejected |
| `Lost` was excused once any dead group was retired | In a wide seed, only if the caller or the callee had been on that group, or on its way there |
| a reject for full disks was excused everywhere | Likewise only for services that had been on a group with full disks |
| nobody read the value that a diverged replica writes (L19) | In a wide seed it must not be in a final state |
| an export only had to match its digest (L9) | In a wide seed it must hold every call that had been confirmed |
| no seed lost a machine where its group would wait | The sixth trial does |
| a lowered limit excuses its kind of refusal for the whole run | That stays. But three wide seeds in five lower none of those limits, so they have no such excuse |

A service that is out of room for records refuses calls until they expire. A seed skips that time, also while links stay cut. Only the trial with a lone holder keeps those limits at their defaults (`keepRoomForRecords`).

## The narrowings, looked at again

The checks were narrowed several times after they had failed. Each was then held against the promises.

| narrowing | verdict |
|---|---|
| a move may be aborted if its destination's leader has cut links | It hid [S140](bugs/S140-a-leader-hears-too-few-copiers.md), and has gone. The trial now aims at that case, and moves a service to every group |
| a paused move's full destination need only answer reads | Timers may wait for space, so that is right. But a reject for full disks passed as an answer. Now a read must get its reply, there and on disks that stay full, until the reserves are down to where the runbook says `busy`. At first that had no such end, and seeds 122 and 15040162 failed: a simulated disk never gets a table's space back, so some 130 checkpoints use up its 1 MiB. Only `internal/testing/e2e/fulldisk` shows that reads go on for long |
| no low limits on records while links stay cut | Gone |
| an export asks the registry for the owner | Right: a gateway does |
| a dead group's deleted service gets an heir with no move | Right: its epoch must still rise by exactly one |
| the operator cancels the moves from a dead group, tries a deletion again when told to, and waits longer if `MaxPending` is lowered | Right: the refusals say so, and no time is promised |
| a service of 5 MB doesn't move in pages of 128 bytes | Right: no time is promised for such a tuning |

One is new. A client that goes on with its session to a service that was lost with its group may be told `unknown_session`, and gives that session up, as the Go client does (seed 15011687). The call has not run.

A group that reports a dispute is still helped by an operator who knows which replica is wrong, and a scribe still never diverges like its leader: the stories of L33 and L32 hold those cases.

## It can fail

`go run ./internal/testing/sim/mutants` hunts these with wide seeds, from 1. Each takes out the fix of one bug, or breaks one rule. A seed replays only at its own commit: these are from `b724f89`, where they pass without the mutant.
Only seeds that begin with the fitting trial were tried, which is every tenth.

| bug | mutant | caught by seed | as |
|---|---|---|---|
| L2 | `erase-on-the-stable-index-alone` | 123 | a group could not rebuild its state without a minority |
| L6 | `tolerate-only-one-old-disk` | 25 | the same |
| L7 | `vouch-for-any-life` | 85 | replicas differ at an index |
| L15 | `believe-lost-at-once` | 286 | an outcome is said to be lost, and isn't |
| L18 | `count-an-outage-against-a-reply` | 40 | a caller is told of no reply, which isn't so |
| S3 | `charge-arriving-writes-to-nothing` | 34 | a stream to the destination never drains |
| S6 | `lead-on-without-commits` | 11 | calls have no outcome |
| S9 | `delete-nothing-that-is-in-a-move` | 136 | a dead group can't be retired |
| S140 | `lead-on-with-too-few-copiers` | 131 | a move is aborted |
| | `give-up-a-state-at-the-takeover` | 109 | a service answers no read |
| | `scribe-speaks-alone` | 68 | replicas differ at an index |
| L34 | `call-without-a-lease`, `lease-from-any-group` | 87, 47 | a retired group answers |
| L34 | `call-a-denounced-group`, `call-a-condemned-group` | 7, 67 | the same |

Ordinary seeds had ceased to catch the two that have no bug. A wrong scribe misleads only a follower that gets the entry after the transcript. And a replica that gives up its state too soon is held up
only while the source and the other holders stay away. No seed had those faults together.

L15's mutant also takes out the callees' copies of outcomes. With those in place it survived 200 seeds, since a copy is sent before `Lost` would be.

## What it found

[S75](bugs/S75-one-cut-link-parts-two-groups.md), in four forms, within its first 110 seeds. Later [S140](bugs/S140-a-leader-hears-too-few-copiers.md) and [S141](bugs/S141-a-lost-services-late-call-waits-for-ever.md).

Seed 3172 found a bug that two changes made together, before either was merged. A handler that was cut short put its caller's record back as it had been, though the copies of
outcomes that this record names had been erased. They were erased again, so the service's digest was wrong for good, and no move of it could be verified.
`internal/statemachine/host/retained_test.go` has the case.

About 3,700 wide seeds were run while the code changed, and none showed lost data or a wrong answer. At `a9434d1`, seeds 1 to 200 and 329 from 5,000 pass. One takes about 2 s.

One ordinary seed in 1,000, 75000311 at `7c6faa3`, missed its minute, and nothing was changed for it. It gives an entry 1 µs for handlers. Its group served 8 calls a second, with 1,500 messages waiting.
It was slow and not stuck: given more patience at that commit, it ends after 103 s, and all 2,222 calls pass the audit. It made 370 entries a second, and a handler pays off its time at 1 µs an entry, so that is the rate that its limits ask for.

Wide seed 25101021 missed its minute at `0d0c220`, and so did 26100279 at `6d8bde0`. Their limits let one move run at a time, and a live replica of the destination can't reach the source. So each of three moves in a row waited out
`CopyGrace` twice, which is 20 s. That was [S410](bugs/S410-a-move-waited-twice-for-one-replica.md).

Ordinary seed 501 missed its minute at `95a9e25`. Like 75000311, it gives an entry a few µs for handlers. That was [P145](bugs/P145-an-overrun-took-a-minute-to-repay.md).

Wide seed 123 missed its minute at `a311eef`, in CI. That was [S441](bugs/S441-short-steps-rested-a-service-as-a-long-one.md).
Then 3,930 ordinary seeds from 28000000 passed at `19da451`. At `f52d6e4`, 7,016 ordinary ones from 29000000 and 500 wide ones from 29100000 had a failure each:
29006066 is [S461](bugs/S461-silence-between-two-probes.md), and wide 29100072 is [S460](bugs/S460-a-full-service-refuses-reads-on-full-disks.md), which is open.

Wide seed 7100193 is said to have failed once, but it passes at each of the 14 commits of that hour that were tried, so its own failure was not seen again. Its setup was then played with 80 other courses, and 3 missed their limits, by a fault of the check.
That setup has room for no saved outcome, so the check skipped the lifetime of records each second for as long as any call waited. A call whose reply is never given kept that going. Each skip deposes the leaders, and
[an outage doesn't count](bugs/L18-deferred-reply-runs-out-in-an-outage.md) toward the 2 minutes for a reply, which so took over 3. Given more patience all three ended, with no promise broken. Now no time is skipped for such a call once it has run
(`TestNoTimeIsSkippedForAReplyThatIsNeverGiven`), and all three pass with the old limits.

**Wrong guesses.** The check was wrong six times. It exported by a cached route, where a gateway asks the registry. It didn't know that a deleted service of a dead group gets an heir with no move.
Its operator waited for moves from a dead group to be aborted one by one, where the refusal of `delete` says to cancel them. It gave up a deletion that it was told to try again. It wanted a reply whose timer waited for disk space. And it gave a service of 5 MB a minute to move in pages of 128 bytes.

Independent faults again missed the long chains: L2 needed a slow replay, and L15 an outcome that is forwarded just then. So the trials aim, and leave the victims and the times to chance.
