# Migrations run once, by recorded facts

**The problem.** Testers found fourteen bugs in migrations, and seven silently spoiled data. Each partition had its own list, and an instance only a position in that. The command compared lists and modules,
and concluded what had been taken back, missed or outgrown. Each fix of one case ([L2240](bugs/L2240-a-class-ran-a-migration-twice.md), [L2241](bugs/L2241-a-migration-that-was-taken-back-returned.md), [L2324](bugs/L2324-a-revived-partition-missed-migrations.md)) had added a guess, and the next bugs were in those.

## The design

| who | records |
|---|---|
| the registry | a class's migrations, and for each module the **plan** that is in force with it |
| a partition | its present plan, and its last 16 modules' plans, among its data |
| an instance | the set that it has run, or was born with |
| a plain service | the runs that its data has had |

The rule is `History.Next` in [package `migrations`](../internal/protocol/migrations/history.go). A partition gets a module and its plan in one row or one order, also at a revival.

## The options

Only the chosen ones were built. The others were rejected by reasoning.

| question | rejected | chosen |
|---|---|---|
| Where is the truth? | Only in the partitions, with the command passing on the newest. A class that is wholly revived would forget it, and the API could split it. Only in the registry: backups and exports would lack it | The registry decides, and the data has a copy |
| A set, or an order? | A set, run in the order of first appearance. After A, back, B, A, a sleeper would run A then B, and an awake instance B then A | Each module has an ordered plan |
| What does a new module inherit? | The plan of the latest upgrade. One partition that went back would then take a migration back for all | What all partitions' last upgrades agree on, or else a refusal |
| Does every upgrade go through the mailbox? | One path, but an upgrade without a migration would wait behind backlogs, and for a revival's resume | Only a trial does |
| How does a migration get its own step? | Commit it, and then put the message back. That restores a timer which it has cancelled. Put the message back first: a failure would then have to be saved for the next step | Run it, put the message back, and then commit |
| Is a plain service a class of one? | Wholly. It would then need every old migration in all later code, and an upgrade could run several that nobody named | It shares only "once, whatever the module". After a revival its upgrades are repeated, as before |
| How are lists of format 27 converted? | At the rollout. But the digest covers them, the registry can't read them, and backups and exports bring them back at any time | They are read as they are. The first `upgrade --class` takes them to the registry |

A migration keeps its place when a list is converted, so no instance's head is rewritten. A head keeps its layout too, unless its set has a gap.

## What can't be known

Format 27 lost two facts: whether a partition that lacks a migration began empty, and the name of a migration that was taken back and replaced. The grid refuses in both cases. The first needed one flag, `--lacking`.
A third was thought to be lost beyond notice: the plan of a module that the lists don't name. The registry's earlier rows show such a module, so its plan is [replayed or refused](bugs/L5320-going-back-after-a-rollout-dropped-a-migration.md).

## What a revival has lost

A class that is wholly revived before the registry has its history loses the names of its later migrations. The first guard asked at each upgrade whether that module followed a lost one, and [L5441](bugs/L5441-a-revived-class-skips-a-lost-migration.md) was three ways round it.
Now the loss is a recorded fact too. The registry finds the earliest row that can have left the partitions as they are, and what later rows put in force is **owed**, in order. While anything is owed, the class gets no module or plan that its history lacks, except by an upgrade that repeats the oldest or gives it up.

| rejected, by reasoning | why |
|---|---|
| Refuse while the rows name a run that the history lacks | Nothing ends that for an operator who gives it up. It also takes a name that format 27 erased for a loss, and misses a migration that the backup has as taken back |
| Take going back by hash for giving up | Repeating the lost upgrades in order looks the same, and a migration that came with no new code has no module to go back to |
| `--lacking spare` for giving up | An answer to one question would silently answer the other |
| Prove a module's plan by its neighbour's ([P5442](bugs/P5442-no-way-back-after-an-earlier-way-back.md)) | One more special case, where format 27's whole rule is one short loop |

## Wrong guesses

- A new build that repeats a lost migration was to get the plan that the rows prove. That could drop an undoing, so it inherits the present plan. Looking into that found [L5540](bugs/L5540-a-new-build-after-going-back-migrated-twice.md).
- A partition with no migrations was to store nothing. Its export then forgot the modules before the first migration, and going back to those failed after an import.
- A revived partition was to keep its backup's plan until the next upgrade. But its module's plan may have grown since, and instances born meanwhile would have been migrated though they had the new form.
- The answer to `--lacking` was to be kept only in the partition. An older backup would have undone it, so the registry keeps it too.

## The model

[`migration_model_test.go`](../internal/testing/e2e/migration_model_test.go) shares no code with the product. Its stories have random upgrades, goings back, misspelt names, upgrades of one partition, destroyed instances, imports and two revivals.
18 run on real processes, for services and classes, and 400 without partitions or revivals in `sdktest`. It was written just after the code, and found no fault in it: the wrong guesses above were found by reading.

That model has no class of 409739d9. [`earlier_class_model_test.go`](../internal/statemachine/registry/earlier_class_model_test.go) draws 600 pasts under that release, and drives the registry through goings back, revivals and repeats.
It was written before the fix. Of 500 pasts, the old code skipped a lost migration in 112, refused a repeat in 36, and refused or misplanned a way back in 5. With 6,000, it also found two faults in the first draft of the fix: a repeat's second partition was refused, and one upgrade could pass over an owed migration.

## What it costs

- Each upgraded partition stores about 40 bytes for each of its last 16 modules, and its migrations' names. That counts toward the tenant's bytes.
- A message reads one pair for migrations, as before. Its speed was not measured again.
- A service that reuses a migration's name needs `--again`: see [L4005](bugs/L4005-a-rebuilt-module-migrated-again.md).
