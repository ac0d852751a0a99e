# L241: a wrong state spread by catch-up

## How it showed

The replica that had lost a service in [L240](L240-a-backup-over-a-replica-erased-a-service.md) gave its state to a peer. The two were then a majority.

## The cause

A trace covers what was written, and not what the disk has made of it. A state that has lost pairs under sound checksums has the right trace until it uses them, and a catch-up checked nothing else.

## The fix

Each checkpoint has the sum that the host has kept of every service's space ([`store/totals.go`](../../internal/storage/store/totals.go)). The sums come before the spaces, and the receiver adds up the pairs as they
pass, across its own restarts and changes of sender. It takes no page that ends a space with another sum, so such a catch-up never ends, and nothing of it is loaded.
It logs an error that names the sender if there was only one, and begins again with another peer, the leader if need be. That sender is asked again only when no other is left, or none has served for 15 s.

The sender is not told, and nobody sets a state aside for this. If the sums themselves were wrong they would be so on every replica, and each would in turn give up a sound state.
The wrong replica stays one of a minority, and is outvoted and rebuilt when it uses what is wrong.

The registry's state, and a group's table of routes, modules and waiting messages, have no sums. They rest on the tables' checksums, and on [L242](L242-tables-of-two-branches.md).

## The tests

`store`: `TestARestoreTakesOnlyAStateThatAddsUp`. `sim`: `TestAWrongStateDoesNotSpreadByCatchUp`. Every seed and story now fails if a sound state is refused.
Once, 200 seeds and 100 wide ones ran on a build that added up every space after every checkpoint, and that unpacked old disks over the present ones.

## What it costs

About 30 bytes for each service in each checkpoint, and one hash of each pair in a catch-up. No disk is read again. The store's format changes.

**Attacked.** One pair was cut out of the stores of a minority, in groups of three and five: the replica that caught up refused them, and took a sound state. No sound state was refused in about 200 catch-ups under load, with senders and receivers killed, full disks, moves and deletes, nor with imported, half-imported or deleted services, or stand-ins. Stripped services were only read. Reading found [L282](L282-a-sound-peer-was-blamed.md).

**Found by** a model that had written none of the code, on real processes.
