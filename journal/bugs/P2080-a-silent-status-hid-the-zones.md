# P2080: `replace` went on without zones if no replica had answered in time

**Found by** a model that read the fix of [P1840](P1840-replace-forgot-a-dead-hosts-zone.md).

**How it showed.** Zones had been added in `node.json`. All replicas were paused while `replace` asked for the grid's status, and went on afterwards. In three runs of three the command succeeded, and the new node had no zone and no leader zone.
By reading, neither it nor `add-group` checked then that the group could lose a zone.

**The cause.** A status waits 0.7 s for each replica. One that had heard from none looked like that of a grid without zones.

**The fix.** The command asks again until a replica has answered, and changes nothing if none has within its 30 s. One with a zone is enough, since every host whose zone is then unknown is refused, or counts as in each.
The replacement of a gateway doesn't wait: it needs no zone, and the old gateway may reach no replica.

**What it costs.** `add-group`, and the replacement of a replica, fail at a gateway that hears no replica within 0.7 s. While only some replicas have been given zones, the command may still hear only those that have none.

**The test.** `TestAReplacementGetsItsZoneThoughNoReplicaAnswersAtFirst`, in `node/rollout`.
