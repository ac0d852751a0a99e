# P4304: a host that hangs takes its tenant's whole quota

Open. No answer is wrong.

**Found by** a model that tested requests to the outside on real processes, and had written none of the code.

**How it showed.** A tenant had `--requests 100`, and 100 requests open at a host that hung. A healthy host got its first request after 29.8 s, and five with a timeout of 10 s were `Rejected`. That was so in 3 runs of 3. With no quota, the first arrived within 0.01 s.

**The cause.** `beginNext` in `egress/tenants.go` returns at the quota, before the rule that lets in each host's first request.

**No fix was built.** The quota could be shared among hosts as the gateway's flights are, so that some is always left for a host that has none.

**The test.** `TestAHostThatHangsLeavesSomeOfItsTenantsQuota` (`egress`) is expected to fail.
