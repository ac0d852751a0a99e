# L4017: a response that was cut short was `Replied`, with half its body

A server died after 50 of 100 rows of a response that had no length.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** Package `tls` turns a bare end between two records into the same `io.EOF` as a proper close. Without TLS nothing tells the two apart.

**The fix.** Such a response is `Replied` only after TLS's `close_notify`, and is otherwise `NoReply`, with its code and headers. That costs the body of every response from a server that sends no length, no chunks and no such alert ([the reasons](../one-attempt-one-request.md)).

**The tests.** `web`: `TestOnlyABodyThatIsKnownToBeWholeIsGiven`.

A model that attacked this fix objected that it breaks a server which was fine before: Python's `http.server` sends no length unless its handler does (P5303). RFC 9112 calls such a response whole without TLS.
The fix stays, since half a body as `Replied` is a wrong answer, and this is only a refusal. The changelog has the step.
