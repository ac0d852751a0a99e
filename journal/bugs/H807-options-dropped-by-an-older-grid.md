# H807: an older grid silently dropped the new program's options

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** On a grid of d62a20c, `token create --service` made a token for every service, and `move --stage` moved the service. Both exited with 0.

**The cause.** The options are new fields of old requests, which an old gateway ignores.

**The fix.** A gateway names its formats in each response of the API. Before its first change a command reads those, and refuses if they are older than its own, or absent. A list of the new fields would be kinder, and one would be forgotten. So `cli/older.go` lists what is safe, and all else is refused.

**What it costs.** One more query for each command that changes something. Until the rollout, changes and `can-stop` need the grid's own program. A program that uses the API directly has to check the header itself.

**The test.** `TestThisProgramChangesNothingOnAnOlderGrid` (`e2e/upgrade`).
