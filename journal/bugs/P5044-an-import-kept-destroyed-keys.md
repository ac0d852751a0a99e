# P5044: an import kept a destroyed instance's keys

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** An instance with 300,000 keys destroyed itself, and its class was exported at once with `--data-only`. The import kept 281,571 of them for good, though no call could read them.

**The cause.** A timer of the host's erases such keys in pages, and an export has no timers.

**The fix.** The importer sets that timer for each instance whose head says that keys are left. It runs once the partition is open. A partition gets at most 1,024 in this way, and any further instance is erased at its next message, as before.

**The test** is `TestAnImportGoesOnErasingADestroyedInstance` in `host`.
