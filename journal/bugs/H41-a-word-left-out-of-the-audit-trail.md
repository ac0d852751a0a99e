# H41: `trust-disks` was left out of the audit trail while the registry was down

**How it showed.** security.md says that every change through the API is in the audit trail. A word that was given while the registry was down, as after a power cut, never got there. It is the one command that can lose confirmed calls.

**The cause.** The word goes straight to the replicas, and the gateway then tried for 2 s to tell the registry.

**The fix.** The gateway keeps such a record, and one of an export or an import, and sends it under one key until the registry has it.

**The test.** `TestAWordThatIsGivenWhileTheRegistryIsDownIsAudited`, in `internal/gateway/admin`.

**What it costs.** The record has the time of its arrival. Up to 1,024 wait. No format changes.

**Attacked.** The records waited in memory, so a gateway that stopped before the registry was back lost them, and a second power cut is likely enough. Now each has a file in the gateway's folder, from before the request is answered
until the registry has it (`TestAWordIsAuditedThoughItsGatewayDiesBeforeTheRegistryIsBack`). That costs an export or an import two flushes. A gateway that loses its disk, or has no space, still loses what waits.

The files held on real processes too: with the registry paused, the gateway was stopped gracefully twice, and the word was then in the trail once.

**Found by** a developer, in the way that is told above.
