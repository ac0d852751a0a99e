# S810: one dead name server cut off clients and restarted replicas

**How it showed.** The first of two name servers was silent. The command line could not connect, and a gateway never reached a restarted replica again. No node logged why.

**The cause.** The lookup shared a connection's timeout of 2 or 3 s. A resolver gives its first server 5 s, and each attempt began there again.

**The fix** (`platform/dial`), for nodes and the Go client. A lookup has its own time, and outlives the attempt. While one is slow or fails, the last known addresses are used.
A name's addresses are tried 250 ms apart, so dead ones don't use up the attempt. Nodes log a failed lookup.

**What it costs.** With no name server at all, a first attempt takes up to 15 s to fail.

**The tests.** `transport`: `TestAPeerIsReachedThoughItsNameTakesLongerThanAConnectionMay`, and those of package `dial`.

**Found by** a model that tested faults of the network and had written none of the code.
