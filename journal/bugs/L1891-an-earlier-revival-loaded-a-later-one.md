# L1891: a stalled `revive` loaded a service that had been revived again

**Found by** a model that looked for [L1890's](L1890-two-revivals-loaded-different-backups.md) mistake elsewhere, on real processes.

**How it showed.** A run with `--id 1` stalled. The service's new group was lost too, and revived from backup 3. The first run went on, and both exited with 0. The service had backup 1's data and code.

**The cause.** Neither a page nor the upgrade to the backup's code said which revival it was for.

**The fix.** Both carry the service's count of revivals. Its group refuses a page with another count, and the registry such an upgrade.

**What it costs.** Two fields in the API, and three bytes in a page.

**The test.** `TestARunOfAnEarlierRevivalLeavesALaterOneAlone`, in `e2e`.
