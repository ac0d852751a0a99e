# S604: a group forgot where it had halted

**How it showed.** In 2 of about 1,000 rollout seeds a wiped replica came back on the old build, and stayed there. In one its group had had a power cut, needed all three replicas, and never served again.

**The cause.** A replica leaves an old build only when it knows its group's halt, and believes only its own peers on that. A new disk that starts on the new build needs no halt, so nobody told it.
Once every disk of a group had been replaced, none knew.

| option | |
|---|---|
| Believe the gateways and the registry too | Then their keys could make a replica convert the wrong checkpoint. They may have been replaced as well. |
| Let an empty disk leave with no halt | It leaves out a replica that has been down since before the rollout. |
| **A replica that has caught up asks its peers** | Chosen (`Agent.AskGroup`). It is one tiny frame to each, in the exchange that all builds know. |

**The test.** `TestAReplicaOnAnOldBuildFollowsThoughAllDisksHaveBeenReplacedSinceTheRollout` (`sim`), which fails without the fix.
