# Trying the fixes, tenants, zones and rollouts from outside

A model that wrote none of this code tried it by the user documents, on real processes, in grids of one to four groups of three.
The machine was busy, so the times are only bounds.

## Found and mended

| fault | cause | change |
|---|---|---|
| `move --stage`, a `move` that is held up, then `cancel`: the service moved all the same. A test showed the same for `pause` | Only orders shut out older orders. With staging, a late order and a cancel can speak of one move | Cancelling or steering a move marks its service too |
| A second rollout broke a call that was open at the first one's stand-in gateway | The relieved stand-in ends when its link to the owner closes, as it does in an exec | The gateway is not ready for a rollout until that process has ended. Handing the link on would save the wait, but needs a list of processes in the frozen handover |
| A rollout was refused if a replica's `state` was on a file system of its own | The rehearsal makes hard links to its tables | Symbolic links in that case. Copies would need the state's size in free space |

## Found and left

- `up` waited only for the nodes that it started. Run in the instant after `kill -9` of a group, it took the dying processes for running ones, and said that the grid was ready. That has since been mended: it first lets those end.
- `close` has no effect while the service's group, or a caller's, has not heard of it: with the caller's group cut off from the registry the command timed out, and that group's services could still call. That is as documented.
- While the registry is out of reach, a call to a new address fails with the text "no room for another unanswered call", which doesn't name the cause.

## What held

| tried | result |
|---|---|
| 2,250 generated functions in Go, C and Rust (mixed widths, masks, shifts, divisions, switches, some floats), against native builds | 337,500 results, none different. d62a20c gets 4 of the first 250 in Go wrong, and none of 1,000 in C and Rust. The seat is sold once |
| A tenant and a token with no tenant, against a third party's busy service: 18 requests that name an address, and 31 lists, metrics and commands; before and after a staged move, its end, and restarts | A private address answers as an unused one does. No text names it. None of 1,296 calls got through, direct or by a service. Its module can't be deployed by hash |
| The TypeScript client, with `DeferUntil`, through 18 kills of gateways, 6 of whole groups, and 18 moves | 18,411 calls and 78 timeouts ran once each, and none failed |
| `deploy` while a caller's group was cut off from the registry, or down and then back with the registry paused | 1 s. Callers got `ErrNoRoom`, and never "unknown address" |
| Late orders after `move`, `move --stage` and `rebalance` that moved nothing | all refused |
| All clocks a day ahead, and back | served after 21 s each time, and a resend got its saved outcome. The marks were not made to overflow, so `stale_era` was reached only by the client's own slow test, which passes |
| Zones: `provision` on odd files, `add-group` and `replace` on a local grid, `can-stop` with a hung disk, `trust-disks --all`, `--leader-zone` | as documented |
| A hung disk; a blocked log; nginx without HTTP/2; a leader that runs 10 ms in 100 | reported in 5 s; 31 ms; all commands pass; no slow call after 0.6 s |
| d62a20c through the bridge under load, then moves | 1,547 calls right, and the longest took 0.56 s |
| The whole data folder on another file system; a replica from before the rollout, with no `programs/` | Both were suspected, and both work |
| `meridian new` with odd names; the Rust example; imports across owners and tenants | as documented |

## Tests

With its fix taken out by an overlay, each of these fails: the move dialog, signing out, hosts (repeats, the byte-order mark, further words), an import's owner, and the clock of a suspended machine.

The tests that changed between d62a20c and the move of the packages were read against what they replaced. They are as strict, with these remarks:

- L18's test now uses `DeferUntil`. A plain `Defer` can still run out in short pauses, which the manual states.
- `needs` checks every run to its end, and fails if no seed brings the case about. S460's scenario still shows that bug, which is open.
- The test of a group that is long away had lost its check of when a deploy is answered. It now checks the new promise: while the group is away.
- The flipped bit is now tried on another build. By hand, a real bridge with a flipped bit is refused too.
