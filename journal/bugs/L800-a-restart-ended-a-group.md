# L800: after `down` and `up`, a group with a tenant's quota never served again

**How it showed.** A tenant stored a sixth of its quota of bytes, and another group then got its first service. After an orderly restart every replica waited for "the build that wrote its log", which was the one that it ran.

**The cause.** `tenants.reporting` lists the tenants whose use may be worth a report. It was not saved. A running host dropped a tenant whose change was too small, by a measure that depends on the number of groups, and didn't look again when that number rose.
A host that was loaded listed all tenants. So its first entry sent a report that the first run of that entry hadn't, and no replay got the hashes in the log.

**The fix has two parts.**

- In format 25 (`deploy/repair-commit`), a loaded host lists only the tenants that a running one would have kept. That changes no entry, so it can replay a stuck group's log. It still differs if the number of groups rises within 100 ms of a report, and a checkpoint follows within that time.
- In format 26 ([`host/quota.go`](../../internal/statemachine/host/quota.go)), all tenants are listed again whenever the number of groups changes. The list then always has every tenant that is worth a report, and what else it has decides nothing.

**Options.** Deleting the list is simpler, but a grid may have 10,000 tenants, and every entry would visit each. Saving it needs a new key, for state that can be derived.

**What it costs.** A new format, so every grid needs a rollout. A group that is stuck needs one more build first.

**The tests.** `TestARestartChangesNoReportOfATenantsBytes`. `TestAGroupThatCannotReplayItsLogComesBackByTheRepair` gets a group stuck on a3ed2929, and follows the documented steps.
`TestATwinThatIsLoadedAfterEveryEntryAgrees` is for the whole kind: with the fix taken out 6 of its first 40 seeds fail, and with it 156 seeds showed no sibling. Its moves all go through the log, and it has no revivals or imports.

**Found by** a model that read the host's saved state and had written none of the code, on real processes.

The repair build and its test went with format 27: [older grids upgrade by way of 4810e2f4](../one-layout.md).
