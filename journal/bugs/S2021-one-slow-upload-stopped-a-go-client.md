# S2021: one large call on a slow link stopped a Go client for good

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** On an uplink of 256 kbit/s, with no fault, one call of 1 MB timed out. After that, no call of that client got a reply, to any service. It had not healed after 756 s.

**The cause.** A gateway gave each frame 30 s, however it was advancing, and then closed the pipeline. The call was in doubt, so the client sent it again, first and whole, on every new connection.
Writes had the same mistake: all outcomes that had gathered had 30 s together.

**The fix.** Each 32 KiB of a frame has 30 s, in both directions. A client that stops or trickles still loses its pipeline, and what it can hold at once is unchanged. Two things follow from that:

- The closing had let small replies past a backlog of large ones. Now a pipeline writes all small outcomes before each half MiB of large ones, and stops charging the token for each as it goes.
- Linux wakes a writer only when a third of the socket's buffer is free, which can be over a MiB. So a pipeline's socket takes only 128 KiB that it can't yet send (`TCP_NOTSENT_LOWAT`).

The client is unchanged. It could leave the body out of a withdrawal, but that would help only after 5 minutes, and the call would still never run.

**The tests.** `TestAPipelineLastsWhileItsFramesAdvanceAndNotWhileTheyTrickle` and `TestSmallOutcomesOvertakeLargeOnesAndWhatIsReadIsNotCharged`, in `internal/gateway`.

**The cost.** A tenant that keeps to the least pace holds a frame of 2 MiB for half an hour, and its share of unread outcomes for as long as it takes to read them. Before, it had to reconnect every 30 s to do so.
Without TLS, a large frame takes a system call for each 32 KiB.

**What is left.** A connection with under 9 kbit/s still can't deliver a call of over 32 KiB, and its client keeps resending it. Over HTTP, a body or a MiB of a reply still has 30 s.
