# Resuming a delta

## The problem

A catch-up is promised to resume after a crash or a cut link, and to outlive its sender. A whole state did, and a delta didn't ([P4315](bugs/P4315-an-interrupted-delta-began-anew.md)). A delta can be as large as the state.

## Options

| | |
|---|---|
| Take no large delta | It passes the case that showed the bug, where the delta is over half of the state. But 400 MiB of changes to 7 GB would still begin anew, or cost the 7 GB. |
| Save the next key, and ask for the same checkpoint | That needs the same sender, alive and still pinning it. No other follower has a checkpoint of that index. |
| Have all followers pin one checkpoint, as for a whole state | Each delta would wait for a commit, and stop compactions on every follower. That is [L4014](bugs/L4014-a-delta-filled-two-disks.md) on more disks. |
| Ingest what has come, and patch that mixture later | The disk would no longer have a verified state at every moment, and the replica would need a way to run without one. |
| **Keep the finished tables as a cache of values** | Chosen. Nothing is saved but the tables, and nothing of them is believed. |

Only the last was built.

## How it works

The next attempt is a new delta, from the same old checkpoint to whichever a peer offers. With each fetch the follower lists the keys of its kept tables, with digests. The sender reads its page as ever, and leaves out the values that match.
The follower puts them back before the install sees the page, so the totals check them like any others.

That spares the network, but all would be written again. So where the install is about to write the first key of a kept table, it only compares, for as long as the changes are the same. If they are to the table's end, it takes the file.
Otherwise it writes what it has put off. The result is the same either way.

A second attempt after a space that didn't add up gains the same.

## What it gains

A follower was killed when it had written 321 MiB of 400. It then fetched 110 MiB and wrote 116, where the release fetched 708. That is one run on a shared machine.

## What it doesn't

- The table that was being written is lost: up to 32 MiB.
- Values under 32 bytes are sent again, since listing them would cost as much.
- The sender reads all of the delta again, and a table in which one key has changed is written again.
- The tables go 35 s after the follower last had a use for them, or at once on a low disk.

A wrong guess: that a kept table could be linked when its last key had matched. A damaged neighbour can have all of them deleted before then, so it is linked at its first.
