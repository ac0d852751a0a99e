# S1828: without the registry, a service that only its owner knows is not found

Open. No answer is wrong.

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it shows.** One of two groups is down while a service is deployed on the other. It comes back after the registry has gone down. A gateway's first call to that service waits, and is `unavailable`.

**The cause.** Without the registry, a gateway believes a row only if two groups give it.

**An attempt, which was not kept.** Once the registry and all groups had been asked, the gateway believed a row that only one group gave, if that named itself as the owner. That took 11 lines.
The marked test then passed, and so did every other test of `router`. But a thief with one replica's key of that group can send the very same answer, for any address whose true owner is silent, or that is unused.
He would get those calls and could answer them, and no test of `router` would notice. That trades an outage for wrong answers.

**Other options.** These were only reasoned. If the stale group took the row from the owner, that would be the same. A deed names only the service's number and its group, and so proves neither its address nor its access.
So the registry would have to sign each row, with its access, by a key that gateways keep through restarts. That changes what groups save, and was not built.

**The test.** `TestAServiceThatOnlyItsOwnerKnowsIsFoundWithoutTheRegistry`, in `router`, is expected to fail. A fix must also give its row that signature.
