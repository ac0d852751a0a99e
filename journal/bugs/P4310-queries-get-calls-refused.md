# P4310: queries take a tenant over its quota of CPU, and its calls are refused

**Found by** a model that tested queries, events and classes on real processes, and had written none of the code.

**How it showed.** In a group of 7, with a quota of 0.1 cores, 16 clients repeated a query of 7 ms. 47% of that tenant's tiny calls were refused.

**The cause.** Each replica lets a query in when the debt falls below half a second, and all do so at the same moment. Their sum takes it beyond the second at which calls are refused.

**It is open.** No fix has been tried. A replica that expects the cost of the last query would not mend it: seven queries of 20 ms cost 1.4 s of that quota even from no debt. The group must keep the debt from queries apart, and refuse only queries for it.

**The test** is `TestQueriesAtSevenReplicasGetNoCallRefused` in `sim`, which is expected to fail.
