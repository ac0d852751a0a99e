# L4002: a class's instance ran a migration twice, if another came after going back

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** A class got `to-cents`, went back, got another migration, and then `to-cents` again. An account of 5 euros had 50,000 cents.

**The cause.** An instance had only a position in its partition's list. So a migration that was taken back had to be erased when another followed, and its run was forgotten.

**The fix.** In [the new design](../migrations-by-recorded-facts.md) the list only grows, and an instance records a set. A list of format 27 may have such an erased record already. A new migration of that class then needs `--again`, since it may be the forgotten one.

**The tests.** `TestAnInstanceRunsWhatIsInForceAndNotBehindIt` in `host`, and `TestAGridMigratesAsTheModelDoes` in `e2e`.
