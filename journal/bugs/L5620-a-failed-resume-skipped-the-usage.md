# L5620: `revive --resume` skipped the usage of a group that had only deleted services

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** The command failed with "no service was revived", and `usage` had 1 call of 8.

**The cause.** Any error of the resume ended the command before [its last step](L5561-a-revival-lost-deleted-services-usage.md).

**The fix.** That step follows every run that has loaded the backup. Such a run may also resume no service without failing.

**The test.** `TestARevivalKeepsTheUsageThoughItResumesNothing`, in `e2e`.
