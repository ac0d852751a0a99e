# S1121: commands never left a gateway that was cut off from the grid

**Found by** a model that tested clients and had written none of the code, on real processes.


**How it showed.** With two gateways given, and the first cut off from all other nodes, `move` and `token revoke` failed after their whole minute. `status` called every group down.

**The cause.** Any answer of a gateway's own counted as a sign that it was of use, even UNAVAILABLE.

**The fix** ([`client/connect.go`](../../client/connect.go)). After UNAVAILABLE the next request goes to the next gateway. A gateway that isn't ready says so in a header, and so does a status for which no replica has answered. A request that only reads then goes on to the next gateway at once, and keeps the first answer in case none other comes.

**What it costs.** When the whole grid is down, `status` asks each gateway in turn.

**The test.** `TestRequestsLeaveAGatewayThatIsCutOff`, in `client`.
