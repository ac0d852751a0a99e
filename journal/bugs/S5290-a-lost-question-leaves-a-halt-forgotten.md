# S5290: a replica stays on the old build, since its peers have forgotten their halt

Open. No answer is wrong.

**Found by** a seed of the simulation with classes, which has since shifted.

**How it showed.** After a rollout, all three replicas of a group rebuilt their states in turn. One then came back on the old build without its log, and knew of no rollout after 2 minutes. The other two had restarted, so they needed it, and waited for `trust-disks`.
When it was made to hear from them, it learned of the order but of no halt for its group, and still didn't switch.

**The cause.** Only a group's own replicas are believed on where it has halted. Since [S604](S604-a-group-forgot-its-halt.md), a replica that has caught up asks its peers (`AskGroup` in `upgrade/agent.go`). It asks once, so a lost frame leaves it ignorant for good. The test shows that this is enough. That the seed's replicas forgot in just this way was not traced.

**No fix was built.** A replica could repeat its question until a majority has answered. The simulation should also tell both ends of a link that their formats differ, as the real transport does: it tells only the receiver.

**The test.** `TestAReplicaOfTheOldBuildSwitchesThoughItsPeersHaveForgottenTheHalt` (`sim`) is expected to fail. It passes if no frame is lost.
