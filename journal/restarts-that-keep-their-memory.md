# Restarts that keep their memory

**The problem.** Every start of a process was [distrusted](recovery.md), though most follow a crash, a kill or a stop on a machine that stayed up. So six of seven replicas served nothing, and neither did a group of three with one dead
replica and one restart ([S4104](bugs/S4104-restarted-processes-waited-for-a-dead-one.md)).

## Options

Only the last was built.

| option | verdict |
|---|---|
| Make `--old-disks 1` the default | Two old disks could then lose a confirmed call. |
| A counter in the node's folder, outside the data | A snapshot of the machine's disks rolls both back. |
| A mark that a clean stop leaves on the disk | A copy of a stopped replica has it too. |
| Trust any disk while the boot's id is the same | A volume can be restored without a boot. |
| The registry records who is out | It doesn't help the registry, nor a group whose replicas all end at once. |
| A parent process that keeps the memory | A supervisor stops both. |
| **A page of shared memory, with the mark of the log's last frame** | A process that reopens its replica [already has that rule](damaged-copies.md#a-repair-is-no-restart), and the model already checks it. |

The page is a file in `/dev/shm`, named for the node's folder. It holds the last durable frame's header, the term, the vote, and [the roster](one-life-of-a-replica.md). It is written when one of those changes, before any message leaves.
A start counts at once only if the page is of this boot, folder, node and generation, and the log is whole and ends with that frame. One more frame is allowed, since a kill may come during a flush, of which nobody was told.
Anything else is a restart as before: an old or empty disk, a copy in another place, a new container, a power cut.

In the model such a restart is a reopening, and that of a whole group is a switch of builds. Both are searched with old disks. `TestThePageIsNeverBehindAMessage` holds the real code to the order of writes that this assumes.

## What I had missed at first

- **A page can be out of date and still match.** The folder runs on another machine for a while, and the first machine's copy is started again. The roster covers that: the run in between was another incarnation, and took the seat.
- **An earlier build doesn't keep the page current.** So a process empties the page when it hands its memory to another program.
- **A snapshot may include the machine's memory.** With a running process in it, that was never tolerated. With a stopped one, the page would come back too. So a page is dropped if the wall clock has been stepped by over a second
  against the time since the boot, as it is once such a machine has the right time again. That is a precaution and no proof.

## What it costs

- One write of about 300 bytes to shared memory for each flush of the log. It took 3.2 µs on a crowded core (`BenchmarkWrite`).
- With `--old-disks 1`, a majority must have restarted for the rule that needs no operator. A replica that kept its memory has not. So three of those, three that lost power and one dead replica now wait, and before they did not.
- A page stays when its node is removed. The next replica that starts on that machine deletes those whose folders are gone.

## The tests' power cuts

Many tests cut the power by killing processes. A local grid's node plays a whole machine, so package `localgrid` removes its page whenever it ends or starts one, and so do the tests that start nodes themselves.
The simulation's scenarios lose the page at a kill unless they ask for it. About half of its seeds keep it, also when the disk is then rolled back, wiped or damaged.

## What is left

After a real power cut with a dead machine, no replica can show that its disk is current. The group waits for `trust-disks`, as before.
