# Suspicions about large and busy groups

A model that tested the core at 499e9305, and had written none of the code, left these. Its machine was crowded, so the times are rough. None has been followed up.

| suspicion | what was seen |
|---|---|
| One `Scan` just after millions of deletes by name holds up its whole group, other tenants too | With 6 to 10 million keys: 3.2, 1.9, 1.8, 1.7, 1.3, 0.2 and 0.0 s. [The manual](../docs/overload.md#known-limits) allows 2 s. After 10 s of rest, 0.0 s. It depends on the compactions, so slower disks should make it worse |
| Plain batches of 2,000 deletes count as overtime, so their service has to rest | 0.4 to 0.75 s of overtime. Its calls waited up to 4.1 s |
| A group of 131,072 services takes over D45's 3 s to serve after a restart | 3.35 s, once, on shared cores |
| `drain` of 131,072 services may not end | It hadn't after 500 s, on two shared cores. 89,000 had moved in about 260 s, and the last three had no room. No output was kept. A small drain without room fails at once |
| `restart` of a busy group hangs | 250 s on shared cores, and 5 s on free ones. Probably [S2000](bugs/S2000-a-busy-groups-follower-stays-behind.md) |
| A swap with a group that has 131,072 services is refused | It is, though it changes no count |
| `shareCredit` divides D39's 32 MiB among the moves | By reading only |
| A leader that loses only its large packets can take over D46's 3 s to give way | 3.16 s, once. D85 allows 3 s before the hand-over begins |
