# L2020: the TypeScript client returned part of a reply as the whole

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** Under Node 20, clients read replies of 1 MB through an nginx that compressed them and kept no connections. That nginx was killed 14 to 17 times.
In three runs, `call()` returned 27, 32 and 36 replies that were cut short, with no error.

**The cause.** The client believed the end of the stream. A proxy that compresses drops `Content-Length`, and Node's `fetch` reported no error when such a response, with `Connection: close`, broke off.

**The fix.** The gateway repeats the length in the header `Meridian-Length`. The client takes a reply of another length for a broken connection, and resends the call. In two runs with 17 kills each, all 816 replies were whole.
Problems and the console's answers are JSON, of which a part can't be parsed.

**What it costs.** A header on each reply over HTTP. The check needs both the new client and a new gateway.

**The tests.** `TestTheTypeScriptClientTakesNoPartOfAReplyForTheWhole`, in `client`, and `TestAReplyGivesItsLengthInAHeaderThatProxiesKeep`, in `gateway`.
