# S1423: a dead machine's gRPC connections shut their token's new clients out

**The cause.** [S1125's fix](S1125-pipelines-of-dead-machines.md) covered only pipelines.

**The fix.** It now covers every client's connection.

**What it costs.** A cut of over 30 s breaks a connection that used to outlast a few minutes. A call with an identity is sent again, and one without loses its outcome.

**The test** is S1125's, which now passes only by this rule.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
