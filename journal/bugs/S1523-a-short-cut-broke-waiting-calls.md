# S1523: a cut of 18 s broke the connections of waiting calls

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** Of 50 plain HTTP calls that waited for deferred replies, 14 lost their outcomes.

**The cause.** The 30 s of [S1423's fix](S1423-connections-of-dead-grpc-clients.md) counted from the last packet that came. An idle connection was probed only after 10 s, and then three times more.

**The fix.** It is probed after 8 s and then every second, and is given up after 40 s.

**What it costs.** A dead machine's connections last 10 s longer.

**What is left.** If a reply is sent during the cut, the kernel repeats it ever more seldom. A cut that goes on for over 20 s from then can still break the connection.

**The test.** `TestAnIdleConnectionIsProbedAgainAfterTheLongestCut`, in `gateway`.
