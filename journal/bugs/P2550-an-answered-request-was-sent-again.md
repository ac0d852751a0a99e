# P2550: a request that was answered was sent again

Found by a model that tested requests to the outside on real processes, and had written none of the code. No release had it.

**How it showed.** A server sent its status and half of its body, and closed the connection. It got the request five times in the 3 s of its timeout, though the manual says that none which was answered is repeated. So did one whose `Content-Length` or `Transfer-Encoding` made no sense.
And a response with more than 16 KiB of headers was `Lost`, in the words of Go's transport, where the manual says `NoReply`.

**The cause.** Whether to try again went by a list of errors, some known by their words. Whatever the list lacked was taken for a failure of the connection.

**The fix.** It goes by what has come. The sender repeats nothing that has a response's head. Once the server has sent a byte, only a failure of the connection itself is worth another attempt. Headers that are too large give `NoReply`, with the code 0.

**The tests.** `egress`: `TestARequestWhoseResponseBreaksOffIsNotSentAgain`. `web`: `TestOnlyAConnectionThatFailsBeforeAnAnswerIsWorthAnotherAttempt`.
