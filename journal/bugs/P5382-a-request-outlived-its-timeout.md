# P5382: without the registry a request outlived its timeout, and was sent long after

No release had this.

**Found by** a model that tested [P4302's fix](P4302-a-gateway-without-rules-rejected-requests.md), and had written none of the code.

**How it showed.** No gateway had a tenant's rules, and the registry was paused for 40 s. Requests with a timeout of 5 s had no outcome, and were sent when it returned.

**The cause.** A gateway without the rules gave the request back, and each new offer began the timeout anew. The test that required an end had been changed to accept that.

**The fix.** A gateway again holds such a request, and rejects it at its timeout. P4302 is mended where it began: a leader tells all gateways to expect a tenant whose request it offers, and each fetches the rules while it can. An older gateway ignores that instruction.

**Other options,** which were not built. Counting the time in the group needs a stored field. Giving a request back only a few times leaves the rest to chance, since gateways are drawn at random, and costs a commit for each try.

**The cost.** For a minute after a tenant's request, every gateway asks the registry twice a second for its rules, and not only those that have had one. A gateway that has started since the tenant's last request has no rules in an outage, and rejects its share of the requests, as in 409739d9.

**The test** is `TestRulesAreNewEnoughAndOutlastTheRegistry` in `egress`, which is again as in 409739d9.
