# L25: a group of one answered from a log that it knew to have a hole

**How it showed.** The only replica of a group found a damaged frame in its log. `status` said that the group was down, and yet a total that had been
confirmed as 20 was answered as 9.

**The cause.** All votes pass through our own count before Raft sees them. A lone voter needs none, so Raft elected it, and then committed by its word alone.

**The fix.** A replica that is alone in its group doesn't campaign unless its own vote is enough (`consensus/election.go`).

**Tests.** `e2e`: `TestALoneReplicaWithADamagedLogDoesNotAnswer`. `consensus`: `TestALoneReplicaLeadsOnlyWithAWholeLog`.

**What it costs.** Such a group stays down, like any in which fewer than a majority have their data. Its services are restored from exports. No format changes.

**Attacked.** Only by reading, and by running its tests again. An operator's word doesn't lift the rule, since a disk that is known to be bad is never counted as vouched for.

**Found by** the independent reviews of `f65167d`.
