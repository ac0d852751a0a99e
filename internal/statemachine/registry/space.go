package registry

import (
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/diskspace"
)

// The registry holds commands to their ranks as a host holds services (package diskspace). Modules and new services are
// Growth. Orders and upgrades, each of which leaves its history, go on for as long as a group would answer reads. All
// else is bounded by a limit of its own, and is never refused: it may be what an operator needs to get out of trouble.

// Written returns the total against which a replica states its control.DiskCredit.
func (r *Registry) Written() int64 { return r.state.Written }

func (r *Registry) noteCredit(credit *control.DiskCredit) {
	if s := r.state; credit != nil {
		s.DiskLimit, s.DiskReserve, s.DiskCompaction = credit.Limit, credit.Reserve, credit.Compaction
	}
}

// vetDisks returns an error unless a rank may take so many bytes.
func (r *Registry) vetDisks(rank diskspace.Rank, bytes int) error {
	s := r.state
	usage := diskspace.Usage{Available: s.DiskLimit - s.Written, Reserve: s.DiskReserve, Compaction: s.DiskCompaction}
	if s.DiskReserve == 0 || usage.Spare(rank) >= int64(bytes) {
		return nil
	}
	r.env.Note("registry's disks full")
	return request.Refuse(request.Response_FULL, "the registry's disks are full, so nothing was changed: free or add space on its machines")
}
