# The full grid on machines of two cores

## The first question

[Four groups](where-time-goes-on-separate-machines.md) hold the mission's load on machines of four cores. The mission has 48 groups on machines of two.
One machine of 32 cores can't run a twentieth of that load, and there a packet costs nothing and has no round trip.

Does `full-grid` carry 1.5 million calls a second, and if not, what do its leaders, followers and gateways spend their time on, before and after the order?

It needs 343 machines of 2 cores, and 11 of 8 for generators and gateways. A rehearsal of `eight-groups`, which has the same hot services and order, on 59 machines comes first, since no replica of this design has yet run on a machine of two cores:
if that fails, the large cluster would only say the same at ten times the price. The first large run is cut to 50 s, and has no control.
