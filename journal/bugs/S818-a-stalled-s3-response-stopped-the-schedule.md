# S818: one stalled response of S3 stopped the schedule

**How it showed.** A server sent half of an object, and kept the connection open. `backup --every` took no more backups, and said nothing.

**The cause.** Only the wait for headers had an end. A body that was cut short wasn't asked for again either.

**The fix.** The transport reads each answer whole, and ends a request that has moved less than 4 KiB in a minute, in either direction. The S3 client then makes it again, ten times in all.

**What it costs.** One more copy of each object that is read.

**The tests.** `place`: `TestARequestWithoutAWholeAnswerOfTheServersIsMadeAgain`, `TestAPutThatTheServerStopsReadingIsMadeAgain`.

**Found by** a model that tested backups and had written none of the code.
