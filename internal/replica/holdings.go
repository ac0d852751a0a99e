package replica

import (
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// Holdings are the parts of a replica that say what it holds. They are for the simulation, which runs one lane at a
// time and only reads them.
type Holdings struct {
	Log     *wal.Log
	Store   *store.Store
	Host    *host.Host // nil in the registry, and while the replica has no state
	Commit  uint64
	Reserve int64 // of its disk
}

// Holdings must not be called while another lane runs, nor once the replica has stopped.
func (r *Replica) Holdings() Holdings {
	return Holdings{r.log, r.store, r.applier.host, r.node.Commit(), r.space.Usage().Reserve}
}
