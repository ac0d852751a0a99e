# Tenants

## The problem

Tried as a new user would, one token emptied another's counter, listed everyone's services, and used up another's address for ever. A handler could not
tell who was calling. Time was shared by service, so whoever deployed most got most.

## Whose a service is

The registry stores the tenant in the service's record, and sends it in every row. Reading it from the address alone would have needed no format, but `cart:12` is a
good address today, and must stay nobody's. A tenant's name is never used again, so a token or an audience that names one needs no generation.

A tenant's token has another issuer than a plain one. A gateway of an older build ignores claims that it doesn't know, and would have taken it for a token that sees all.

## Where a call is checked

| option | |
|---|---|
| at the gateway | Its rows may be old for as long as the registry is down, so `close` could promise nothing |
| in the callee's turn | A stranger's calls fill the mailbox, and a `Send` that was accepted is rejected later |
| **a client's when it reaches the owner, a service's when it is made** | Both are in a log, and every group has every row. `close` waits for all groups, as `deploy` does |

The check at the owner leaves a stranger's call in the gateway's queue for that service, where it takes the window and hears `overloaded`. So the router also
keeps such calls apart, and asks for a newer row before it refuses them. The caller travels as text in each call, 3 bytes more than the two names. A number would
be shorter, but gateways check tokens without the registry, so nobody could hand numbers out.

## Sharing a group

One tenant has one service, another a thousand, and all have a backlog (`TestAThousandServicesBuyOneShare`). The figures are the time, by fuel, that each was served.

| | handlers of 1 µs | of 1 ms | that use all their fuel |
|---|---|---|---|
| one ring for each crew, as before | 8.1 : 14.3 ms | 372 : 1,718 ms | 40 : 2,314 ms |
| a ring for each tenant and crew, and fair queueing over rounds | 11.0 : 11.3 ms | 939 : 940 ms | 364 : 3,996 ms |
| and a tenant that is a whole handler behind waits for no overrun | 11.0 : 11.3 ms | 939 : 940 ms | 2,184 : 2,294 ms |

The wrong guess was that fair queueing would be enough. Slow services wait until the entries have made up for the last overrun, and the thousand kept making new overruns with their
trials. Counting calls, the first test hid this: it showed 18 for the small tenant and 7 for the large.

On real processes, with handlers of 8.8 ms, one service had 703 calls answered in 6 s and 500 services 474: their trials count too. With a quota of 0.1 cores each had 67, which is 0.098.
Those are single runs on a busy machine.

Two options were not built. Turns of a thousandth the length give the same shares, but a handler can't be cut short, so the small tenant still waits for a thousand of them.
Equal parts of each round, with no memory between rounds, let a tenant that is in all seven crews overrun seven times.

## Quotas over many groups

| option | |
|---|---|
| ask the registry for each write | Puts the registry on the path of a call |
| give each group a part of the quota | Never over, but refuses a tenant that is under its quota, and a move must carry its part |
| groups report what they hold | During a move the two reports cross, and a tenant at 60% is at 120% |
| **groups report what was added and freed there** | A move changes no figure. A retired group's figure goes, so all count anew then |

The price is that a tenant can pass a quota by what it uses elsewhere in about 0.2 s. A group reports bytes only when its change is a fair part of what is left, so a tenant far from its quota is silent.

A call between services is never rejected for CPU, since a `Send` would be lost without a trace. It waits instead, which also stops a loop of timers.
Clients are refused sooner, before the mailbox, and those refusals cost the tenant nothing: otherwise a flood of them would keep it over its quota.

## Usage

Each service counts in a record of its own space. Sums by group can't be added up, because the groups answer at different moments. So they list services, the gateway keeps
the later epoch of each, and it asks again until it has as many as the table has.

## What a call costs

6c03027 against 5777c0b, alternately, on 32 cores: `cpu_us_per_call` with 2 groups of 7 and 500 services that have no tenant, for 10 s. Their calls carry a caller, and are checked like any.
The machine's host starved the last pair of runs, in which both builds answered only three quarters of the services' calls.

| | before | after | of the medians |
|---|---|---|---|
| clients' calls, 40,000 a second | 204.8, 200.0, 196.9, 197.1, 181.5 | 200.0, 200.8, 195.0, 188.8, 186.7 | −1.1% |
| services' calls, 80,000 a second | 190.4, 170.9, 169.0, 170.7, 273.7 | 171.1, 170.3, 173.9, 174.7, 278.2 | +1.8% |

Both differences are within the spread. A workload can't name a tenant, so the counting of usage and quotas was timed only in `BenchmarkCalmCall`, which is one replica's part of a call, in µs:

| | before | no tenant | a tenant with quotas |
|---|---|---|---|
| a follower | 2.14 (2.12 to 2.81) | 3.01 (2.53 to 3.07) | 2.99 (2.50 to 3.30) |
| a leader | 3.01 (2.57 to 3.09) | 3.10 (3.05 to 3.54) | 3.15 (2.81 to 3.65) |

So a tenant costs no more than none. The follower's rise is not explained: if it were real, seven replicas would add 2.7% to a client's call, which the first table doesn't show.
A profile finds 0.1 µs in the new functions, half of it in reading and checking the caller, and as much again in the benchmark's own encoding of the longer call.

## Counted in instructions

Times can't show 2% on a shared machine, so `BenchmarkThroughput` in `host` ran under `valgrind --tool=callgrind`, with `GOGC=off`, `GOMAXPROCS=1` and `GODEBUG=asyncpreemptoff=1`. A figure is the difference of two
runs, of 40,000 and 200,000 calls, without the benchmark's own functions. It is one replica's instructions for a call between services, with both its handlers. The first row is a build without the checks of callers, the
quotas, the usage, the tenants' accounts and the logs; it still has one ring for each shard. Tenants have quotas of bytes and CPU, and their services call each other's.

| | the host and the store, at first | after mending | of all 45,500 that a call takes with its Go guest |
|---|---|---|---|
| that code taken out | 16,681 | 16,568 | |
| no tenant | +0.8% | +1.0% | +0.4% |
| one tenant | +1.3% | +1.2% | +0.5% |
| ten tenants, at 256 calls an entry | +3.9% | +2.3% | **+0.9%** |

So the target of 2% for a call is met, before the log, the network and the gateway are even counted. The last column divides the same differences by a run of the first row with the real guest.
What was mended: tenants were compared by name in each round, and the room in a quota was worked out for each write. Runs differ by about 0.3%.
