# S5003: a few large queries over a slow link stop all calls to their group

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** A gateway reached a group of 3 at 10 Mbit/s. Four clients each made four queries with results of 1 MB, which need 13 s. Those ended as `unavailable` after 30 s, no small call was answered for 27 to 36 s, and the link carried 56 to 77 MiB. That was so in 4 runs of 4, and at 50 Mbit/s with 16 clients. Results of 50 KB gave no error.

**The cause.** `review` in `router/queries.go` sends a query to another replica after 0.5, 1, 2, 4... s. It does so at once if its replica has left a round unanswered for 50 ms, though that answer only waits behind a result. Each replica sends the whole result, and nothing bounds those bytes. The leader gets its turn too, and calls' outcomes wait behind its copies.

**No fix was built.** A replica from which bytes are arriving should not count as silent, and its queries should not be sent again. Each gateway could have a window of result bytes for each group, and large results could use the bulk channel.

**The test.** `TestALargeResultCrossesASlowLinkOnce` (`sim`) is expected to fail. It counts the copies that are sent.
