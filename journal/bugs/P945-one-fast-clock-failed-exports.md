# P945: one gateway's fast clock still failed every `export`

**Found by** a model that tested the clients and had written none of the code.

**The cause.** The fix of P813 tried the next gateway after the status 401. `Export` is a stream, whose errors come in the body, with the status 200.

**The fix.** A gateway that turns an export away also sets the header `Meridian-Code`, and the client goes by that alone.

**The cost.** None is known.

**The test.** `TestAnExportGoesPastAGatewayThatRefusesItsToken`, in `internal/gateway`.
