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

An overloaded group now refuses calls, and is healthy. So refusals are a list of their own in the status, and no problem.

A refusal often happens far from its cause: in a caller's handler on another group, or at a gateway. Counting it where it happens is
simplest, but in `noisy-neighbour` that would name 600 blameless callers and none of the 20 flooded services. So each is counted against
the service whose limit was reached, and the gateway that is asked adds up all groups' counts and its own. The price is that `top` asks
every group, even about one, and waits 0.7 s for a group that is down.

The rates are those of the last second. Smoothed like the CPU figures, they would go on naming a service for some 15 s after a flood.
Only services that were refused have counters, so a calm call costs nothing more.
