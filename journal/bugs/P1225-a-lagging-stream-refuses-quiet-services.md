# P1225: calls to a quiet service are refused for its neighbour's stream

Open.

**Found by** whoever fixed [S741](S741-a-backlog-in-streams-was-not-seen.md), as its price.

**How it shows.** A group's log can't keep up with the stream from another group, so that is over 1 s behind. Every client's call whose handler would add to that stream is refused, also if it calls a quiet service. D55 promises that a busy service's neighbours are spared.

**The cause.** A stream is one queue for all services. Senders take turns only beyond its first 2 MiB.

**What was tried.** A call was spared if its callee had under a quarter of the mean of its caller's unanswered calls. That needs nothing new to be saved, and spares nobody where all are owed a few, as in S741.
In the marked test's flood, made 8 s long, with 40 calls to the quiet service:

| | before | with it |
|---|---|---|
| refused, if they come through the flooding caller | 29 | 2 |
| the longest wait of those that were not | 6.6 s | 10.6 s |
| refused, if they come through another caller | 27 | 27 |

The marked test still failed. A call that is spared waits behind the whole stream, until its client sends it again. So it was not kept.

A fix has to know each callee's part of the stream, and let the small parts pass the rest. That changes what a stream saves.

**The test.** `TestCallsToAQuietServiceAreNotRefusedForItsNeighboursStream` (`sim`) is expected to fail.
