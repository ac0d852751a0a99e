# Ports for many local grids at once

Tests start several grids at the same time, kill nodes, and expect each to come back at its address. The options were
reasoned about, not measured.

- **Ask the kernel for a free port, close it, pass the number on.** Another process can take it meanwhile, or whenever the
  node is down; and those ports are the ones that outgoing connections are given, of which a grid makes thousands.
- **Pass open sockets to the children.** No race, but a node restarted by hand from `grid.json` has none.
- **Lock a block of ports.** Someone has to hold the lock while a detached grid is down, and lock files are litter.
- **An address for each grid.** Chosen. All of 127/8 is loopback on Linux, so a grid draws one of 16 million addresses, and
  ports outside the kernel's range. Nothing needs locking. Where only 127.0.0.1 exists, the random port has to do.

Gateways stay on 127.0.0.1, where people expect them, so their ports can collide. `up` chooses them at each start, and
holds the UDP port of the same number until the gateway listens: a lock that other grids see, and that no crash leaves behind.

**A wrong guess.** The ports were at first always 16384 to 32767, below Linux's default range. One start died with a gateway's port
in use, on a kind of machine that gives outgoing connections exactly those. A grid has a thousand such connections from 127.0.0.1, and the claim
doesn't keep them off. Now the range is read from the kernel.
