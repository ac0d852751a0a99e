# A cut between a leader and a gateway

**The problem.** The followers still hear such a leader, so it stays in office, and they go on naming it to the gateway. The group
was unavailable through that gateway for as long as the cut lasted. The Go client leaves a gateway that gives it no outcome for 5 s,
but outcomes from a healthy group kept it there.

**Options.** Only the last was built.

- *The leader gives way*, as it does [when it can't reach a group](a-stranded-leader.md). Every caller would pay an election for one
  gateway's trouble, and two gateways with different cuts could pass the lead back and forth.
- *The client picks a gateway for each service.* That does nothing for plain HTTP, for commands, or for the only gateway.
- *Followers forward whatever they get.* Outcomes would still leave by the cut link, and a stale follower could forward in a loop.
- *Any replica of any group relays.* That would get round the most cuts. But the leader has only the relay's word for the sender,
  so one stolen replica could command the registry as a gateway.
- **A relay that the gateway chooses: a follower, or another gateway.** It wraps whole frames, so calls, commands and questions need
  no code of their own, and the clients need no change. It is one hop, so it can't loop, and the leader trusts those nodes already.

The router takes a path only when the leader has answered a probe by it, which shows that it works both ways. The first design took
any frame from the leader as a sign of health. But replies that were put off keep coming through a link that is cut only toward the
leader, and with that rule `TestACutToALeaderIsFoundWhileItsOutcomesStillCome` fails. So a busy leader is now probed twice a second.

Relays are tried after 1 s, and no sooner, because a change of path resends all of the group's calls: a leader that is merely slow
should not get that on top. A question about a replica's health takes no relay, so `status` shows the cut.

**Figures.** The longest wait after a silent cut, on real processes, on a machine with a load average above 100 on 32 cores. One run of each.

| | before: Go client, HTTP | after: Go client, HTTP |
|---|---|---|
| the only gateway, cut from the leader | timed out after 60 s, and after 30 s | 1.1 to 1.2 s for both |
| one of two gateways, cut from the whole group | 10.1 s, and timed out after 30 s | 1.1 to 1.2 s for both |

On real processes a cut only toward the leader cost 1.04 s, and one only toward the gateway 1.02 s. In the simulation the first call takes 1.17 s, whichever way the link is cut.
