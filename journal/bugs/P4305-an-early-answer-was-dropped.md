# P4305: a request that was answered early was sent again, or called `Lost`

A server answered 413 to the head of a large request, and hung up. About half of those answers were never read.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** Go's transport gives up at a write's error, with the response unread.

**The fix.** Only the reader ends an attempt. And on a new connection of TLS, a body of over 32 KiB follows its head after 50 ms ([why](../one-attempt-one-request.md#an-answer-that-never-left)). A network can still lose an answer to a reset, and the request is then one whose connection has failed.

**The tests.** `web`: `TestAnAnswerThatComesBeforeTheRequestsEndIsRead` and `TestALargeBodyOnANewConnectionGivesItsHeadAStart`.
