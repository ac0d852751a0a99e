package host

import (
	"fmt"
	"math"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// A diskCredit is the group's view of its replicas' disks, by which it holds services to their ranks (see package
// diskspace). The leader logs a limit on the total of all writes, and each write is charged as it is made. So
// no burst of writes can outrun the news that the disks are full.
type diskCredit struct {
	written    int64 // the total that services, moves and modules have added to the store, never less what they have removed
	limit      int64 // the total at which a majority's disks would be full
	reserve    int64
	compaction int64
}

// unlimitedCredit holds until a leader has measured the disks.
var unlimitedCredit = diskCredit{limit: math.MaxInt64}

func (c diskCredit) usage() diskspace.Usage {
	return diskspace.Usage{Available: c.limit - c.written, Reserve: c.reserve, Compaction: c.compaction}
}

func (c diskCredit) save() *layout.DiskCredit {
	return &layout.DiskCredit{Written: c.written, Limit: c.limit, Reserve: c.reserve, Compaction: c.compaction}
}

func loadDiskCredit(c *layout.DiskCredit) diskCredit {
	return diskCredit{written: c.GetWritten(), limit: c.GetLimit(), reserve: c.GetReserve(), compaction: c.GetCompaction()}
}

// Written returns the total against which a replica states its control.DiskCredit.
func (h *Host) Written() int64 { return h.disk.written }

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
	before := h.disk.usage()
	h.disk = diskCredit{h.disk.written, credit.Limit, credit.Reserve, credit.Compaction}
	usage := h.disk.usage()
	if h.hastenIfFreed(before); usage.Low() {
		h.dropStagedMoves()
	}
	if usage.Allows(diskspace.Growth) {
		return
	}
	for _, move := range inOrder(h.arrivals) {
		if a := h.arrivals[move]; a.state < movestate.Prepared {
			h.refuseForDisks(a)
		}
	}
}

// mayGrowBy charges bytes that come from outside the group's services, or reports that the disks can't take them.
func (h *Host) mayGrowBy(bytes int) bool {
	if h.disk.usage().Spare(diskspace.Growth) < int64(bytes) {
		return false
	}
	h.disk.written += int64(bytes)
	return true
}

func (h *Host) refuseForDisks(a *arrival) {
	h.env.Note("destination filled up")
	h.refuseArrival(a, fmt.Sprintf("the disks of group %v have filled up during the copy", h.env.Group))
}

// WaitingBytes returns about how much every checkpoint must hold beside the streams and the store's changes.
func (h *Host) WaitingBytes() int64 {
	bytes := int64(h.waitingMemory().Used)
	for _, a := range h.copies {
		if a.copy.state == copyFetching {
			bytes += a.copy.heldBytes
		}
	}
	return bytes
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

// streamPool divides the disks' room for the streams among the groups that they lead to.
func (h *Host) streamPool() admission.Pool {
	return admission.Pool{Size: int(h.disk.usage().Room()), Holders: 1, Used: h.env.Streams.Bytes()}
}

// fitBacklogs gives up the moves with the longest backlogs, until the disks have room for the rest.
func (h *Host) fitBacklogs() {
	for {
		var longest *departure
		stored := int64(0)
		for _, d := range h.mirroring {
			if d.mirror != nil {
				if stored += d.mirror.storedBytes; longest == nil || d.mirror.storedBytes > longest.mirror.storedBytes {
					longest = d
				}
			}
		}
		if stored <= h.disk.usage().Room() {
			return
		}
		h.env.Note("source filled up")
		h.abandon(longest, fmt.Sprintf("its disks have no room for the %d KiB of the service's writes that were waiting to be sent", longest.mirror.storedBytes>>10))
	}
}

// diskTrouble says what the group no longer does for lack of space, if anything, and what to do about it.
func (h *Host) diskTrouble() string {
	refused := "no service may grow"
	switch usage := h.disk.usage(); {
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
