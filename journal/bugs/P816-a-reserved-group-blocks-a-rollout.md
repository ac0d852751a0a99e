# P816: a group that never joined made every plain `rollout` fail

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** `add-group` had been run with the wrong hosts. Every later rollout needed `--majority`.

**The cause.** The rollout counted all the nodes that the gateway had addresses of.

**The fix.** The registry's directory says who takes part. A group that has not joined, and of which no node answers, doesn't. One that the gateway has yet to hear of does.

**What it costs.** The group's number stays reserved.

**The test.** `TestTheRegistrySaysWhichGroupsTakePart` (`node/rollout`).
