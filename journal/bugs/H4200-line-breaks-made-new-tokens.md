# H4200: line breaks in `?access_token=` made any number of tokens of one

A token with `--in-flight 2` held 200 subscriptions, and each spelling took memory for 10 minutes.

**Found by** a model that tested tokens and had written none of the code.

**The cause.** Go's base64 skips CR and LF even when it is strict. A gateway kept a bearer, with its own limits, for each text.

**The fix.** A token may hold only the characters of its format, so each of the grid's has one text. Space around one in a URL is trimmed, as it is in a header. A user's limits go by its subject, so it doesn't matter that ES256 has two signatures for each text.

**The tests.** `token`: `TestATokenHasOneSpelling`. `gateway`: `TestLineBreaksInAURLMakeNoFurtherToken`.
