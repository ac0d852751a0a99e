# P2802: a key for users that Windows had saved was refused

`user-key add` and `token sign` refused a key with a byte order mark, or in UTF-16, as PowerShell's `>` writes it. The error asked for a first line that the file seemed to have. No release had this.

**Found by** a model that tested users' tokens and had written none of the code.

**The cause.** These commands read the file's bytes, while others use package `textfile`.

**The fix.** They use it too. `client.SignUser` and the API still take only plain PEM.

**The test.** `cli`: `TestAKeyIsReadAsWindowsSavesIt`.
