# S802: `trust-disks` could not reach a group that had yet to switch

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** A group was down during `rollout --majority`, or the power was cut in step 3, and a minority didn't return. Its replicas asked for `trust-disks`, which said that none had answered. `status` said the same, and so pointed to `revive`.

**The cause.** A replica leaves the old build only when its group has logged a halt. That needs a leader, which needed the operator's word. Gateways switch first, and only a rollout's frames pass between formats.

**The fix.** The released builds can't be changed, so the new side does the work.

| option | |
|---|---|
| Carry the word in the rollout's survey | Helps only the rollouts after this one. |
| Start a gateway with the earlier program from `programs/` | It needs a place in the grid, and that program would switch at once. |
| Let the command dial the replicas | It needs a node's key, and a way to the peers' ports. |
| **The gateway asks in the replica's own protocol** | Chosen (`Transport.AskEarlierBuild`). It opens a connection for one question, on health or on the disks, and takes only the answer to that. |

Such a replica never counts as ready. `status` says that it has yet to switch, and what it waits for.

**What it costs.** A TLS handshake for each such question, which also breaks that gateway's connection for the rollout's gossip. The hello, `FrameAsk`, `FrameResponse` and those two questions are now frozen.

**The test.** `TestAGroupThatHasYetToSwitchTakesTheWordOnItsDisks` (`e2e/upgrade`), with the bridge and with a3ed2929.
