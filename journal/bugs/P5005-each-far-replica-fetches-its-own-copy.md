# P5005: each replica of a far group fetches its own copy

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** An idle service of 10 MB needs 8 s on a link of 10 Mbit/s. Its move to a group of 7 was aborted after 30 s, when the link had carried 35 MiB. That was so in 4 runs of 4, and at 15 Mbit/s too. To a group of 3 it arrived, after 30 s and 35 MiB. At 30 Mbit/s it was sent once, in 3 s.

**The cause,** by reading and by that threshold. Below 16 Mbit/s a page of 1 MB takes longer than `FetchTimeout`. So `passerSilent` in `transfer/sharing.go` has each replica fetch directly. They then share the link, so more fetches time out, and the leader reports no progress.

**No fix was built.** A passer could say that its page is arriving. Or a copy could begin with small pages, and double them. Any bytes received should count as progress.

**The test.** `TestASourceSendsEachByteOnceToAFarGroup` (`sim`) is expected to fail. It counts the copies that the source sends.
