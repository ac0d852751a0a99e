# Moves that send nothing

**The problem.** A group's moves share one credit for their services' writes, and rooms at the registry. Both were made for moves that end in seconds.
One that is paused, keeps to a rate, or has a dead destination held its part for minutes or hours: [S4112](bugs/S4112-a-dead-destination-stalled-the-sources-services.md), [S4113](bugs/S4113-a-paused-order-stalled-its-services.md), [P4319](bugs/P4319-a-small-order-waited-behind-a-slow-one.md).

**The rule.** A move that sends nothing slows nobody, and takes nobody's place. No message or state of a move has changed for it.

## The credit

| | |
|---|---|
| A whole credit for each move | It brings back the backlogs of [many heavy writers](hostile-services.md). Not built. |
| Spare a mirror whenever its stream has stalled | Not enough, by reading: before the copy ends the stream may be idle, and an idle stream never stalls. |
| Start the mirror of a move with a rate near its copy's end | It changes the protocol, and does nothing for a pause. Not built. |
| **Only moves that can get on share the credit** | Chosen. The longest wait went from 31 s to under 0.1 s for a paused order, and from 10 to 14 s to 0.9 s for a dead destination. |

It costs disk. The backlog of a paused move now grows as fast as its service writes, so it reaches the bound of D29 sooner. Copies that keep to a rate, or run on a busy group, can each be 32 MiB behind, until all backlogs take 1/32 of their room. Without that bound, [moves were aborted](bugs/P5400-an-order-with-a-rate-filled-its-source.md).
Moves that do get on still divide one credit, so among many heavy writers one is slowed before it has written 32 MiB.

## The rooms

| | |
|---|---|
| Let a second order's first move pass a full room | That order would go one move at a time, and a third would wait. Not built. |
| A room for each order with a rate | Nothing would bound the copies of many such orders. Not built. |
| **One more set of rooms, for moves with a rate** | Chosen. Up to eight orders can each have a move there beyond the bounds. A ninth waits for room. |

So a group can have twice as many moves under way, if half of them have a rate.

## Many tiny staged copies

[P4318](bugs/P4318-finishing-many-staged-moves-was-slow.md): 1,500 of them took minutes to finish, and 2 s to move without staging.

| | |
|---|---|
| List only a copy's own tables | The listing was 38% of the time, so this gains less than a factor of two. Not built. |
| Call a tiny service staged, with no copy | It would also save the 14 s of staging. But one that grows afterwards would be called ready and have no copy. Not built. |
| **Drop the copy when the order comes** | Chosen: 2 s. The size is measured then, and both steps exist already. The staged move is listed as aborted, with the reason, and the order has a new one. |
