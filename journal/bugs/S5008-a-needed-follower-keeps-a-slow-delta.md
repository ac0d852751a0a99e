# S5008: a follower keeps a slow delta while its group waits for it

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** In a group of 3, a follower with 40 Mbit/s was paused for 10 s while 100 MiB were written. It put its replay at 5 to 9 s, and began a delta in its place. Two seconds later the leader was killed, and nothing was answered for 15 to 24 s. The follower gave the delta up at its deadline, and only then replayed. That was so in 3 runs of 3. With a fast link the wait was 0.2 s.

**The cause.** `watch` in `catchup/fetching.go` heeds `GroupStands` only between rounds. Within one, a delta is kept until its deadline, though its rate soon shows that it can't end in time.

**No fix was built.** A delta could be given up as soon as the rest, at its measured rate, would take longer than the replay. That should be judged at once when the group stands.

**The test.** `TestAFollowerGivesUpASlowDeltaWhenItsGroupNeedsIt` (`sim`) is expected to fail.
