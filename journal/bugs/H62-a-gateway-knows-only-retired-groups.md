# H62: a gateway that restarted without the registry knew only retired groups

**How it showed.** On real processes. A grid's only first group had been drained and retired, and its services ran on a later one. The registry was killed and the gateway restarted. It answered no call until the registry was back.

**The cause.** A gateway begins with the groups that the grid began with, and learns of the others from those, or from the registry.

**The fix.** If they have all been retired, it begins with the groups whose addresses it has saved. Such a grid retires a dead group only with `--erased`, so no retired one is believed ([L34](L34-a-retired-group-answers.md)).

**What is left.** A group whose number was given out, and that never joined, counts as one that is down. So there the gateway still waits for the registry.

**The test.** `TestAGatewayRestartsWithoutTheRegistryWhenTheFirstGroupsHaveGone`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Found by** a developer, in the way that is told above.
