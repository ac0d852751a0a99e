package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Written returns the total against which a replica states its control.DiskCredit.
func (h *Host) Written() int64 { return h.disk.Written }

// StoredBytes returns the size of the services that run here.
func (h *Host) StoredBytes() (bytes int64) {
	for s := range h.services {
		bytes += s.size()
	}
	return bytes
}

// wroteEnough ends a shard's round, so that the shards together can't spend the same credit many times.
func (w *shard) wroteEnough() bool {
	batch := w.host.round.batch
	return batch > 0 && w.ledger.Written > batch/store.Parts
}

// onDiskCredit takes a new limit.
func (h *Host) onDiskCredit(credit *control.DiskCredit) {
	before := h.disk.Usage()
	h.disk = budgets.DiskCredit{Written: h.disk.Written, Limit: credit.Limit, Reserve: credit.Reserve, Compaction: credit.Compaction}
	usage := h.disk.Usage()
	if h.hastenIfFreed(before); usage.Low() {
		const reason = "the staged copy was dropped, because the group's disks are low on space"
		h.arrivals.DropStaged(reason)
		h.departures.DropStaged(reason)
	}
	if !usage.Allows(diskspace.Growth) {
		h.arrivals.RefuseUnsealed()
	}
}

// WaitingBytes returns about how much every checkpoint must hold beside the streams and the store's changes.
func (h *Host) WaitingBytes() int64 {
	return int64(h.waitingMemory().Used) + h.arrivals.UnappliedBytes()
}

// KeptWeight is about how many times its size a small outcome takes when it is kept, because its handler can't write.
const KeptWeight = 6

// Weigh returns the rank at which a slice from another group may enter the log, and the space that it may come to take.
// After that nothing in it can be refused.
func Weigh(slice []byte) (rank diskspace.Rank, bytes int) {
	for r := wire.Read(slice); r.More(); {
		switch message := r.Bytes(); {
		case len(message) == 0 || grid.Kind(message[0]) == grid.KindControl:
		case grid.Kind(message[0]) != grid.KindOutcome:
			rank = max(rank, diskspace.Message)
		case len(message) > keptReplyBytes:
			rank = diskspace.Outcome
		default:
			rank, bytes = max(rank, diskspace.SmallOutcome), bytes+(KeptWeight-1)*(len(message)+1)
		}
	}
	return rank, bytes + len(slice)
}

// Shed returns a slice whose calls have lost their bodies for lack of disk space, as in Host.fit.
func Shed(slice []byte) (less []byte) {
	for r := wire.Read(slice); r.More(); {
		var m grid.Message
		message := r.Bytes()
		if len(message) > 0 && grid.Kind(message[0]) == grid.KindCall && m.Decode(message) == nil {
			m.Method, m.Body, m.Deadline = nil, nil, shed
			message = m.Append(nil)
		}
		less = wire.Bytes(less, message)
	}
	return less
}

// diskTrouble says what the group no longer does for lack of space, if anything, and what to do about it.
func (h *Host) diskTrouble() string {
	refused := "no service may grow"
	switch usage := h.disk.Usage(); {
	case usage.Allows(diskspace.Growth):
		return ""
	case diskspace.Usage{Available: usage.Available, Reserve: usage.Reserve}.Allows(diskspace.Growth):
		return "its disks are nearly full, so writes may be rejected until its compactions have caught up"
	case !usage.Allows(diskspace.ClientCall):
		refused = "all calls from clients are refused"
	case !usage.Allows(diskspace.Write):
		refused = "services may only read and delete"
	}
	return "its disks are full, so " + refused + ": delete or move some of its services, or add disk space"
}
