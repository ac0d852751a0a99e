# P2801: a gateway's reads of topics were counted as clients' queries

The metrics for each method are of what clients send. But a service with listeners also had a method `$events`, with a query for each read. Those swelled its sums, and took one of its 32 places. No release had this.

**Found by** a model that tested events and metrics together, and had written none of the code.

**The cause.** Both features use the router's queries, and were written at the same time.

**The fix.** The router counts none of the platform's own methods, whose names begin with `$`. Reads are in `meridian_gateway_topic_reads_total`.

**The test.** `e2e`: `TestNamedServicesHaveMetricsForEachMethod`.
