# P942: one gateway's fast clock still failed a TypeScript client's calls that waited

**Found by** a model that tested the clients and had written none of the code.

**The cause.** The fix of P813 counted refusals of the token, and not the gateways that had refused it. A call that outlasts its attempts goes round the gateways, and met the same one again.

**The fix.** A refusal of the token is final once every gateway has refused it, or has been silent since one did.

**The cost.** None is known.

**The test.** `TestTheTypeScriptClientAgainstAModel/clockAndWait`, in `client`.
