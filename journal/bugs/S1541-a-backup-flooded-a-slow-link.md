# S1541: no backup ended over a slow link to the gateway

**Who found it.** A model that tested the operator's tools and had written none of the code.

**How it showed.** Four groups held 38 MiB each, and their gateway received at 20 Mbit/s. Every cut failed with "has not answered", whatever `--rate` said. Small calls waited for up to 8 s.

**Cause.** A backup asked for 16 pages of 1 MiB at once. The gateway gives each 5 s, and asks again after 1.25 s, which sent more copies into the full link.

**Fix** ([`backup/window.go`](../../internal/backup/window.go)). All groups share one window of pages. It begins at one, grows by one for each page that takes under 0.4 s, and is halved by each that takes over 1 s.
After a slow page the backup pauses, so that any second copy can pass.

Unchanged pages widen it too, or a backup with few changes would ask for them one by one. So a run of changed pages can still fail a cut. After that only large pages widen it, also in the next cuts.

The case now ends in 77 s, where the link needs 68 s, and its slowest call takes 0.4 s.

**What is left.** Each page, of up to 2 MiB, must still arrive within 5 s.

**What it costs.** Pages that are slow for another reason, such as one replica's disk, slow the reading of all groups.

**Test.** `TestABackupAsksForNoMorePagesThanItsLinkCarries` in `backup`.
