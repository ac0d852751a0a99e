# Wide seeds

## The problem

1,500 seeds passed with dozens of bugs in place. An ordinary seed's faults last seconds and are then all undone, but for whole machines that are lost. It retires no group,
its handlers don't fail, and its network may deliver a frame twice, so that no gateway ever says that an attempt will not run.

## What a wide seed adds

`meridian sim --wide` runs a second kind of seed, so that the ordinary ones keep their faults and workload. It draws the same setup, and begins with one or two *trials*
([`trials.go`](../internal/sim/trials.go)). A trial starts on a grid whose replicas are all ready, so it knows what is promised, and demands that while the trouble lasts. Then come the ordinary faults, for half as long.

| trial | what must hold meanwhile, beside all that always must |
|---|---|
| a group is out for longer than a reply may be put off | |
| a minority of each group keeps only some of its links, or is dead, restarted, wiped or full | every call, command and stream ends, and a new move is done |
| a group's disks stay full | every move ends, and the group gives services away and deletes them |
| replicas that can write no checkpoint restart, and replay slowly | |
| a move is paused for up to a minute, while its service outgrows the destination | the move ends, and the destination answers reads |
| a bare majority commits, and then its disks are old or late, while an operator vouches | after a power cut with machines dead, `trust-disks` is enough |
| a group is drained and retired, or destroyed and retired as dead | the runbook's steps end |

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

One has been added. With links that stay cut, a move may be aborted for lack of copies, if the destination's leader reaches only a bare majority and one of those can't reach the source.
The service goes on where it was.

The trial in which links stay cut keeps the default `Host.RecordBytes` and `Host.MaxSavedBytes` (`keepRoomForRecords`). A service at those limits refuses calls until its records expire, and a seed skips that time only while all replicas
are ready, which in this trial they never are. So no seed has lasting cuts together with a service that is out of room for records.

A group that reports a dispute is still helped by an operator who knows which replica is wrong, and a scribe still never diverges like its leader: the stories of L31 and L32 hold those cases.

## It can fail

`go run ./internal/sim/mutants` hunts these with wide seeds, from 1. Each takes out the fix of one bug. The seeds that caught them pass without the mutant. A seed replays only at its own commit: the first three
rows are from `a9434d1`, and the others from a little later, where only seeds that begin with the fitting trial were tried.

| bug | mutant | caught by seed | as |
|---|---|---|---|
| L2 | `erase-on-the-stable-index-alone` | 196 | a group could not rebuild its state without a minority |
| L6 | `tolerate-only-one-old-disk` | 10 | the same |
| L7 | `vouch-for-any-life` | 68 | replicas differ at an index |
| L15 | `believe-lost-at-once` | 27 | an outcome is said to be lost, and isn't |
| L18 | `count-an-outage-against-a-reply` | 7 | a caller is told of no reply, which isn't so |
| S3 | `charge-arriving-writes-to-nothing` | 39 | a stream to the destination never drains |
| S6 | `lead-on-without-commits` | 22 | calls have no outcome |
| S9 | `delete-nothing-that-is-in-a-move` | 13 | a dead group can't be retired |

L15's mutant also takes out the callees' copies of outcomes. With those in place it survived 200 seeds, since a copy is sent before `Lost` would be.

## What it found

[S75](S75-one-cut-link-parts-two-groups.md), in four forms, within its first 110 seeds.

Seed 3172 found a bug that two changes made together, before either was merged. A handler that was cut short put its caller's record back as it had been, though the copies of
outcomes that this record names had been erased. They were erased again, so the service's digest was wrong for good, and no move of it could be verified.
`internal/host/given_test.go` has the case.

About 3,700 wide seeds were run while the code changed, and none showed lost data or a wrong answer. At `a9434d1`, seeds 1 to 200 and 329 from 5,000 pass. One takes about 2 s.

One ordinary seed in 1,000, 75000311 at `7c6faa3`, missed its minute, and nothing was changed for it. It gives an entry 1 µs for handlers. Its group served 8 calls a second, with 1,500 messages waiting.

**Wrong guesses.** The check was wrong six times. It exported by a cached route, where a gateway asks the registry. It didn't know that a deleted service of a dead group gets an heir with no move.
Its operator waited for moves from a dead group to be aborted one by one, where the refusal of `delete` says to cancel them. It gave up a deletion that it was told to try again. It wanted a reply whose timer waited for disk space. And it gave a service of 5 MB a minute to move in pages of 128 bytes.

Independent faults again missed the long chains: L2 needed a slow replay, and L15 an outcome that is forwarded just then. So the trials aim, and leave the victims and the times to chance.
