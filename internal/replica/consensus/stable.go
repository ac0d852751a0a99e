package consensus

// An entry that is committed is on a majority's logs, but not every one of those replicas can apply it: an entry
// may need data from outside the log, such as the copy of a service that is moving in. So the log alone doesn't say
// which states a group can do without. The stable index does. It is an index that a majority of the replicas have
// applied, and have in their logs on disk, so that each of them could reach it again from its own disk. What an entry
// has needed from outside the log counts only once it has been read from that disk after the entry. And an entry counts only
// once a later one says that it is verified (replica/verification.go). While a move rests on those that hold its copy, only they
// count (replica/holders.go).
//
// Three rules make sure that the state survives the loss of any minority:
//
//  1. No log begins after the stable index. Logs are not truncated beyond it, and a replica that is behind the
//     leader's log is given it as its new base.
//  2. A replica gives up a healthy state only if that is older than the stable index, and others have reached that index.
//     The index alone doesn't say so: a replica that has restarted may be one of those that have yet to reach it again.
//  3. Whatever an entry needs from outside the log is kept until the stable index has passed that entry.
//
// By the second rule, some survivor has a state at the stable index or later. By the first, a survivor that holds
// the last committed entry holds all those since that state. By the third, they can all be applied.
//
// Once an index is stable it stays so. Any replica may therefore tell any other, and every message does.
// journal/who-holds-the-copy.md compares this with the designs that were rejected.

// Stable returns the highest index that this replica knows to be stable.
func (n *Node) Stable() uint64 {
	base, _ := n.Log.Base()
	return max(n.Log.State().Stable, base)
}

// LearnStable takes an index that is stable. It reaches the disk no later than the next entry. So if an entry lets a
// source free its copy, those who hold that entry know that the takeover is stable, even after they have all restarted.
func (n *Node) LearnStable(index uint64) {
	if state := n.Log.State(); index > state.Stable {
		state.Stable = index
		n.Log.SetState(state)
	}
}
