# P1225: calls to a quiet service are refused for its neighbour's stream

Open.

**Found by** whoever fixed [S741](S741-a-backlog-in-streams-was-not-seen.md), as its price.

**How it shows.** A group's log can't keep up with the stream from another group, so that is over 1 s behind. Every client's call whose handler would add to that stream is refused, also if it calls a quiet service. D55 promises that a busy service's neighbours are spared.

**The cause.** A stream is one queue for all services. Senders take turns only beyond its first 2 MiB.

**Options.** These were only reasoned. To spare callees that are owed few outcomes would bring S741 back, where thousands of services were each owed a few.
A fix has to know each callee's part of the stream, and let the small parts pass the rest. That changes what a stream saves.

**The test.** `TestCallsToAQuietServiceAreNotRefusedForItsNeighboursStream` (`sim`) is expected to fail.
