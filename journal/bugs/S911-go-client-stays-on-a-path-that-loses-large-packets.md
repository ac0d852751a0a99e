# S911: the Go client never left a connection that lost its large packets

**Found by** a model that tested clients on faulty networks and had written none of the code.

**The cause.** It judged a connection only by what it read, and heartbeats are small.

**The fix.** It also asks the kernel, and leaves a connection whose oldest packet has been sent again four times. `TCP_USER_TIMEOUT` would also end a pipeline that a gateway only slows for its rate.

**The cost.** One system call for each connection every 100 ms.

**What is left.** Only Linux is asked. A path that loses packets beyond a proxy is not seen.

**The test.** `TestAConnectionThatDeliversNothingIsLeftThoughHeartbeatsCome`, in `client`.
