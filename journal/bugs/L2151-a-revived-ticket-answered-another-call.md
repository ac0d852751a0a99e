# L2151: a revived service's old ticket answered another call

**Found by** a model that attacked [L2081's fix](L2081-a-revived-call-got-another-calls-outcome.md) and had written none of the code, on real processes.

**How it showed.** A service was revived, stored a ticket, and was backed up. The grid was restored to before that revival, lost the group, and revived it from the later backup with `--id`.
A new deferred call got the same ticket, and with it the reply that was meant for the old one.

**The cause.** A revived service numbers its tickets by its count of revivals, which the restore had taken back. The same could happen to an imported service whose data came from a grid where it had been revived.

**The fix** (`inherit`, in [`host/revival.go`](../../internal/statemachine/host/revival.go)). If the backup's last ticket is not below the new ones, those begin at a far and random number, as an import's do.
To refuse such a backup was the other option. That would have left the import's case.
Random numbers don't repeat in that way, since their seeds have the time.

**What it costs.** Nothing that was measured.

**The test.** `TestARevivedServiceGivesNoTicketThatItsBackupMayHold`, in `host`.
