# L271: a gateway whose disk hung let revoked tokens go on

**How it showed.** With the write of its list held up, a gateway that could reach the registry went on taking a revoked token's calls, for as long as that lasted.

**The cause.** One goroutine asks for the list, saves it, and then ends the tokens that are on it or have expired. It waited for the disk without a bound, and so neither ended tokens nor asked again.

**The fix.** Another goroutine writes, one list at a time, and is waited for only for 250 ms in each round. A list that has changed meanwhile is written next, also if the registry has gone down since.

**The test.** `TestATokenIsRevokedWhileTheGatewaysDiskHangs`, in `internal/gateway`.

**What it costs.** With a disk that slow, a token is refused before that is saved. A gateway that then crashes has its older list until the registry answers, as after any write that failed.

**Attacked.** Broken on real processes, and mended. Once any node had been replaced, the gateway waited for its disk to take the list of peers, and every handshake waited behind that. So it lost the registry,
and took a revoked token's calls until its lease ended. A gateway now waits a second for that file, and then goes on as it does on a full disk (`TestAGatewayGoesOnMeetingNodesWhileItsDiskHangs`).

**Attacked again.** With a gateway's syncs hanging, a replica of the registry or of a group was replaced, and the registry then restarted node by node. All 8 revoked tokens were refused within 1.3 s, and still were after the disk was mended and the gateway restarted without the registry.

**Found by** a model that had written none of the code, by reading.
