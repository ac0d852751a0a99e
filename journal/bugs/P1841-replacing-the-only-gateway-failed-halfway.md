# P1841: replacing the only gateway failed halfway

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** `replace gateway/0` ended the running gateway, called the new folder not whole, and could not be run again.

**The cause.** It asked which build the folder should name through the gateway that it had just ended.

**The fix.** For a gateway it asks first. For a replica it still asks afterwards, when the rest of the group is known to be ready.

**What it costs.** Nothing. If the registry's own answer is lost as the only gateway ends, the next run needs `--unchecked`.

**The test.** `TestTheOnlyGatewayIsReplacedWhileItRuns` (`node/rollout`).
