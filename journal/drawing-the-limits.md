# Drawing the limits, and leaving machines down

## The problem

The simulation had passed 30,000 seeds when real processes showed three ways for a grid to stop for good. Each was out of its reach:

| the bug | why no seed met it |
|---|---|
| A stream sticks when its window is full. | The window was a constant of 4 MiB, and a seed sends a few hundred small calls. |
| Six replicas of seven wait for ever for a state. | It needs one machine to stay down, and every seed ended by healing everything. |
| A clock that was wrong for 3 s expires all calls. | The healing set every clock forward to the latest time that any had shown. |

## How a limit is declared

Every bound and timeout is a field in `internal/platform/limits`, with its default and its range in a tag. Code compares through the field,
which in a simulation also records that the limit took effect. Outside one that costs a load, and a test for nil when the limit is
reached; it was not measured. Only this design was built. The others were rejected by argument:

- **Global variables**, as FoundationDB has. Hundreds of grids share one process here.
- **Plain fields, and a second list of ranges in the simulation.** That is how the five limits that were drawn before were kept.
  Each new one needs edits in two packages, and nothing says whether it was reached.
- **A build for each set of values**, as the mutants have. A build takes ten times as long as a seed.

A seed changes none, 3%, 10%, 25% or 50% of the limits, since small ones hide each other. One value in four is the least, and the
rest are on a logarithmic scale. In a third of the seeds, each start of a node draws its own values for the local limits.

A reject or a refusal is excused only if the seed has changed the limit that explains it, and some node has reached that limit. The
deadline for progress is a minute, whatever was drawn. So a value at which the system can't work needs a documented least value.

## Machines that stay down

In 70% of the seeds some machines are lost for good: killed, without power, paused, cut off, deaf or mute. When the other faults
end, the rest must finish every call, command, move, stream and catch-up, and then new calls and a new move. Only then is all healed.

A loss is allowed only where [the table of what recovery tolerates](../docs/guarantees.md#what-recovery-tolerates) promises service.
The first rule counted a recovering replica as one that had restarted. Seed 317 then lost a machine of five in the midst of a
restart, and two others were admitted. That left two that counted and two that had restarted, which the table says must wait. The group was right,
so the rule now counts such a replica as neither, and the document says that its rows hold moment by moment.

## What it found

| seeds | what went wrong | at the defaults too? |
|---|---|---|
| up to 28 of 300 | A session's early calls filled a mailbox, and the call that they waited for was refused for ever. | Yes, with 32 MiB of them. |
| 1 of 400 | Four replicas whose ticks coincided split their votes in 150 elections on end. | No: the spread is three ticks. |
| 2 of 935 | A deaf replica asked for votes again and again, and each request put off the others' campaigns. | No: it asks too seldom. |
| 1 of 935 | A leader took followers that had not yet reported for followers that trailed, and made 12 entries a second. | No. |
| 1 of 240 | A move that waited to freeze wrote its service's clock in every entry, faster than the link carried it. | Only on a very slow link. |
| 1 of 400 | A catch-up left the only peer that could serve it too soon, and dead peers kept it away until that peer had stopped preparing. | No. |

The first five are in [bugs](bugs.md). For the last, the wait now doubles as peers fail, and has a least value. That seed's clocks
also leapt every 3 s, which ended the peer's preparations, and they no longer do during a catch-up. It has no story, so which of
the two it needed is not known. Five early seeds crawled while slices were resent one at a time. They were not looked into, and
no such seed was seen after the rewriting of the streams' resends.

Some limits were given least values, because below them the system can't work by design: the rate and the burst of a move's
backlog, the registry's memory of responses, and its waits for a module. Each declaration says why.

## It finds the three bugs

`go run ./internal/testing/sim/mutants NAME` takes a fix out, and runs seeds from 1. The unbroken system passed seeds 1 to 400 at that commit.

| fix taken out | seeds | caught as |
|---|---|---|
| `a-full-window-is-never-polled` | 167 | a committed move doesn't end |
| `leader-ignores-its-followers-commit` | 273 | a replica waits for a state, with a machine lost |
| `wall-time-never-goes-back` | 116 | a call is told that it has expired, after 7 s |

Each is one run, so the figures say only that it takes hundreds of seeds. [simulation](simulation.md#it-can-fail) has later ones: the second now takes thousands.

## Wrong guesses

- Losses at random times, and at randomly chosen events, were expected to find the second bug. It survived 700 seeds. Its window is
  the few milliseconds in which a follower hasn't heard of a commit, and clients used to fall silent when the faults ended. Now they
  call for a second longer, and each seed picks one of six steps of a recovery at which machines are most often lost.
- The first fix for early calls refused them as busy. The router sends refused calls first, so they took the one place in a tiny
  mailbox again and again: 16 of 400 seeds still failed. They are now told that there is a gap. The router was changed to keep a
  session's calls in order at the same time, so the two cures were not measured apart.

## What stays out of reach

| seeds | failed | never reached |
|---|---|---|
| 1 to 1,574, a few commits before `e5d4012` | 1 | `Consensus.VouchTime`, `Replica.ChaseGrace`, `Replica.RunTime` |
| 1 to 2,380, at `e5d4012` | 1 | `Consensus.VouchTime`, `Replica.RunTime` |

The second sweep reached 215 of 217 limits, simulated 27 hours, checked 2,274,906 calls, and checked progress with machines lost in
1,632 seeds. Both failures were faults of the simulation, and each seed passes with its correction, which a second reader [has judged](simulation.md#tests-changed-after-a-failure).
In seed 464 calls expired before they had waited long enough for the simulation to let a full service's records expire (`e5d4012`).
In seed 434 a deploy was given again after a registry that kept 64 responses had forgotten its key, and was rightly refused (`e313427`).

No seed's operator vouches for disks, so `VouchTime` is never used. `RunTime` can't be reached, because a function takes no
simulated time. `ChaseGrace` and `ChaseSilence` were each reached by one seed, which is little better.

A seed now completes about 6 moves, where it completed 10, since more are aborted and the operator has other things to do. The other mutants have not been run again.

`internal/platform/limits/fixed_test.go` lists the numbers that are not limits, each with its reason. The limits of the store, the log, the
transport and the gateway's front door are not drawn, except for the sizes in `replica.Tuning`. A limit that is a period, or the size
of a batch, counts as reached whenever it is used.
