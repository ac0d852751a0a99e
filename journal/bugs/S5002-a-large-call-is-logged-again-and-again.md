# S5002: one client's large calls stop a group, if its links are slow

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** In a group of 7 with 10 Mbit/s, a call of 1 MB needs 5 s to reach six followers. Of three in turn, the first took 6 s, the second 20 s, and the third timed out after 40 s. Another service answered nothing for 60 s, and the replicas sent 83 MiB. That was so in 5 runs of 5. The same bytes in calls of 100 KB took 15 s and 17 MiB.

**The cause.** `router/resend.go` takes a second of silence for a loss, whatever the call's size. `onCalls` in `replica/inputs.go` logs each copy, though the first is still in the log. So the next call waits longer, and is resent more often. [S5000](S5000-a-deploy-is-logged-again-and-again.md) is the same for commands.

**No fix was built.** The leader could tell a gateway how far it has queued its calls, so that it resends none that a leader of the present term has. Or the leader could drop a call whose identity is in its unapplied log.

**The test.** `TestALargeCallIsLoggedOnceOnSlowLinks` (`sim`) is expected to fail. It counts the copies that each follower is sent.
