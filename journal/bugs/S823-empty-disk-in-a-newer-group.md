# S823: an empty disk never caught up in a group that was added after a rollout

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** The hosts still started the old program, with the new one beside it. A replica that lost its data, or a replacement, ran the old build for good.

**The cause.** Only the data's formats had chosen the new program. The old build leaves at its group's halt, and such a group has none.

**The fix.** A program that is started for the data's sake keeps itself, and writes the node's mark. `replace` puts in the new folder a mark with the build that the group runs. Released builds obey both. Having the peers make up a halt was rejected: it could hide a real one from a replica with an old disk.

**What it costs.** `replace` asks one more question, which takes a second if a node is down. `replace --unchecked` can't ask, so its host must start the new program.

**The test.** `TestEmptyDisksCatchUpInAGroupThatWasAddedAfterARollout` (`node/rollout`).
