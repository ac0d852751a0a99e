# P5384: a whole early answer was held until its request's timeout

No release had this.

**Found by** a model that tested [L5300's fix](L5300-a-body-was-not-sent-after-an-early-answer.md), and had written none of the code.

**How it showed.** A server answered 202 at once, never read the body of 1 MB, and kept the connection. `Replied` came after 30 s.

**The cause.** The answer waited for the end of the writing, which had no bound but the timeout.

**The fix.** Once nothing could be written for 2 s, the answer is given. The writing goes on until the timeout, so a server that is only slow still gets all. To stop it would have cut that server's body short.

**The cost.** Such a request no longer has a flight, so a gateway that stops does not wait for the rest of its body. A tenant may have 64 of them at a gateway, and the answers of any more wait for a place.

**The test** is `TestAnEarlyAnswerIsGivenThoughItsServerDoesNotReadYet` in `web`.
