# A slow spell is no overload

[The rules as they are](../docs/overload.md#when-calls-are-refused). This follows [admission by delay](admission-by-delay.md), and replaces its excuses for outages.

**The problem.** Calls were refused that the grid could have carried: 3 to 6% in `lost-zone`, 2 to 8% in `storm`, and 2% in `four-groups`. I had expected the elections to be at fault. The figures for each second showed otherwise.
In `lost-zone` the kill cost 344 ms and no refusal. The refusals came when the zone *returned*, and twelve replicas caught up at once. In `four-groups` they came while hundreds of copies began.
Each time a group was slower than usual for a few seconds, its queue grew, and a growing queue was an overload. Only a leader's silence was excused.

## Options

| | |
|---|---|
| More excuses: for moves, catch-ups and cold starts | Each cause needs a message and a rule, and stolen CPU time would be the next. Not tried. |
| Tolerate seconds of growth | A flood at twice the capacity would then have waits of seconds. Not tried. |
| The group compares its fuel a second with its own recent best | It knows what calls cost. But a destination of moves does more than ever while it shares its CPUs with the copies. Reasoned, not tried. |
| Compare with the best rate of the last 10 s, as BBR does | A maximum of noisy rates is too high, and would hide a small flood beside much other traffic. Reasoned, not tried. |
| **Ask whether more is offered than before** | Chosen. A queue grows by what is offered less what ends. In a flood the first has risen, and in a slow spell the second has fallen. |

The usual rate is the median of the last three seconds when the queue became long. After 5 s all growth counts, since the group may stay slow, or the calls may have become dearer.

The test for a flood protects against chance, so three rises now do where it took five. A test with a noisy, level queue then found three by chance, so the queue must also have doubled.

## Wrong guesses

- At first the wait was multiplied by the share of the backlog that was due to more calls. But a slow group's waits are long, so a chance excess of 15% was enough. It now takes most of the backlog.
- At first all of a tenant's calls were counted together. `storm` still refused 14%, from the second second. `bench` begins its probes with the order, and those are nearly as many as its other requests, though far cheaper.
  So calls are counted by method, and the methods that wait decide.
- I brought the cap down at once to what was open. While a flood's first backlog drains, every call is refused, so the cap fell to its least, and the group was then half idle for two seconds:
  101,000 and 151,000 calls/s where it does 190,000. The cap now stays above what the queue serves in 50 ms.
- I blamed the holding of clients' calls for the long waits after a pause. A pool of unanswered calls that was sixteen times as large changed nothing: 4.0 and 4.6 s against 4.1 and 3.2, on a noisy machine.
  The oldest calls then wait at the most called services until the whole backlog has drained. But `lost-zone` charges half of its longest wait to that holding, and was not tried with the larger pool.
- `storm`'s reports charge seconds to a gateway that is "busy". Its profile had a tenth of a core. That is how the time of a call that was sent again is divided.

## The rest

**Calls that lead elsewhere.** The cap was trusted if eight in nine calls led to the backlog, and then refused the ninth as often as the rest. A service now leaves the cap with its first such call.

**Ending.** An overload lasted while anything was refused, and a nearly full group has a wait of 50 ms in most seconds. It now ends when under a ninth of the calls are refused. That has not been measured by itself.

**A paused gateway.** The Go client resent its open calls through another gateway, which refused most of them. A refusal says nothing of a call that may have run, so the client tried again, up to a second apart, and its session
stood still. It now marks such resends, and they are let in. With a pause of 1.5 s, at about 1.6 times the capacity, the longest wait fell from 12.5 s to 1.5 s, in one run each. To go by a call's age would need no mark, but would let in every client that retries.

**A revived service** has lost the sessions that a gateway lends to calls with no identity. The next call waited 5 s for a number that it had itself acknowledged. It is now refused at once, and the gateway makes it again in a new session.

**Several calls away.** An outcome says whether its call led on to a backlog ([`beyond.go`](../internal/statemachine/host/beyond.go)). Services that call each other would pass that round for ever, so it counts its hops, as a routing protocol does.

## On 32 cores

Single runs of shortened workloads, before (6d9f239c) and after. The later ones lost up to 4.4 cores to their host, and their build has many other changes.

| | before | after |
|---|---|---|
| `storm`: refused; stall | 8% and 12%; 3.7 and 12.5 s | none; 2.8 s |
| `lost-zone`: refused; longest wait | 6%; 0.9 s, with outages of 4 s | 4.5%; **6.1 s**, with outages of 8 s |
| `blip` at 136,500 calls/s | none; 4.6 s | none; 5.3 s |
| `throughput` at 212,500 | | 7% refused, all in the first three seconds; then a p99 under 90 ms |
| at 500,000, from the third second | | 161,000 to 196,000 answered; p99 117 to 215 ms |
| at 1,000,000 | | the first calls wait 2.8 s; then 190,000 to 215,000 |

**`lost-zone` has got worse in its waits.** When the zone returns, the grid answers a third of its load for two seconds. Refusals used to shed that backlog, and it now drains at a fifth above the load,
so the next fault found it still there. On one machine a replica that catches up should leave the CPUs to those that serve. That has not been built.

## Later: a cold start, and patience that was spent

[The catch-up now gives way](catching-up-in-spare-time.md). Two more kinds of false refusal remained.

**Traffic that begins at once** has no usual rate, so all growth was a flood. Two groups that carry 110,000 calls/s refused 23,000 calls when 90,000 a second began, in one run of two, though no call waited over 0.4 s.
A fixed time of grace would let a great flood in for as long. So a queue may owe what its *gain* in speed would do in the rest of 1.3 s. Traffic that is mostly carried stays within that, and five times the capacity
exceeds it at once. The price is that a small flood is recognized later: one of twice the capacity, at an idle service, only late in its first second. With 1.5 s that second had no refusal.

**A nearly full group** has some wait of 50 ms in nearly every interval, so its queue was long all the time. It had spent its 5 s at the start, and each later hiccup was an overload. That was found by reading, and shown
in the controller's test. The 5 s now begin anew whenever the queue is short again.

Each rule has a test that fails without it. Neither has been timed on real processes.

## Leaders

One lost leader is not the trouble. At 6,000 calls/s on groups of 7, the longest wait was 134 to 156 ms after a kill, and 381 to 438 ms after a pause or a cut, three times each. On rented machines the lead
moved to those that lost the least CPU time.
