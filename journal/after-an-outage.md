# Draining what waited during an outage

## The problem

[`two-down`](../workloads/two-down.toml) kills all replicas of two groups, for 12 and 20 s, under 14,500 calls a second. At `367d431`
it left 238,207 calls without an outcome, on a grid that called itself healthy. No seed had shown this, because no seed filled a
window or a queue. There were four causes on the path of a call. [restarting](restarting.md) has those inside the restarted group.

## 1. A full window was never sent again

After a timeout the sender took back its last slice, to send it again. But the last frame overshoots the window, so the window was
still full, and nothing was sent.

- **Take back all slices.** It passed once. But each timeout then sends 4 MiB to a peer that may only be slow, so it needs a back-off,
  and the back-off is what callers wait for when the fault ends.
- **Poll.** Chosen. Each frame carries the number of the next slice, so an empty one shows the receiver what it has missed. It is a
  few bytes, so it goes at every tick while an acknowledgement is overdue. The resend timer and its back-off are gone.

Every frame after a loss shows the same gap, and each request would bring the whole window again. The receiver used to limit itself to
one request a tick. Now the sender counts its passes, and a request names the pass in which the slices were missed, so one loss causes one resend
at any round-trip time.

## 2. Slices that had no room were forgotten

A leader drops inputs when 16 MiB are queued, which the windows of a few groups and their clients reach as it comes back. It then waited for
a later frame to show the gap. Now it notes the link, and asks as soon as a quarter of the queue is free. A leader that is still replaying doesn't
ask, because it doesn't yet know which slices its log holds.

## 3. Clients' calls that had no room were dropped silently

The router found out after 1 to 4 s. Now the leader answers `Busy`, and the router's existing throttle sends the calls again as fast as others are answered.

| in the simulation, from the end of the fault (`internal/testing/sim/streams_test.go`) | before | the test's limit now |
|---|---|---|
| a full window is lost | no progress in 60 s | 0.5 s |
| 100 slices meet a queue of 1 KiB | 2.3 s | 0.7 s |
| 200 calls meet a queue of 4 KiB | 3.3 s | 0.7 s |

## 4. A session's lowest number went to the back of the router's queue

With 1 to 3 mended, `two-down` passed with a `healed_s` of 91. Its last 35,000 calls, all of one session, came at about 2,000 every ten seconds or more.
A gateway gives a call up after 10 s, and the client sends it again. So in a longer outage the oldest calls were behind the newer ones. The service held the
newer ones for 5 s and answered `Gap`. The router looked for a lower number only among the first 1,024 calls, and its throttle sent the first 16 of the queue, which could not run.

The router now keeps each session's calls in the order of their numbers (`router/flow.go`), which also replaces that search. The client paused for up to 1 s before
it resent a call that had just waited for 10; now it resends such a call at once.

## Wrong guesses

- *The transport's redial, the registry's timers, the lobby.* Redials are at most 100 ms apart. The lobby holds calls only while the group has other work, so it
  changes which call is last, and not when. None of them was changed.
- *The gateway's limit on calls in flight.* It is 524,288, and the largest backlog was about a fifth of that. A change to the client for it was taken out again.
