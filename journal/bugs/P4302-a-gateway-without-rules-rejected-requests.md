# P4302: while the registry was down, a gateway that had not yet sent for a tenant rejected its requests

**Found by** a model that tested requests to the outside on real processes, and had written none of the code.

**How it showed.** Of 30 requests, 11 or 12 were `Rejected` at their timeout. The other gateway, which had the rules, sent the rest.

**The cause.** A gateway fetches a tenant's rules at its first request. Without them it held the request until that timed out.

**The fix.** A leader that offers a request tells all gateways to expect its tenant, at most once a second, and each fetches the rules. A first fix gave such requests back, and caused [P5382](P5382-a-request-outlived-its-timeout.md), which has the options and the cost.

**The tests** are `TestEveryGatewayIsToldToExpectATenantThatMakesRequests` in `replica`, and `TestRulesAreFetchedForATenantThatHasUsedAnotherGateway` in `egress`.
