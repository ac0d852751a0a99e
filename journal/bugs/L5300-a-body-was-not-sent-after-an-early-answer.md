# L5300: a large body was never sent to a server that answered first

No release had this in so plain a form, but 409739d9 cut 14 of 40 bodies of 300 KB short.

**Found by** a model that attacked [P4305's fix](P4305-an-early-answer-was-dropped.md), and had written none of the code.

**How it showed.** A server over TLS acknowledged a POST at once, and then read its body. It got no byte of 40,000, and the service was told `Replied` 200.

**The cause.** A large body follows its head after a pause. The answer came in that pause, and the connection was closed at once.

**The fix.** After an answer below 300, the sender finishes writing, within the attempt's timeout. Only an error's answer ends the writing early.
That left Node's server, which hangs up after its answer if the request says `Connection: close`. So none says that any more, unless [its body comes with its head](P5383-requests-used-up-a-gateways-ports.md).

**The test** is `TestAServerThatAcceptsARequestAtOnceGetsAllOfItsBody` in `web`.
