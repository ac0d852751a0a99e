# S210: one flipped bit in a replica's list of peers ended another replica for good

**How it showed.** Replica 0/2 had once been replaced. In 0/0's `peers.json` its generation turned from 2 to 6, and 0/0 restarted. It told its peers, which saved that.
The sound 0/2 ended as "replaced by generation 6", the group of 3 was down, and neither a wipe nor `replace` helped. A flip that broke the JSON kept 0/0 from starting.

**The cause.** The file had no checksum, and peers take a replica's word on its own group. They must: that word is what keeps a replaced machine out of every quorum.

**The fix.** Whatever a node learns and keeps in its folder is written with a checksum (`topology.WriteSealed`), and a file that fails it, or can't be read, counts as lost.
The node starts, and learns again from its peers and the registry. So that it doesn't forget a replacement that it has accepted, the members of its own group now always
go to `peers.reserve` too, and each file is made again from the other. To lose both is to have an old disk.

**The tests.** `TestADamagedListOfPeersIsNeitherBelievedNorFatal` flips every bit in turn. `TestEitherFileOfPeersKeepsAReplacedNodeOut`, `TestALostFileOfPeersIsMadeAgainFromTheOther`,
and on real processes `TestOneBitInAListOfPeersEndsNoReplica`.

**What it costs.** One more flush when a node learns of a replacement in its own group. The file's format changes: an earlier build's counts as lost, and an earlier
build doesn't start on this one's. No release shares this build's formats. A generation that is damaged in a process's memory would still spread.

**Attacked.** It held on real processes: in 7 rounds of damage with the registry down, the replaced node was always kept out.

**Found by** a model that had written none of the code, on real processes.
