# S910: behind a load balancer, the Go client stayed with a gateway that was cut off

**Found by** a model that tested clients on faulty networks and had written none of the code.

**The cause.** A link left a gateway that gave no outcomes only if the client had several addresses. One address may stand for many gateways, and balancers leave open connections alone.

**The fix.** It connects again in any case.

**The cost.** While a group is down, a client with one address connects again every 5 to 10 s, as one with several does. Calls that are then on their way are in doubt, and may end as `outcome_unknown` instead of `unavailable`.

**The test.** `TestAGatewayThatIsCutOffIsLeftThoughThereIsOneAddress`, in `client`.
