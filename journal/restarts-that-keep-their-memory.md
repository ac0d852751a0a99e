# Restarts that keep their memory

**This was built and then undone,** because it lost confirmed calls. No release had it.

**The problem.** Every start of a process is [distrusted](recovery.md), though most follow a crash, a kill or a stop on a machine that stayed up. So six of seven replicas serve nothing, and neither does a group of three with one dead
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

## What was built

The page was a file in `/dev/shm`, named for the path of the node's folder and for its user. It held the last durable frame's header, the term, the vote, and [the roster](one-life-of-a-replica.md). It was written when one of those changed, before any message left.
A start counted at once if the page was of this boot, folder, node and generation, and the log was whole and ended with that frame. One more frame was allowed, since a kill may come during a flush, of which nobody was told.
A process emptied the page when it handed its memory to another build. A page was also dropped if the wall clock had been stepped, as after a snapshot of the machine's memory.

It cost one write of about 300 bytes for each flush of the log: 3.2 µs on a crowded core. Six killed processes of seven then served without the seventh.

## How it failed

A page showed that a disk was as the last process *in that place* had left it. It couldn't show that the replica had not run anywhere else since.
A group of three was stopped, ran for a while from copies of its folders, and was stopped again. Two replicas then started on their old folders, whose pages still matched. They elected a leader at once, and the counter read 1 after 10 had been confirmed ([L5360](bugs/L5360-pages-vouched-for-old-disks.md)).

- **My wrong guess was that the roster covers this,** since the run in between takes the seats. That helps only if someone in the quorum has heard of the later seat. Replicas that were stopped together all have the old roster, and vouch for each other.
- **The model didn't have the case.** I took such a restart for a reopening, which the model checks. But nothing else can run in a replica's place between its closing and its reopening there, and the model copies only one replica.
- **Nor did the simulation.** It had one page for each replica, which every run of that replica brought up to date.

## Why it was undone

To resolve links would end only the case of a second name for one folder. A page that is kept by grid, node and generation would be replaced by any later run on that machine, but not by one on another machine or in another container.
So the loss would remain, and it is worse than the wait that the page saved. A restart is again distrusted, and S4104 is open. A process still hands its memory to the next build, since that memory is read once and ends with the process.

## What is left to try

Neither has been built or modelled.

| candidate | why it may be safe | what it leaves |
|---|---|---|
| Count a page only if a peer that has stayed up vouches for its seat | Pages could no longer vouch for each other. It must be shown that this peer would have heard of any later seat. | It doesn't help when all processes end together, which is S4104's own case. |
| Give a page a short lease, which every distrusted start waits out | Any run elsewhere begins with a distrusted start, so the page has lapsed before that run counts. | It rests on the rates of clocks, also through a suspended machine. Every other start is slower by the lease, and only a quick restart gains. |

After a real power cut with a dead machine, neither helps. No replica can then show that its disk is current, and the group waits for `trust-disks`.
