# Rolling out a new program

[Upgrades across formats](upgrades-across-formats.md) has the protocol. This page is about the processes and files that carry it out.

## The problem

A node must change its program under a unit that lets it write only to its own folder, and a crash may come at any step. A replica must keep its
memory of its votes, or the switch looks like a power cut. No call may fail, though a gateway holds connections of TLS, and calls whose identity only it knows. And the old
build's half can never be mended, so it has to be small.

## A gateway's hand-over

| option | why, or why not |
|---|---|
| End the open calls, and exec with the listening socket. This was the first design | A deferred reply can take 2 minutes, and once the groups have halted no open call can end. An exec also closes keep-alive connections under their clients. Not built |
| Pass the connections too | The state of TLS and HTTP/2 can't leave its process. Not built |
| Start the new build as a child, and keep the old process as its parent for good | One hand-over, but each upgrade adds a process, and the one that systemd and `grid.json` know no longer serves. Not built |
| **A child stands in. The old process forwards to it until its connections have ended, execs, and takes the sockets back** | Two hand-overs by the same code, and one process at the end. Open calls are sent again on an ordinary pipeline, under the identities that they have, so nothing new is frozen between the two |

A refusal of such a resend is not passed on while the first attempt may have run.

Nine callers (Go client, plain HTTP with keep-alive, gRPC) and one deferred reply ran through each rollout below. All nodes shared 4 cores of a
very busy machine, so these show the order of size, and are no benchmark. No call failed or ran twice.

| grid | longest wait of a call, in each run |
|---|---|
| 3 groups of 7, new formats, rehearsing on the last checkpoint | 3.8, 1.9, 5.3, 3.0, 4.8, 5.9 s |
| the same, on a fresh checkpoint | 1.2, 1.4, 1.3, 1.4 s |
| 2 groups of 3, with one group and two other replicas dead | 1.3, 1.2, 1.4, 1.3 s; once 7.0 s, before that change and beside other tests |
| 1 group of 3, equal formats | 0.8, 0.2 s |

**Wrong guess:** that any checkpoint will do for a rehearsal. A module that had been deployed in the last 20 s was only in the log, so it was compiled after the switch. Every
log said that its group was serving, and the router was suspected first.

## The way from d62a20c

Its gateway can only be stopped. It then closes its port, and drops a request that it has just read.

| what `rollout` does on a local grid | runs in which a short call failed |
|---|---|
| takes the port as soon as it is free, and gives it to the bridge | 4 of 10 |
| also pauses the leaders for 80 ms, so that busy clients are waiting, and not sending | 0 of 12; the longest wait rose from 60 to 190 ms |

That doesn't help a client that sends in that very instant, or a call that stays open for long. The documents say so.

## Which program starts

The mark is the name of an empty file in the node's folder, since gateways have no data, and data can be wiped or rolled back by itself. It names a program and its formats.
Always starting exactly that program would overrule an operator who later installs a fix, which is the only way out if the new build can't run.
So any build with those formats may run, except one that a rollout has replaced.

d62a20c knows no such mark. A second mark of formats, which it takes for a later build's, keeps it off the disk.

## Who may order it

An order makes every machine run native code, which is more than any token could do before. So the authority's key signs both the order and the instruction to rehearse, and each node
checks that. The price is that the command needs the grid's folder, as `replace` does.

A SHA-256 shows only that every node has the same bytes as the operator. A program with one flipped bit was at first accepted.
Go's build id ends in a hash of the file, which the command now checks, unless the program is stripped or from another release of Go.

## What is frozen

`api/v1/rollout.proto`; the protocol `meridian-upgrade/1` and the frames from 240 up; the layout of `programs/`; `program.Handover` and the stand-in's two bytes; `node --rehearse`; and `version --json`.
A successor must also take the last build's pipeline. All waiting, tolerance and wording is in the command, and the copy for a rehearsal is made by the new program.
