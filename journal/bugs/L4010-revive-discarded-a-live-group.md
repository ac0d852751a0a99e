# L4010: a second `revive --yes` discarded the confirmed calls of a group that was alive

**Found by** a model that tested the operator's tools on real processes, and had written none of the code. It had been seen once before, and [not reproduced](../suspicions-about-backups.md).

**How it showed.** `revive` was interrupted once it had condemned a paused group. The group went on, and confirmed 1,000 euros of other services' calls. The second run exited with 0, and the account held 5.

**The cause.** Gateways shun a condemned group, so they see it as down. The registry can see it, by its acknowledgements, but skipped that check for a condemned group, and never made it at the step that gives the services away.

**The fix.** Both steps refuse a group that has acknowledged anything since this run probed it. The refusal says how to save the state: move the services off, stop the machines, and retire the group as dead. `status` says that gateways have given the group up.

The other way was to have all groups close their streams to it at the first step. It would then confirm nothing more, but its services could never be moved off, and a group that had only been paused would lose all since its backup.

**What it costs.** A retirement that has begun doesn't end while the group runs. `TestAGroupThatAnswersTheRegistryIsNotCondemned` demanded the opposite in its last step, which was this bug. The new test has that step, and demands that the retirement ends once the group is down again.

**What is left.** A group that other groups reach, while neither the registry nor the gateway does, still looks dead.

**The tests** are `TestACondemnedGroupThatComesBackIsNotRetiredUntilItIsDownAgain` in `registry`, and `TestACondemnedGroupIsNotSaidToBeSilent` in `health`.
