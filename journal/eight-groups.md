# Eight groups on separate machines

The [full grid](where-the-time-goes.md) left three things unexplained, and one machine of 32 cores shows none of them: its replicas have whole cores, and no packets.

1. Why does a typical call take 106 ms, against a limit of 15, on machines that are a third idle?
2. How fast do copies go on two cores, once they count idle cores and send each byte once?
3. What do callers wait while three of seven replicas are away?

`workloads/eight-groups.toml` has the full grid's load for each group, and its whole order, on a sixth of the machines. The first runs are of a518d950, before any change for these questions.

## Far zones and power cuts

Two further questions need few machines. What do a move, a lost leader and a catch-up cost with round trips of 100 ms between zones? And does every promise hold when machines really lose power during waves of moves and catch-ups?
`workloads/far-zones.toml` asks the first, on 11 machines.
