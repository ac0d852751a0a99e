# H15: a new gateway let revoked tokens in

**How it showed.** A gateway that started with an empty disk served a revoked token until its first fetch, and so for as long as the registry was down.

**The cause.** A missing `revoked.json` was taken for an empty list.

**The fix.** A gateway that has no list is not ready, and lets nobody in. A request waits 5 s for the list, and is then refused as `unavailable`. The first list is saved even if it is empty, so a restart needs no registry.

**The tests.** `TestAGatewayWithAnEmptyDiskLetsNoRevokedTokenIn`, `TestAnEmptyListOutlivesTheRegistryAndTheGatewayToo`.

**What it costs.** A new gateway serves nothing while the registry is down, except to `--pass`, unless it is given another's file. A gateway that comes back with an old list still goes by that until its first fetch. No format changes.

**Attacked.** It broke. The first list was not confirmed by the registry's log, so a leader that was deposed, or had yet to apply its last entries, could give one that lacked a revocation.
The first one now is, which costs one entry (`TestANewGatewayTakesNoFirstListFromALeaderThatIsBehind`). On real processes, new grids came up, and `status` and `trust-disks registry` worked after a power cut.
If the only gateway had lost its disk too, the two waited for each other. The first way out was to write an empty list by hand (`TestAnOperatorCanGiveANewGatewayAnEmptyList`), which let every revoked token in.
Now a gateway with no list accepts a *pass*: the token that a command signs for itself with the grid's key, and keeps nowhere. `replace` used one already, and `--pass` has any command do so. The API issues none.
`TestTrustDisksReachesTheRegistryThroughAGatewayThatHasLostItsDisk` shows it on real processes, and that a revoked operator's token stays out meanwhile. A token may have one more claim.

**`--pass`, attacked.** It broke twice. On a provisioned grid `--pass --dir FOLDER` said that there was no grid. It now takes the gateways and the authority from the plan. And with `MERIDIAN_ENDPOINT` set, it sent
that endpoint an operator's token for whatever local grid was in the default folder. With an endpoint it now needs `--dir` (`TestAPassGoesToTheGridInItsFolderAlone`). Another grid refused the pass.

**Found by** a developer, in the way that is told above.
