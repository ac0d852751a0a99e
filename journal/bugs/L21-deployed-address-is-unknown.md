# L21: a service was told that a deployed address is unknown

**How it showed.** `deploy` exited with 0 while another group was cut off from the registry, or down. A service of that group then called
the address, and got `ErrUnknownAddress`.

**The cause.** A handler's call is judged at once, by its group's own table. A deploy waited for the owner, and only a second for the others.

**The fix.** A deploy succeeds only when every group that isn't retired has acknowledged the rows, also one from which rows have been
withheld because it is far behind. Otherwise it says that the change is saved, and which group hasn't heard. An import waits in the
same way when it has opened its service, so a dead group doesn't keep a backup from being restored.

A group can't tell that its table is old, and a handler can't wait for the registry, so there is no cheaper place to mend this.

**The tests.** `TestAServiceIsNotToldThatADeployedAddressIsUnknown`; in the registry, the stories `keys` and `a-group-is-down`, and
`TestAGroupThatIsLongAwayIsSentOnlyItsOwnRows`.

**What it costs.** Availability: while any group is down, `deploy` and `import` wait until their timeout and exit with 1, though clients can call the
new service. The formats are those of [L20](L20-resent-command-is-done-again.md).

**Attacked.** The runbook was followed with two groups of four dead: import, `delete --dead`, `retire --dead`, and a deploy. That works, but the longer wait brought
[P13](P13-an-import-that-denied-its-digest.md). The story `a-group-is-down` had lost its check that other changes wait a second for the other groups, and has it again.

**Found by** the independent reviews of `f65167d`.
