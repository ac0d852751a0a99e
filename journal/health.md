# One judgement of health

**The problem.** With all replicas of a group killed, a real Prometheus raised only `MeridianNodeDown` in 6 minutes, as a ticket.
Every rule on groups read the replicas' own metrics, and a dead group has none: `max(...) == 0` over no series is not true. The
status had the opposite gap. It counted ready replicas, so every group was `healthy` while 8 MiB waited for one of them for ever.
And it said that calls go on without the registry while services were frozen for it. The line for a long freeze existed, but was
timed by the log's clock, which stands still in a group that gets no entries.

## Who judges

| option | |
|---|---|
| Rules on the replicas' metrics, with `absent` or `up` for each group | Prometheus must then know the groups, and the status and the console need the same logic twice more. |
| The registry, from acknowledgements | It hears nothing from an idle group, and can't report its own death. |
| **The gateways**, from the registry's list and the replicas' answers | Chosen. They already asked every replica for the status. Their own death takes one `absent` rule. |

Package `health` is a pure function from those answers to problems. The rules only add a `for`.

## What counts as a stall

These were weighed, not measured.

| signal | |
|---|---|
| The age of a stream's oldest slice, as before | An overloaded receiver makes it old while it advances. Now: the time without an acknowledgement, and at most that age. |
| Calls that a gateway has had no answer to | A service may put a reply off for 2 minutes, so one long poll would page. |
| An entry through each log for each status | It would prove the whole path, but make an idle grid flush for as long as a console is open. Instead a replica says for how long it has had work and applied nothing. |
| **Services that can't run**, sampled each second by the replica's own clock | Chosen for freezes, and for calls that wait for a row or for an earlier call. |

A stream to a dead group stalls at every other group, which would make one failure 48 pages. Those groups are `degraded` instead.
A stuck move is aborted after 30 s, so the old rule, with `for: 5m`, could not fire for it. It is now reported after 12 s, and
one sample pages.

## Figures

On a loaded machine. With the rules as shipped, 3 groups of 7 and one gateway, `MeridianGroupDown` fired **46.5 s** after all
replicas of a group were killed (one run; by the rule, 30 to 60 s).

The test divides all of Prometheus's durations by 5, and takes about 100 s. A larger factor isn't possible: a scrape must fit in its
interval, and a status can take 3 s during an election. Scaling only `for` would test other rules, which fire on one sample. The
time is saved by having independent failures at once, each with pages of its own.

For false alarms, the status was read twice a second during a bench of 3 groups of 3 on 6 cores, with one group overloaded and 16
moves, one of 200 MiB. Up to 125,001 calls waited in that group, the longest for 46 s. All 153 readings were `healthy`. This has not
been tried on a grid of full size.

## Showing who is refused

An overloaded group now refuses calls, which by itself leaves it healthy. So refusals are a list of their own in the status, and no problem.

A refusal often happens far from its cause: in a caller's handler on another group, or at a gateway. Counting it where it happens is
simplest, but in `noisy-neighbour` that would name 600 blameless callers and none of the 20 flooded services. So each is counted against
the service whose limit was reached, and the gateway that is asked adds up all groups' counts and its own. The price is that `top` asks
every group, even about one, and waits 0.7 s for a group that is down.

The rates are those of the last second. Smoothed like the CPU figures, they would go on naming a service for some 15 s after a flood.
Only services that were refused have counters, so a calm call costs nothing more.

## Calls that wait long

**The problem.** In runs 61017 and 61018 of the [check from outside](../internal/testing/blackbox/README.md), `status` listed nothing for 10 and 21 s while
calls waited. That followed from the rule above: the services answered 5 to 180 calls a second throughout, so nothing was stalled. The 153
`healthy` readings with a wait of 46 s were the same fault, and we had counted them as a success.

The clients' records show where the calls waited. In 61018, about 300 to 960 requests to `bulk-2` were open for all of those 21 s, the oldest always
for over 5 s. Of those that used up their 8 s, most ended as `busy`, which a gateway says of a call that it has held and that can't have run. So
the backlog was at the gateways, where admission puts it. The call named in 61017 waited 22 s to run, and 4 s more for its reply. The one in
61018 waited 14 s to run and 17 s more; the record can't split those between its callee's queues and its resends' wait at a gateway.

| option | |
|---|---|
| The group's `longest_wait`, which was reported already | Not enough. Admission keeps it near 0.1 s: the group had 9 calls waiting while clients waited 9 s. |
| The backlogs of the gateway that is asked | It misses the other gateways' clients. |
| Asking every gateway | Gateways answer no questions, and a dead one would delay every status. |
| A time of arrival on each message in a mailbox | Exact, but it costs every call, and changes the checkpoints' format. |
| **Each gateway's longest waits in its probes**, with the mailboxes' estimates and the streams' ages | Chosen. The probes go to every group each second, and the other two were known already. |

A wait of 5 s in any of the three is the problem `calls_slow`, at the group of the service that is called. It is `degraded` and opens a ticket,
so overload still pages nobody as a stall. A gateway looks at the first call of each service that has calls, once a second, and a call does no more work than before.

A gateway counts only calls that have not had their turn, so a long poll is no wait. A client that times out and resends makes its call look young.
So the call's stamp is used too, but only for the time in which the service has been overloaded, since a client's clock may be wrong.

With 600 callers of one slow service at the second of two gateways, the first said `healthy` before the change. Now it says `degraded`, and
`slow has 530 calls waiting at gateway 1, the first for 8s`. Two seconds after the last call it was `healthy` again.

The check's `restart-loaded` and `restart-two` were run before and after, starved on purpose, once on 2 cores (seed 74101) and once on 4 (seed 74102).
All four runs missed `progress`, with calls of 82 to 108 s. The longest that a call waited through consecutive healthy readings was 5.7 and 11.2 s before,
and there were no such two readings after. But `honest-status` held in all four, since most readings came over a second apart, and the check then doesn't join them.

**Not covered.** A call that passes through several queues, each under 5 s, is not reported. Nor is one whose service has put its reply off, unless the
calls that it waits for are slow themselves.
