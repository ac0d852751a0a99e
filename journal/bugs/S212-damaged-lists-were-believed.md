# S212: damaged lists of revoked tokens and retired groups, and damaged audit notes, were believed

**How it showed.** With one bit flipped, `retired-groups.json` named a live group, which the node would refuse for good, as that list only grows. `revoked.json` lost a token, which a restarted gateway would let in until its
next fetch, or kept the gateway from starting. A note that waited for the registry would have gone into the audit trail under another's name.

**The cause.** None of them had a checksum.

**The fix.** As in [S210](S210-one-bit-in-a-list-of-peers.md): they have one, and a damaged file counts as lost. The registry gives both lists again, and until then the gateway
[lets nobody in](H15-a-new-gateway-lets-revoked-tokens-in.md). Another gateway's `revoked.json` can still be copied. One that is written by hand needs no checksum, and is given one at the next fetch.

**The tests.** `TestADamagedListOfRetiredGroupsRetiresNoOther`, `TestADamagedListOfRevokedTokensIsNoList`, `TestAListThatWasWrittenByHandIsGivenAChecksum` and
`TestADamagedNoteStaysOutOfTheAuditTrail` flip every bit in turn. `TestAGatewayFetchesADamagedListAgain`.

**What it costs.** The files' format changes. An earlier build's list of retired groups and its notes count as lost. A damaged note is missing from the trail, and the gateway's log says so.

**Attacked.** It held on real processes: a gateway with a damaged list let nobody in, and all lists healed. The notes for the audit trail were only read.

**Found by** a developer, among the siblings of S210.
