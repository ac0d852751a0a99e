# Where the main job's time goes, at full size

## The questions

The [full grid](the-full-grid.md) has not run since moves got their budget, and followers their catch-up by a delta. One machine of 32 cores carries a seventh of its calls, and has no packets and one disk for all.

1. In the order of `workloads/full-grid.toml`, when does each phase end, what do the machines do meanwhile, and why are the last ones last? That says what to speed up next.
2. When 18 groups and the registry lose three replicas during that order, and get them back, are the waits still 30 s? Only the whole grid has ever shown those.

Both need 343 machines of 2 cores, 8 of 8 for generators, and 10 of 4 for gateways.
