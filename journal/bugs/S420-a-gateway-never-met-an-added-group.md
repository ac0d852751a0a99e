# S420: without the registry, a gateway never met a group that had been added

**How it showed.** A gateway was down while a group was added, and came back while the registry was down. Calls to that group's services timed out until the registry was back, if no other gateway could relay them.
They did even with a relay, in a grid of two first groups of which one had been retired meanwhile.

**The cause.** A gateway begins with the first groups, and hears of others' addresses only from the registry. And a route needs two groups that agree, where it knew of only one that answered.

**The fix.** Each replica of a later group sends every gateway a probe, every 2 s (`introduce`, in `node/groups.go`). The gateway reads its address in its certificate, so it takes nobody's word, and probes that group from then on.
That gives the group no vote on a lease. [Replacements](S430-a-gateway-never-found-a-replaced-registry.md) do the same.

**What is left.** Such a gateway still needs [the word of all first groups](L34-a-retired-group-answers.md) that are not retired, before it sends any call.

**The test.** `TestAGatewayMeetsAnAddedGroupWithoutTheRegistry`, in `internal/gateway/admin`, on real processes.

**What it costs.** Those probes. While a gateway is down, those replicas dial it and ask the registry for its address, every 2 s.

**Attacked.** On real processes, a gateway was down while a group was added, one first group was retired and all machines of the other were replaced. It came back with no registry and no other gateway, and answered calls to the added group, 2 times of 2.

**Found by** reading.
