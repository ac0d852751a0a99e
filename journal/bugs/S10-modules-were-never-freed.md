# S10: modules were never freed

**How it showed.** After about 500 builds, or 78 requests with a `deploy` token, the registry held 1 GiB of modules, and no new code could ever be deployed.

**The cause.** Neither the registry nor a group ever removed a module.

**The fix.** A module is in use while a living service, a move of one, or a pending command names it. When the registry needs room it forgets the
oldest others, so an old hash stays usable for as long as can be. It takes a group's unused modules back whenever one of that group's services is
upgraded or deleted, and when the group has refused one. Moves alone take none back, so a service that goes to and fro is compiled once.

A group says that a module is ready each time that it has loaded it again. Such a word could be taken for the answer to a later delivery, which the
group may refuse, and it would then own a service without its code. So it answers each `DropModule`, and until then the registry neither believes it
nor sends that module again. A deleted service needs no module, also when it is moved.

**The tests.** `TestModulesThatNoServiceUsesLeaveRoomForNewOnes`, `TestOnlyUnusedModulesAreForgottenAndTheOldestFirst` and `TestAnyInterleaving`, whose
groups now refuse, drop and reload modules (`registry`); `TestUnusedModulesDoNotEndAllUpgrades` (`e2e/misuse`).

**What it costs.** An upgrade or a deletion looks at every service once. Undoing an upgrade sends the old module again. It changes the registry's
state (`stateFormat`), what entries do (`entryFormat`), and the protocol.

**Attacked.** It held in 200 seeds that were changed so that over a third of the operator's commands are upgrades, each to a new module, among moves, deletes and all faults.
No replica, late or replaying, missed a module: the modules are part of the state that it replays from.

**Found by** the independent reviews of `f65167d`.
