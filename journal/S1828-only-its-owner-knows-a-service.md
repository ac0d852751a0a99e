# S1828: without the registry, a service that only its owner knows is not found

Open. No answer is wrong.

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it shows.** One of two groups is down while a service is deployed on the other. It comes back after the registry has gone down. A gateway's first call to that service waits, and is `unavailable`.

**The cause.** Without the registry, a gateway believes a row only if two groups give it.

**Options.** These were only reasoned. If it believed one group, a stolen key could draw any address's calls. If the stale group took the row from the owner, that would be the same.
So the registry would have to sign each row, with its access, by a key that gateways keep through restarts. That changes what groups save, and was not built.

**The test.** `TestAServiceThatOnlyItsOwnerKnowsIsFoundWithoutTheRegistry`, in `router`, is expected to fail. A fix must also give its row that signature.
