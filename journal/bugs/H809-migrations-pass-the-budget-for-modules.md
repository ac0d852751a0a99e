# H809: upgrades with migrations go beyond the budget for modules

**Found by** a model that tested services and had written none of the code.

**How it showed.** Eight upgrades with `--migrate`, side by side, took one tenant to 152% of a group's budget.

**The cause.** A module was vetted when its migration was sent, but counted only when the owner had answered.

**The fix.** The module of a waiting migration counts for its group, for its holder's half of that, and for the holder's part of the registry's room.

**What it costs.** Until the migration ends, both the old module and the new one count.

**The test.** `TestTheModulesOfWaitingMigrationsCountAgainstTheBudget` in `registry`.
