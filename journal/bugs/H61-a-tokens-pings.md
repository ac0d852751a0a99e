# H61: a token's pings had no bound

**How it showed.** It was what was left of [H1](H1-strangers-take-a-gateways-memory.md). After one request with any valid token, however low its rate, a connection of HTTP/2 was read as fast as it could send. Pings take a fifth of a core for each MiB a second.

**The cause.** The server answers them by itself, inside TLS, so the gateway can count only bytes. It did so only for strangers.

**The fix.** Such a connection owes each byte that is read from it. A request that is let in repays 4 KiB, and its body as the handler reads that. Beyond a debt of 64 KiB the connection takes turns with the token's others, at 1 MiB a second.

**The tests.** `TestATokensPingsAreReadSlowly`, and `TestATokensCallsNeedNoTurn`, in which no turn ever comes. Both are in `internal/gateway`.

**What it costs.** The bodies of some refused requests, and headers beyond 4 KiB, are read at that pace too. The server reads at most 64 KiB ahead of a connection's handlers. No format changes.

**Attacked.** On real processes, against a build without the fix. Nothing deadlocked, since a turn always comes. 90 streams of 1 MB on one connection were as fast as before, and bodies that came a byte at a time took twice as long.
It broke for a client that is over a limit: [S175](S175-refused-bodies-hold-up-a-connection.md). Large downloads and TLS were not run.

**Found by** a developer, in the way that is told above.
