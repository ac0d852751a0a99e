# Finishing calls under overload

**The problem.** `throughput.toml --scale 2.4` offers 600,000 calls a second to a machine that can do about 380,000. Answers fell to under
20,000 a second, though every core was busy. Each client's call becomes 32 between services, and is answered when the last of them is.
Turns are fair, so every service went on beginning new calls, while the few that everybody calls fell ever further behind.

Refusing clients doesn't help by itself: they resend. What has to be bounded is the work that has been begun.

**Options.** A shared 32-core Xeon, 12 s of that load, one run each.

| while a group is behind, a service's clients wait if it has | answers a second, under the load | all answered after | largest replica |
|---|---|---|---|
| (they never wait) | 393,000, falling to 18,000 | 24 s | 1.6 GiB |
| 128 calls unanswered, but for one client a second (`f1776cf`) | 109,000 to 393,000 | 19 s | 1.0 GiB |
| 32 more than it had a second ago | 106,000, falling to 38,000 | 33 s | 1.8 GiB |
| **twice what it had before, and 64; a sixteenth more each second** | 91,000 to 377,000 | 22 s | 1.4 GiB |

**The second is best here, and was wrong.** A review pointed out that one service that calls itself for ever keeps its group behind for ever.
A neighbour with 128 calls out, say to a group that is down, would then have served one client a second. The third was my answer to that, and
bounds nothing: 2,500 services adding 32 each is most of the overload. The last keeps what a service needed while the group was well, and doesn't
count calls to a group that is down.

The clients' calls wait in a lobby, which outcomes pass. When that is full they are refused as busy, as before.

**What is left.** Only a group that is itself behind holds back. One with room to spare goes on sending to one that has none, until its quota
toward that callee is used up.
