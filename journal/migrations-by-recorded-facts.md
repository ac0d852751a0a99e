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
A third is the plan of a module that the lists don't name. If the rows don't name it either, it [counts as new](bugs/L5544-an-unnamed-module-counts-as-new.md).

## Where no record states the plan

Twice the registry tried to work out from its rows what a class had done under 409739d9. First it compared modules, and [L5441](bugs/L5441-a-revived-class-skips-a-lost-migration.md) was three ways round that. Then it replayed the rows by that format's rule, and
recorded lost migrations as owed, with `--skip-lost` to give them up. A tester found ten more faults, from [L5600](bugs/L5600-a-revival-brought-a-migration-back.md) on. The rows have gaps, no names, and nothing of what a revival passed on.

Both are deleted. The registry believes only what a partition that was never revived has on record as a module's last plan. Otherwise it refuses, lists the migrations that it knows, and takes the plan from `--in-force`.
After a whole revival it believes none, until a statement comes without `--migrate`. A statement passes the guards about plans, so no two of them can block each other.
One inference is left, for going back one release: if the last release was new code, format 27 changed nothing but to add its migration.

| rejected, by reasoning | why |
|---|---|
| One flag that says "I know", and then the ordinary rule | Format 27 went back by another rule, so the same commands would give other plans. And the second lost migration would be unguarded |
| State the lost migrations too, in one command | They would get no trial. A misspelt one would be in force, and instances born meanwhile would later run the real one |
| Name a rerun by its label | Only a hash of that is recorded, so the refusal couldn't list it |
| Ask after a partial revival too | The other partitions have the record |
| Refuse every upgrade of one partition until the history is known | The command of 409739d9 sends only those. It still works for new code, if the rows prove that |

It costs a question where the replay was right: going back more than one release across the rollout, and any whole revival of an upgraded class before its first `upgrade --class`. A wrong statement is obeyed.

## Wrong guesses

- The module that format 27's last migration had left was to keep the plan before that migration. The model showed that one upgrade could also go back, or return, and so change that plan. Hence the proof needs new code.
- A partition with no migrations was to store nothing. Its export then forgot the modules before the first migration, and going back to those failed after an import.
- A revived partition was to keep its backup's plan until the next upgrade. But its module's plan may have grown since, and instances born meanwhile would have been migrated though they had the new form.
- The answer to `--lacking` was to be kept only in the partition. An older backup would have undone it, so the registry keeps it too.

## The model

[`migration_model_test.go`](../internal/testing/e2e/migration_model_test.go) shares no code with the product. Its stories have random upgrades, goings back, misspelt names, upgrades of one partition, destroyed instances, imports and two revivals.
18 run on real processes, for services and classes, and 400 without partitions or revivals in `sdktest`. It was written just after the code, and found no fault in it: the wrong guesses above were found by reading.

That model has no class of 409739d9. [`earlier_class_model_test.go`](../internal/statemachine/registry/earlier_class_model_test.go) draws 3,000 pasts under that release, with labels, gaps, imports, upgrades of one partition, and whole or partial revivals by either release.
Each upgrade must give the plan that was meant, or be refused, and then statements must lead to that plan. Ordinary use must get no question. With the replay, 134 pasts got a wrong plan, and in 309 one partition was left to guess.
Its first version had none of those pasts, and passed. It drives only the registry, so it checks plans and not instances.
It also lacked moves, an export after a revival, and a partition that begins empty after an upgrade was cut short. A tester found [L5660](bugs/L5660-an-import-believed-a-backups-plan.md) to [L5664](bugs/L5664-a-moves-old-row-proved-a-wrong-plan.md) there, and it now has them.

## What it costs

- Each upgraded partition stores about 40 bytes for each of its last 16 modules, and its migrations' names. That counts toward the tenant's bytes.
- A message reads one pair for migrations, as before. Its speed was not measured again.
- A service that reuses a migration's name needs `--again`: see [L4005](bugs/L4005-a-rebuilt-module-migrated-again.md).
