# L4005: a repeated upgrade migrated again, if the same folder was built otherwise

**Found by** a model that tested migrations on real processes, and had written none of the code.

**How it showed.** The same command was given twice, with two settings of Go. 5 became 50,000.

**The cause.** A service's runs counted only with their module, and were erased when that changed. An export had none.

**The fix.** A service runs a name once, whatever the module, and its export has the record. An upgrade that names such a migration and changes the module is refused.
To succeed and run nothing was rejected: a program that uses one name for each release would silently lose its migrations.

**What it costs.** Such a program needs `--again`, and so does going forward after a going back that undid the data. The black-box drill `migrations` was one, and now gives a label.

**The tests.** `TestAnUpgradeThatIsGivenAgainMigratesOnce` in `registry`, `TestAServiceRemembersItsMigrationsWhateverItsModule` in `host`, and `TestAGridMigratesAsTheModelDoes` in `e2e`.
