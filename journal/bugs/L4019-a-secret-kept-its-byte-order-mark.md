# L4019: a secret's byte order mark was kept, and sent to the server

Every request got 401, and no command shows a secret.

**Found by** a model that tested the commands and had written none of the code.

**The cause.** `secret set` didn't decode its input as the other text files are.

**The fix.** It does, and refuses input beyond its limit, which it used to cut. A gateway refuses a secret that holds the mark. `--ca`, a gateway's public certificate and key, and `token.key` had the same mistake: package `pem` skips the first block after a mark.

**The tests.** `cli`: `TestASecretIsReadAsWindowsSavesIt` and `TestACAIsReadAsWindowsSavesIt`. `egress`: `TestASecretOpensOnlyAsItWasSealedAndNeedsTLS`.
