# H82: a replaced gateway's key was an operator's for up to 90 s more

**How it showed.** On real processes. `replace gateway/1` exited with 0, and the new machine was not started. For over 16 s every replica still answered the old key, though the help said "ended at once".

**The cause.** The command only wrote the registry's directory, which a node asks for every 30 to 90 s.

**The fix.** The gateway that runs the command takes in the new generation itself, and asks every node a question before it answers (`spread` in `admin/groups.go`). Nodes take a gateway's word
about gateways, and that goes ahead of any frame. A gateway that is asked to replace itself answers, and then ends.

**What is left.** A node that this gateway can't reach hears when it next can, or from the registry. So do all nodes about a replica, unless the new machine starts first: they take no gateway's word
about replicas. No data depends on that, since the new machine waits for its peers. The help and the documents now say so.

**The test.** `TestAReplacedGatewaysKeyEndsWithTheCommand`, in `internal/testing/e2e/misuse`.

**What it costs.** Replacing a gateway takes 0.7 s longer if some node is down.

**Attacked.** On real processes a gateway was replaced through another, through itself, as the only one running, and with two replicas paused, mostly under load. In all 8 runs the command succeeded, and the old key was not served afterwards.

**Found by** an independent test of the security promises.
