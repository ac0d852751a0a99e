# P4302: while the registry was down, a gateway that had not yet sent for a tenant rejected its requests

**Found by** a model that tested requests to the outside on real processes, and had written none of the code.

**How it showed.** Of 30 requests, 11 or 12 were `Rejected` at their timeout. The other gateway, which had the rules, sent the rest.

**The cause.** A gateway fetches a tenant's rules at its first request. Without them it held the request until that timed out.

**The fix.** Once the registry has been silent for a second, it declines the request. The group offers it again, to any gateway. If none has the rules, it now waits for the registry, however short its timeout.

**The test** is `TestRulesAreNewEnoughAndOutlastTheRegistry` in `egress`.
