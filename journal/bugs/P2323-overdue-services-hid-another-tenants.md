# P2323: one tenant's overdue services hid another's from its metrics

**Found by** a model that tested deferred replies and had written none of the code.

**How it showed.** A tenant's `status` named its service with a forgotten reply, and its `/metrics` did not. Another tenant had eight older ones in that group.

**The cause.** A group named eight services, and the asker's first. But a gateway keeps one status for all scrapes, and then hides what each may not see.

**The fix.** A group names eight of each tenant's. Asking the grid anew for each tenant's scrape would have had every replica answer each of them.

**The test.** `TestOneTenantsOverdueRepliesDoNotHideAnothers`.
