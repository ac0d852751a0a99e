# S75: one cut link between two leaders parted their groups

**How it showed.** Wide seeds 2 and 49, the first time that links stayed cut. A group's leader could not reach the registry's leader, though it reached some of that group's
followers. Its streams stood still for as long as the link was cut, and moves were aborted because the group "doesn't answer". Between two groups of services, no call got through.

**The cause.** A leader [gave way](../a-stranded-leader.md) only if *no* replica of the other group answered it. But streams run from leader to leader. The other group's
followers kept saying who led, and each such answer ended the doubt. So did that group's polls, which is why a leader that heard a group, and
was heard by none of it, stayed too (wide seed 53).

**The fix** (`replica/reach.go`). Only an answer from the other leader, or news of a new one, ends a doubt. The follower that is told to try asks all replicas of that group,
and reports only an answer from one that leads.

Wide seed 106 showed two more ways to stay parted, both with a follower whose disk was full. Each doubt began with the same follower, which handed the lead straight back. And once a follower
had got through, no other was ever asked, even if that one failed. The first is now chosen at random, and one that has not got through for a second is passed over.

**The tests.** `sim`: `TestOneCutLinkBetweenTwoLeadersDoesNotPartTheirGroups`, in both directions and in each, `TestALeaderThatAnotherGroupCannotHearGivesWay`,
and `TestALeaderThatCannotReachAnotherGroupDoesNotAlwaysGiveWayToTheSameFollower`.

**What it costs.** Both leaders may give way, where one would have been enough. While a group is silent, each group that waits for it sends one probe to each of its replicas,
and not just to one, five times a second, and one more to its last leader at each tick. No format changes.

**Attacked.** 16 stories cut 45% of the links between three groups of three that called each other, for a minute. Each settled on leaders that reach each other, after at most three elections in all, and had none after the first 15 s.
In each of them such leaders existed. Where none do, the lead goes round by design, no faster than `LeastTenure` allows.

Broken by wide seed 7100009, and mended. If neither leader reaches *any* replica of the other group, no follower is answered by a leader, so nobody gave way. Now an answer from any replica counts, as it did before, but only while the leader itself gets
none. The test is `TestLeadersGiveWayThoughNoFollowerReachesTheOtherLeader`. A standing has one more field, which changes the protocol.

**Found by** a developer, in the way that is told above.
