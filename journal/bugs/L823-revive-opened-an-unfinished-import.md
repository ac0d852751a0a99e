# L823: `revive` opened an unfinished import as an empty service

**How it showed.** A group was lost during an import. After `revive --resume` the service answered from an empty state, and `import` could not be run again. If the backup had part of it, it could never be resumed, and stopped all backups.

**The cause.** What a service waited for was guessed from two flags and from whether it had ever been revived. That left no way to be both revived and an unfinished import.

**The fix.** A service has one phase (`host/phase.go`). A revival that finds part of an import ends in the phase of an import. So does one of a service that began as an import and is newer than the backup. It then takes `import` again, wherever the revival has put it, and holds up no backup.

**What it costs.** An import that had finished after the backup also stays closed until it is run again, or deleted. It used to begin empty.

**The tests.** `host`: `TestARevivedImportStaysClosedUntilItsDigestIsChecked`. `e2e`: `TestAnImportThatIsNewerThanTheBackupIsRunAgainAfterARevival`.

**Found by** a model that tested backups and had written none of the code.
