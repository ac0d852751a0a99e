# Checking an upgrade from outside

## The problem

A bridge can't be mended once it is released, and the simulation plays a later build with this build's own code. So neither it nor a
successor made by raising a number shows that the real d62a20c's disks, clients and modules work with the real next build.

## Options

| | what it shows | why or why not |
|---|---|---|
| Disks of d62a20c as test data | that one checkpoint opens | A clean stop of d62a20c writes no last checkpoint, so most of what matters is in the log, which only the bridge can run. Each disk also holds 2 MB of module. Not taken. It will be worth having for the first converter. |
| The outside check (`internal/testing/blackbox`) with a rollout among its faults | all the promises | Its service and client are built from this tree, so it says nothing of old programs, and its service uses imports that d62a20c refuses. |
| Build d62a20c and the bridge from history, and the service and its callers with d62a20c's SDK and client | the very steps that an operator takes | Taken: `internal/testing/e2e/upgrade`. |

There is no converter yet, since no stored layout has changed: each addition is a new kind of key or an optional field, whose absence
means what d62a20c did. Only the format of entries has risen. `machine.Converter` is where one goes, and the simulation runs one.

## How it checks

Each ledger has counters whose replies must be 1, 2, 3 and so on: through the Go client with eight calls open, through another ledger
with a deferred reply, by plain HTTP and by gRPC. A timer sends a peer on the other group numbers, which must arrive in order and be confirmed once.

A move is frozen or committed for milliseconds, and the registry ends a long freeze by itself. So the test doesn't steer single moves into
their phases. It keeps two dozen going, cuts all groups apart, and looks. That took 13 tries in the first run to catch all five phases at once.

A kill is aimed by reading the node's log every millisecond, so it strikes within a few milliseconds after the step. The simulation strikes exactly.

## Recordings

A build from history can be named only after its release, and until then nothing would notice a change of layout that kept its number. So from the second release on,
`testdata/recorded` has a zip file of 300 KB for each set of formats: the disks of a grid that was killed, and a backup from just before. It was taken with moves in all five phases, calls waiting in
streams, saved outcomes, deferred replies, timers and a tenant. The tests start the disks, restore the backup and revive a group from it.

- Each group has one replica. One with peers would fetch what it can't read, and the test would pass.
- Only the data is kept, without the marks of its owner. So the repository has no key, and the test no fixed port.
- The ledger is written again in C. The one in Go has 2 MB, and would be in the file six times.
- A later build can't run these logs. The test then builds the commit that last changed the recording, and rolls out by way of that.

It was tried with a raised `entryFormat`, and with a recording whose clocks were 400 days behind. That found a mistake in the test: it sets the clocks back, so that
no session has expired, and `status` then rightly calls them wrong. It now puts them right once the replies are in.

## Wrong guesses

- The first ledger expected the *outcomes* of its calls in order, and five of 24 had two swapped. Only calls keep their order: an outcome that
  is forwarded after a move can be passed by a later one. It now expects each outcome once.
- The first plain callers stayed with one gateway, and one call in 39,915 got an EOF. That was d62a20c's gateway closing an idle connection
  on SIGTERM, on the way to the bridge. That build can't be changed, and its documents ask for a balancer that watches `/readyz`. The callers
  now leave a gateway that says it is stopping. One that switches builds never says so, and keeps them.
- The test of a program with a flipped bit used one that `go run` had linked. That leaves no checksum in the build id, so the flip can't be found, and the test now flips one from `go build`.

## The run on which the bridge was pinned

`-every-step -longest 3s` took a grid of 7s from d62a20c through the bridge 21 times under load, on a machine that was running other tests. In 18 of those the leaders were killed, at each of nine steps, and either came back or didn't.
No call of 1.3 million failed or ran twice. The longest wait of a run was between 564 and 768 ms.
