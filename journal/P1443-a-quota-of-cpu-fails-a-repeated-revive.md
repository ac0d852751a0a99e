# P1443: a tenant's quota of CPU makes `revive` fail

This bug is open.

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** One of a tenant's two revived services was resumed, and kept the tenant at its quota. `revive --resume` then exited with 1, and so did a repeated `revive --yes`. By reading, the other services are still loaded and resumed, but the backup's mark is not released.

**Cause.** The command sends its step to every revived service. `withinCPU` spares an operator's call only while the service awaits its backup or its resumption.

**Fix.** None has been tried. One idea: spare an operator's steps of a revival in every phase.

**Test.** None yet.
