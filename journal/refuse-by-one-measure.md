# Refuse by one measure

**The problem.** A gateway calls a group overloaded by [several signs](admission-by-delay.md): new peaks, a doubling, the rate that the group has shown, and a warning from another gateway.
One rule might replace them, and about 950 lines: a queue refuses at its entrance whatever would wait longer than some time.

**The trial.** The smallest form of that: a queue is overloaded as soon as its expected wait is over 400 ms, unless relief is on its way. It is the commit "Try refusing by one measure".
Deleting the rest would not bring back a call that this rule refuses, so nothing was deleted.

In the simulation, clients call services that call a group which is 70% busy, 200 times a second. Each figure is the share of those calls in the next 14 s that had to be sent again, and the longest wait of the others. Ranges are of three seeds.

| | today | one measure |
|---|---|---|
| the group pauses for 2 s, as in `blip` | none; 2.1 to 2.5 s | 31 to 42%; 2.1 to 2.4 s |
| one burst of 0.8 s of work | none; 0.8 to 1.0 s | 9 to 10%; 0.4 to 0.5 s |
| two of its six services are offered 80% more, for 2 s | 6 to 8%; 0.3 to 0.4 s | 6 to 10%; 0.3 to 0.4 s |
| its machines are 4 times as slow for 1 s | none; 0.8 to 0.9 s | 7 to 9%; 0.8 to 0.9 s |
| for 3 s | none; 2.2 to 2.3 s | 40 to 45%; 1.1 to 1.4 s |
| for 12 s | 59 to 63%; 8.3 to 8.8 s | 94%; 1.2 to 1.5 s |

The simulation's clients send a refused call again, which prolongs an overload.

**The choice.** It was to stay only if `blip` held. It refuses a third of the calls after a pause, and shortens no wait there. So it was taken out, and not run on real processes.

It wins in the last row. Today a queue may grow for 5 s if its group has become slow (`SlowSpell`), and the slower the group, the longer that backlog takes. The [full grid's](where-the-time-goes.md) took 37 s.
Ending that patience at an expected wait of about 3 s might keep all the other rows. It was not tried. A backlog on a stream would also need an expected wait: it has only the age of its oldest slice.
