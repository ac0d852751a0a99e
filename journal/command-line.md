# What the commands print, and how they wait

These choices were reasoned about, and then tried on a loaded grid. None was a matter of speed.

**JSON.** Protobuf's own JSON would have cost nothing, and would match the API. But it leaves out zeros, so a service on
group 0 has no `group`, and it quotes 64-bit numbers, so `jq` compares sizes as strings. Scripts are the only readers of
`--json`, so sixty lines of reflection print zeros, numbers, seconds and hex instead. The names are still the API's.

**Plans** are TOML with one move to a line and the forecast in comments, so that they can be reviewed as a diff. Each move
names its source. Without that, a plan approved on Monday could undo what the autopilot did on Tuesday. The check is made
by the command, just before the order, and not in the registry's log: it catches a stale review, not a race.

**Resending.** Every order and deploy gets a random key, so the command can send it again until `--timeout`, saying what it
waits for, and never does anything twice. The exception is a gateway that has never answered: we took that for a mistake in
the command line more often than for a fault, and fail at once.

**Import** reads the whole file before it creates the service, because an address is never used again, and a file found to
be damaged half way would burn it. Its key is derived from the address and the digest, so a second try continues the first.

**The guides are tests.** Their shell blocks are run as they stand, against real processes. Faults that a page only
describes are set up by comments that readers don't see.

We first printed a line of progress as soon as an order was given. Most orders of small services end within 30 ms, so logs
filled with "waiting for group 1 to begin". A pipe now gets its first line after two seconds.
