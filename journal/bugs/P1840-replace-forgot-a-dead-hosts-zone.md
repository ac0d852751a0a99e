# P1840: `replace` forgot a dead host's zone, and the leader zone

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** Zones had been added in `node.json`. A dead node's replacement on the same host had no zone, and a later one put two of three replicas in one zone without `--allow-zone-loss`. No new node got the `leader_zone`.

**The cause.** The plan learns zones only from running replicas, which didn't report the leader zone. The old host was exempt from needing a zone, and a replica of unknown zone counted as in none.

**The fix.** The old host needs a known zone like any other. A replica of unknown zone counts as in each, as in `status`. Replicas report their leader zone, and the plan takes it if all agree.

**What it costs.** Such a replacement is refused until it is given `--host 'HOST zone=NAME'`. With several such hosts dead, one may need `--allow-zone-loss`. The removal of a leader zone is not learned, since replicas of earlier builds report none either.

**The test.** `TestADeadHostsUnknownZoneIsNotTakenForNone` (`node/provision`) and `TestAReplacementGetsTheLeaderZoneThatWasSetInTheNodes` (`node/rollout`).
