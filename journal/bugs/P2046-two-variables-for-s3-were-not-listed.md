# P2046: a variable that the manual didn't list chose the S3 server

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set for another tool, a backup's requests went there, and none to `AWS_ENDPOINT_URL`.

**The cause.** The program prefers that variable on purpose, as AWS's own tools do, and also reads `AWS_DEFAULT_REGION`. The manual listed neither.

**The fix.** The manual lists both, and `backup --help` the first. The program is unchanged: ignoring the variable would send the backups of those who rely on it to another server.

**The test.** `place`: `TestTheManualListsEveryVariableThatABucketReads`.
