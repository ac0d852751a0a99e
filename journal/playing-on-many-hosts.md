# One command on every host

The targets for moves were set on one machine, where 28 to 63 replicas share a disk, because that was where a run was easy. A run on
separate machines took `provision`, a script to start the nodes, and four stages of `bench` with a start time worked out by hand. All that
was done again for the control. It had no faults, no `cores` and no figure for the disk, and the
[largest runs](separate-machines.md) ended without a control. Now it takes [`prepare` and `play`](../docs/bench.md#on-separate-machines).

## How the hosts keep in step

These were weighed, and only the last was built.

| option | against it |
|---|---|
| One host drives the others, by a remote shell or an agent | It needs logins or a listener that runs what it is sent. Users already have a way to start a command everywhere |
| A timetable in the folder, with no talk at all | Each stage must be given its worst time, and loading alone has taken from 3 s to 30 s. A run can't be played again, and the measurements still have to be collected |
| The hosts talk through a service on the grid | The grid is what the faults break, it is replaced for the control, and those calls would be in the figures |
| **A board of data on the first host** | It is one more port, and the play ends if that host dies. It has the generator, so the run would end anyway |

Each host goes through the same steps (`internal/testing/bench/trial.go`). It writes to the board that it has got to a step, or what it has
measured, and waits only for the keys that its own next step needs. A heartbeat each second tells of a failure, and gives the
difference between the clocks, so the traffic starts together on hosts whose clocks disagree.

A local run is that same trial with one host and the board in memory. So there is one meter, one way to inject faults and one report,
and the tests of local runs test most of a play. The four stages went, and with them the meter that read `/metrics` every 5 s.

## Who a fault hits

The obvious way is for each host to look at the grid and decide for its own nodes. That is wrong for "kill the leader": a host that looks
a moment after the kill sees an election, waits for the new leader, and kills that one too if it is its own. "A follower" and
"the source of a frozen move" have the same race. So one host looks, once, and writes down what it saw. The victims are a pure function of
that, the workload and the seed. This costs a fault one trip over the network. The log of faults is joined from what each host really did.

## What each host gets

A provisioned node's folder lists all members, so all folders together grow with the square of the grid. The prepared folder has only the
keys and the plan, and each host makes its own nodes' folders: three runs take 2.0 MiB, nearly all of it the module. No two nodes share a port, so
a test on one machine listens on all addresses and uses TLS to the gateways, just as separate machines do.

## Figures

All are from one machine of 32 cores under 27 names, with a load average of 40 to 77 from other work. They show what `play` itself costs,
and nothing about moves.

| workload, with its control | took | of which traffic | results of all hosts, with two CPU profiles of each node and one trace |
|---|---|---|---|
| `smoke` | 37 s | 24 s | 1.1 MiB |
| `haul` 3, with 925 MiB | 204 s | 90 s | 3.0 MiB |

In the second, the run itself spent 28 s on loading, settling and reading back, and the move outlasted the traffic by 34 s, all on one crowded disk.

## Older builds

`--binary` was expected to run `367d431` as it is. Its nodes start, but its gateways speak version 1 of the pipeline, and the
client only version 2. A second protocol in the client would serve nothing but this comparison. Instead, change five lines of that commit's
`internal/protocol/pipeline/pipeline.go`: name version 2, skip two numbers before a call's body, and put a zero after an outcome's code. Give `prepare --module`
that commit's module, which doesn't import `call_by`. `smoke` then runs with its control. That build can't explain a wait, so its stalls have no causes.
