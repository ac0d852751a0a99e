# Checking progress from outside

**The problem.** The [check from outside](outside-check.md) passed `367d431` in every run, and yet two restarts under load left
238,207 calls of a benchmark unanswered, on a grid that called itself healthy. The check asked only that each call end within three
minutes of the last fault. Its calls were small, so no stream's window was ever full. And it could not fill a disk, step a clock, or cut
one link.

All figures here are from a 32-core machine that was shared, at a load of 20 to 180. They show what is found, not how fast the grid is.

## Time limits need a time with no fault

Two faults overlap at all times in the old run, so a late call can nearly always blame one.

| option | why not, or why |
|---|---|
| Subtract the time in which a fault could excuse a call | A relayed call depends on up to three groups, and on the registry if a service moves. Little time would be left |
| Pause between the faults | That removes the overlaps, which are what find wrong answers |
| **Run timed scenarios first, one at a time** | Chosen. The old part keeps all its faults, and is held to a limit at its end |

A scenario does not heal its fault until the calls that it covers have ended or are late, so healing can't hide that the grid would
never have got around the fault. The limits are part of the verdict. `go test` multiplies them by 10, which a stuck grid misses all the same.

## Cutting one link

| option | why not, or why |
|---|---|
| Extend the nodes' own switch for cuts | The check would depend on the code that it checks, and could not drive an older build |
| Packet filters in a network namespace | All nodes of a local grid dial from one address, so a filter can't tell whose packet it is. The test machine's kernel had no `tc` actions either |
| **A TCP proxy for each ordered pair of nodes** | Chosen. It needs no privilege, and works with any build |

The price is one more hop for each frame, and that a replaced replica is dialled directly. A cut in one direction holds bytes back,
as TCP would. It becomes a cut in both when a node gives up on the connection, since a handshake needs both.

## What was not heavy enough

- **Full streams alone did not stick.** With 6 to 16 MiB waiting for a dead group, the old build gave every call its outcome after
  each of eight restarts. Its stream sticks only if the new leader drops the end of a window for want of room. Once clients also sent
  that group 192 calls of 96 KiB at a time, the second restart left 573 calls waiting, and the next two added to them.
- **A small disk did not kill.** With 512 MiB left to fill, the old build passed twice: with 10 s of paced retries, and with 30 s of
  unpaced ones. With 2 GiB, two of three replicas crashed in a loop. So the scenario fills a quarter of the disk, and a long run needs `--disk 8192`.
- **Shrinking a disk once did not hurt.** Old copies were freed meanwhile, and the move was done. Taking the space again every 100 ms
  left the old build's group without an answer for over 20 s.
- **A step of 3 s no longer tests much,** since nodes now ignore one for 20 s. So two scenarios last 30 s.

## What it found, and a wrong guess

For the 20 s after a long step was put right, status called every group healthy while each fresh call got `bad_stamp`. `cd24ca5` fixes that.

The first long steps also reported thousands of calls with no outcome. That was the check's mistake: the Go client returns `bad_stamp`
and does not resend, and a call that was never accepted is owed no outcome. Such a refusal now ends the call, and is a violation unless a clock was
wrong in the minute before.

## Aiming at a move's copy

`f5dafe7` passed this check, although one lost disk during a move could destroy the destination group. No random fault had left three
replicas without a copy and then put three others behind the log. So those steps are now a scenario, and each new scenario was first run against that build.

**Holding a move between its verification and its freeze.** The two are milliseconds apart, and pausing a move also stops its copy. But a source doesn't
freeze while it can't reach the registry. So the scenario cuts that link during a slow copy, waits, and then pauses the move so that it doesn't time out.

**Finding the copy on the disk.** A block of ballast now contains its service's address, and each scenario moves a service that its group has never had. So the
check searches the files for one block's bytes, and needs to know nothing of their format.

These versions passed on the faulty build, and so showed nothing:

| version | why it passed |
|---|---|
| The holders lag, but stay within the log | They keep their states and copies. It takes 384 MiB of calls to put them behind the log |
| The replicas that are to lack the copy are cut off from everything, which spares the group's 20 s of waiting for them | With a short log they fall behind it, and get the copy with a peer's state |
| The last holder stays cut off until the commit | Without it the group can't save the last changes, and the move is aborted |
| It waits until 95% is reported as copied | The last report may be less. The move timed out before the fault, so a scenario whose move has ended early now fails |
| A minority's disks fill while the operators order moves | A full replica misses a move, drops its state, and so has room again |
| The callers retry for 30 s after the disks are full | The full replicas fall behind the log, with the same effect. It is kept as `full-retried`, since it takes another path than `full-minority` |
