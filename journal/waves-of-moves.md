# Moves in waves, and a freeze of four commits

**The problem.** In a drain of [small services](small-moves.md) the leaders were 75 to 88% busy, because moves trickled: nearly every entry had a step of some freeze, and changed the replicas' tasks.

## The design

- The source's leader asks the registry while the services that are ready still run. The entry that logs the answer freezes and seals all of them. Answers are 25 ms apart.
- The registry begins the moves of a large order at the same interval, and looks only at the first move of each line.
- A move that goes through the log changes no replica's tasks before its takeover.
