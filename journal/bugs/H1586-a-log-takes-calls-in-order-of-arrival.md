# H1586: a group's log takes all tenants' calls in order of arrival

Open.

**Found by** a model that listed the manual's limits as bugs.

**How it shows.** One tenant sends small calls faster than the group can log them. Another tenant's call waits behind that burst.

**The cause.** A leader has one queue for its next entries. A few small calls may pass the rest there, but a steady flood takes those places too. Tenants take turns only after the log.

**Options.** A queue for each tenant would need the leader to take every frame apart, or gateways to send each tenant's calls in frames of their own. Neither was built.

**The test.** `TestATenantsCallDoesNotWaitForTheLogToTakeAnothersBurst`, in `sim`, is expected to fail.
