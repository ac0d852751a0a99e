# Read-only folders

**The problem.** In a container, keys come in a read-only mount. But a node wrote beside them: its lock, the peers and retired groups that it had learned of, its admission,
the record of its current log, its programs, and a gateway's revoked tokens. It also deleted its permit to found a disk.

## Options

| option | |
|---|---|
| an entry script copies the folder to the volume | Keys end up on the volume and in its snapshots. A renewed certificate or token key is never seen. The permit comes back with each empty volume |
| those files go into the data's folder | Every rule for that folder (empty, wiped, foreign) would need exceptions, and a replacement would find its predecessor's admission |
| **a home on the volume, and the keys stay where they are** | The home is an ordinary node's folder, with the data in it. Five reads of keys change, and nothing else |

The home's name has the node, its generation and its grid. So a replacement, or a wrong volume, starts empty and catches up.

No flag chooses this. What the volume holds decides first, and the folder's rights only if it is empty. Otherwise a disk that turned read-only after an error would make a node leave its data behind.

## The permit

A read-only folder keeps its permit for ever. If a start took it to each new home, a replica with a lost volume would refuse to start, and tell its operator to found it again.
If a start took the folder's first disk, a group whose volumes were all lost would begin from nothing and say nothing. So only `--init` takes either, and a plain start on an empty volume waits for its group.

## What is weaker

A writable folder refuses a second founding, and notices data that was swapped or mounted late. Here both records are lost with the volume, so both cases count as an old disk, of which a group tolerates a minority.
A disk that is founded again has since come to count as [an empty one](one-life-of-a-replica.md#a-disk-that-is-founded-again).

The `Containerfile` has not been built, for want of a container engine. A test runs nodes from folders that can't be written, and checks that they stay as they were.
