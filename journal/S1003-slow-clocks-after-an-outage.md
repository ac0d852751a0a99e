# S1003: slow clocks and an outage left a group refusing every call

**How it showed.** A group was down for 65 s, and two of its three replicas came back an hour behind. It refused calls as `bad_stamp`, though all gateways were right.

**The cause.** The time in the log loses each outage. It then lay between the slow clocks and the right ones, and was kept. [L826's fix](L826-replicas-wrong-clocks-fail-calls.md) let gateways and one replica correct only 10 s.

**The fix** ([`replica/wall.go`](../internal/replica/wall.go)). They may take it forward by any amount if most replicas are far before the log's time, which no outage explains. **It costs** nothing while most replicas are right.

One slow gateway of two, with one slow replica, did the same. So a tie among gateways is broken in the same way: the half that is far before the log's time doesn't count.

**Open: replicas that are behind by less than the outage.** The group sees just the same after a shorter outage, if those replicas are right and the other clocks are ahead. Then it must not follow, since a service's time can't go back. No rule can serve both, so it keeps the earlier time, and `status` names the clocks.
A second reader found that this holds only if the gateways and the registry have restarted too. Otherwise they could time the outage, which is left to try.

**The tests,** in `sim`, are `TestSlowReplicasDoNotHoldAGroupBackAfterAnOutage` and `TestOneSlowReplicaAndOneSlowGatewayOfTwoDoNotHoldAGroupBack`. `TestReplicasThatAreBehindByLessThanTheOutageDoNotHoldAGroupBack` is expected to fail.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
