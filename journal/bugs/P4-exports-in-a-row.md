# P4: the 17th export in a row failed, and a finished import couldn't be run again

**How it showed.** In a loop over a busy group, the 17th export failed after 30 s. An import that was interrupted after the grid had taken its
digest failed the second time with "not a page of an exported service".

**The cause.** An export never gave its image back, and a replica pins 16, for 40 s each. An open service refuses pages, and the
command stopped at that.

**The fix.** An image lists its readers. Each export has a random name, so a repeated question counts once. A reader goes with its last
page, or when its gateway gives up, and an image with none gives way when its room is needed. An import whose pages are refused sends
the digest all the same, and succeeds if the service holds exactly the file's state.

**The tests.** `TestManyServicesOfABusyGroupAreExportedInARow`, `TestExportsThatAreGivenUpLeaveRoomForOthers`,
`TestAnImportThatWasInterruptedAtItsEndCanBeRunAgain`.

**What it costs.** Nothing. The protocol has two new fields.

**Attacked.** 24 exports of one service at once all succeeded, and so did imports that were killed, moved and run again. A resent digest broke: [P13](P13-an-import-that-denied-its-digest.md).

**Found by** the independent reviews of `f65167d`.
