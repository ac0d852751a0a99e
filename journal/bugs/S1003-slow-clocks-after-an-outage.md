# S1003: slow clocks and an outage left a group refusing every call

**How it showed.** A group was down for 65 s, and two of its three replicas came back an hour behind. It refused calls as `bad_stamp`, though all gateways were right.

**The cause.** The time in the log loses each outage. It then lay between the slow clocks and the right ones, and was kept. [L826's fix](L826-replicas-wrong-clocks-fail-calls.md) let gateways and one replica correct only 10 s.

**The fix** ([`replica/wall.go`](../../internal/replica/clocks/wall.go)). They may take it forward by any amount if most replicas are far before the log's time, which no outage explains. **It costs** nothing while most replicas are right.

One slow gateway of two, with one slow replica, did the same. So a tie among gateways is broken in the same way: the half that is far before the log's time doesn't count.

**Replicas that are behind by less than the outage** still held their group back. It sees just the same after a shorter outage, if those replicas are right and the other clocks are ahead. A second reader saw that gateways which stay up can tell the two apart.

So a leader now tells each gateway the group's time. The gateway carries that on by its monotonic clock, and sends it back with each probe. The kept time makes up what two witnesses say it has lost: two gateways, or one and a replica's clock.

- A gateway counts only as far as its own wall clock has come, so the group never gets further ahead than a gateway is.
- It doesn't count if the group has gone back by over 10 s since it last heard of it. Without that rule, a gateway that had been cut off put a corrected group an hour ahead again.
- A gateway that has measured a loss is told no new time until the group has made that up. Else the first witness would forget before the second is heard.

It costs about 20 bytes in each probe, and as many in its answer. On real processes, with an outage of 80 s and two clocks 70 s behind, calls got `bad_stamp` before and are served now (one run each).

**Open: the gateways have restarted too.** If all nodes have, no monotonic clock has run through the outage, and no rule can serve both cases. A service's time can't go back, so the group keeps the earlier time, and `status` names the clocks.
If only another group has stayed up, that could be a witness. That is not built.

**The tests,** in `sim`, are `TestSlowReplicasDoNotHoldAGroupBackAfterAnOutage`, `TestOneSlowReplicaAndOneSlowGatewayOfTwoDoNotHoldAGroupBack`, `TestReplicasThatAreBehindByLessThanTheOutageDoNotHoldAGroupBack` and those of `timed_outage_test.go`.
`TestSlowReplicasDoNotHoldAGroupBackAfterAnOutageThatNoGatewayHasTimed` is expected to fail.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
