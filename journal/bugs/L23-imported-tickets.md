# L23: after an import, a stored ticket answered another caller's call

**How it showed.** A service had stored the ticket of Ann's call, and was exported and imported. Bob's call then got the same ticket, and Ann's news.

**The cause.** An export has a service's data, but not its count of tickets, and every service counted from 1.

**The fix.** An imported service counts from a number above 2⁶¹ that is drawn from its id and the time. So its tickets are not those of a deployed service, nor, but by a negligible chance, of another import in any grid.

**The test.** `TestATicketFromBeforeAnExportDoesNotAnswerAnotherCallAfterTheImport`.

**What it costs.** Such tickets take 9 bytes in a record. `entryFormat` changes.

**Attacked.** It held against a reading: an import of an import draws anew, and the count stays below 2⁶³. Its test fails without the fix.
On real processes one export was imported twice, and one of those moved, restarted, exported, imported and upgraded. No older ticket answered a call in any of them, and each waiting caller got its own reply.

**Found by** the independent reviews of `f65167d`.
