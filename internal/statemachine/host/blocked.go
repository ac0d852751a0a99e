package host

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

// maxBlockedReported bounds the services that one report of the load names as blocked.
const maxBlockedReported = 3

// blockedServices are those that could not run their calls at the last sample, for health checks. They are not
// replicated state. Their times add up the periods between samples, because the log's time stands still in a
// group that gets no entries, and that is just the group in which a service stays blocked.
type blockedServices map[blockedKey]*control.BlockedService

// A blockedKey includes the epoch, so that a service that is caught in one short move after another is not taken
// for one that is blocked all along.
type blockedKey struct {
	service grid.ServiceID
	epoch   grid.Epoch
	cause   control.BlockedService_Cause
}

// sampleBlocked finds the services that are blocked at the end of a period. A service that only waits for its
// turn is not blocked, if the group has run anything in that period.
func (h *Host) sampleBlocked(period time.Duration, groupRan bool) {
	before := h.blocked
	h.blocked = blockedServices{}
	add := func(id grid.ServiceID, cause control.BlockedService_Cause, calls int) {
		key, b := blockedKey{service: id, cause: cause}, &control.BlockedService{Service: uint32(id), Cause: cause, Calls: int64(calls)}
		if h.knows(id) {
			key.epoch, b.Address = h.rows[id].Epoch, h.rows[id].Address
		}
		if earlier := before[key]; earlier != nil {
			b.Nanos = earlier.Nanos + int64(period)
		}
		h.blocked[key] = b
	}
	awaited := map[grid.ServiceID]int{}
	for id, parked := range h.parked {
		awaited[id] = len(parked.Messages)
	}
	for c, messages := range h.unproven.claims {
		awaited[c.from] += messages
	}
	for id, messages := range awaited {
		add(id, control.BlockedService_UNKNOWN_ROUTE, messages)
	}
	for s := range h.services {
		switch {
		case s.retries.Len() > 0 && !h.disk.Usage().Allows(diskspace.Write):
			add(s.id, control.BlockedService_DISK_FULL, s.retries.Len())
		case s.meter.fuel > 0:
		case s.frozen():
			add(s.id, control.BlockedService_FROZEN, int(s.waiting()))
		case s.mail.Queued() > 0 && !groupRan && !s.overCPU():
			add(s.id, control.BlockedService_NOT_SCHEDULED, s.mail.Queued())
		case s.mail.EarlyCalls() > 0:
			add(s.id, control.BlockedService_OUT_OF_ORDER, s.mail.EarlyCalls())
		}
	}
}

// longest returns the few that have been blocked longest.
func (b blockedServices) longest() []*control.BlockedService {
	all := slices.SortedFunc(maps.Values(b), func(x, y *control.BlockedService) int {
		return cmp.Or(cmp.Compare(y.Nanos, x.Nanos), cmp.Compare(x.Service, y.Service), cmp.Compare(x.Cause, y.Cause))
	})
	return all[:min(len(all), maxBlockedReported)]
}
