# P814: a gateway that restarted while the registry was down turned away all web pages

**Found by** a model that tested tenants and had written none of the code.

**The cause.** A gateway had the tenants' origins only in memory.

**The fix.** It keeps them in `origins.json`, with a checksum, and goes by that until the registry has answered. A damaged file counts as none.

**The cost.** A write for each change of origins. An origin that was removed while the gateway was down is allowed until it hears from the registry.

**The test.** `TestOriginsOutliveTheRegistryAndTheGateway`, in `internal/gateway`.
