package budgets

import (
	"math"

	"meridian/internal/platform/admission"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/stream"
	"meridian/internal/storage/diskspace"
)

// A DiskCredit is the group's view of its replicas' disks, by which it holds services to their ranks (see package
// diskspace). The leader logs a limit on the total of all writes, and each write is charged as it is made. So
// no burst of writes can outrun the news that the disks are full.
type DiskCredit struct {
	Written    int64 // the total that services, moves and modules have added to the store, never less what they have removed
	Limit      int64 // the total at which a majority's disks would be full
	Reserve    int64
	Compaction int64
}

// UnlimitedCredit holds until a leader has measured the disks.
var UnlimitedCredit = DiskCredit{Limit: math.MaxInt64}

// Usage returns what is left.
func (c DiskCredit) Usage() diskspace.Usage {
	return diskspace.Usage{Available: c.Limit - c.Written, Reserve: c.Reserve, Compaction: c.Compaction}
}

// MayGrowBy charges bytes that come from outside the group's services, or reports that the disks can't take them.
func (c *DiskCredit) MayGrowBy(bytes int) bool {
	if c.Usage().Spare(diskspace.Growth) < int64(bytes) {
		return false
	}
	c.Written += int64(bytes)
	return true
}

// StreamPool divides the disks' room for the streams among the groups that they lead to.
func (c DiskCredit) StreamPool(streams *stream.Set) admission.Pool {
	return admission.Pool{Size: int(c.Usage().Room()), Holders: 1, Used: streams.Bytes()}
}

// Save returns the credit for a checkpoint.
func (c DiskCredit) Save() *layout.DiskCredit {
	return &layout.DiskCredit{Written: c.Written, Limit: c.Limit, Reserve: c.Reserve, Compaction: c.Compaction}
}

// LoadDiskCredit undoes Save.
func LoadDiskCredit(c *layout.DiskCredit) DiskCredit {
	return DiskCredit{Written: c.GetWritten(), Limit: c.GetLimit(), Reserve: c.GetReserve(), Compaction: c.GetCompaction()}
}
