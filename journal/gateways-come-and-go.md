# Gateways come and go

**The problem.** A grid had the gateways that it was provisioned with. Their number was in every `node.json`, and one that was gone for good stayed a member:
each revocation waited for it, each rollout missed it, and a dead group's retirement could be refused for it.

## Options

| option | |
|---|---|
| a list of gateways in the registry, with signed additions and removals | A second way to end a key: its own statement, file on every node, check in the handshake, and gossip |
| a last generation that means "removed" | No new machinery, but each index is used once, and a gateway's port follows from its index |
| **a generation whose address is no machine** | As little new machinery, and the next generation can use the index again |

So a removal is a replacement by `grid.NoMachine`, and an addition is the replacement of a founder that never was, or of a removal. Both are signed by the authority, ordered by the registry,
spread by the command's gateway and by gossip, and kept in `peers.json`, by code that `replace` has always used. An added gateway begins at generation 2, since anyone can name a first generation.

The router now asks the node's directory which gateways there are. They may have gaps in their indices.

## What a gateway held

| | after its removal |
|---|---|
| clients' calls | The service keeps each session, so a client resends at another gateway |
| requests to the outside | The group offers them again after a silence. One that may be sent only once ends as lost |
| the autopilot | It has no lease: every gateway has one, and the registry refuses the second of two orders |
| its clock | A reading expires. The others' probes say how many gateways there are, so no new leader waits for it |

That is all as after a crash. So a local grid stops the gateway cleanly first: once its key has ended, it couldn't finish the calls that came by plain HTTP.

The registry doesn't know the first gateways, so it can't tell which is the last. The gateway that takes the command checks that another remains, against a version of the directory, so two removals can't each count on the other.

## What it costs

A dead group's retirement takes every later generation of a gateway for a sign that an old machine may still run. So after an addition it can ask for `--erased` where that isn't needed. It errs on the safe side.
