package host

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Runs reports whether a space is that of a service which runs here.
func (h *Host) Runs(space store.SpaceID) bool {
	for s := range h.services {
		if s.space == space {
			return true
		}
	}
	return false
}

// Answer implements machine.Logic.
func (h *Host) Answer(q *control.Question) *control.Report {
	switch q := q.Kind.(type) {
	case *control.Question_Resolve:
		rows := &control.Rows{Version: h.routes.Version}
		ids := slices.Clone(q.Resolve.Services)
		for _, address := range q.Resolve.Addresses {
			id, _ := h.routes.Find([]byte(address))
			ids = append(ids, uint32(id))
		}
		for _, id := range ids {
			if h.knows(grid.ServiceID(id)) {
				r := &h.rows[id]
				rows.Rows = append(rows.Rows, &control.Row{
					Service: id, Address: r.Address, Owner: uint32(r.Owner), Epoch: uint32(r.Epoch), Deleted: r.Deleted, Access: r.access.Access, Class: r.Class,
				})
			}
		}
		return &control.Report{Rows: rows}
	case *control.Question_Log:
		return &control.Report{Log: h.readLog(q.Log)}
	case *control.Question_Inspect:
		return &control.Report{Inspection: h.listContents(grid.ServiceID(q.Inspect.Service), q.Inspect.Request)}
	case *control.Question_Fate:
		return &control.Report{Fates: h.fates(q.Fate)}
	case *control.Question_Marks:
		return &control.Report{Marks: h.marks(q.Marks)}
	case *control.Question_Eras:
		return &control.Report{Eras: h.eras(q.Eras)}
	case *control.Question_Usage:
		return &control.Report{Usage: h.describeUsage(q.Usage.Tenant)}
	case *control.Question_Load:
		return &control.Report{Load: h.describeLoad(q.Load)}
	}
	return &control.Report{Error: "a group that runs services can't answer that"}
}

func (h *Host) describeLoad(q *control.LoadQuestion) *control.Load {
	load := &control.Load{
		Version: h.routes.Version, Busy: h.meters.busy, LogBytesPerSecond: int64(h.meters.log), Stuck: h.stuck(q.Tenant), Blocked: h.blocked.longest(),
		Leaving: uint32(h.departures.Len()), Arriving: uint32(len(h.arrivals.All())), OldCopies: uint32(len(h.departures.OldCopies())),
		Calls: h.meters.calls, Forwarded: h.meters.forwarded, CalendarLead: h.describeCalendars(grid.Time(q.SteadyTime)),
		OverdueReplies: h.describeOverdue(grid.Time(q.SteadyTime), q.Tenant),
		Refusals:       h.meters.refusals, Refused: h.meters.refused,
		WaitingMemory: describePool(h.waitingPool()), RecordMemory: describePool(h.recordPool()),
		UnansweredCalls: describePool(h.unansweredPool()), Modules: h.describeModules(),
	}
	for _, w := range h.shards {
		load.Rejects += w.rejects
	}
	for _, parked := range h.parked {
		load.Waiting += int64(len(parked.Messages))
	}
	load.Waiting += int64(len(h.doubts.all) + len(h.unproven.messages))
	for _, o := range h.overflows {
		load.Waiting += int64(o.next - o.first)
	}
	load.Waiting += int64(h.arrivals.HeldMessages())
	if h.disk.Reserve > 0 {
		load.SpareDiskBytes = new(h.disk.Usage().Spare(diskspace.Growth))
		load.UnstageableDiskBytes = load.GetSpareDiskBytes() - h.disk.Usage().Spare(diskspace.KeptLog)
	}
	var listed []*service
	for s := range h.services {
		load.Waiting += s.waiting()
		wait := s.expectedWait()
		load.LongestWaitNanos = max(load.LongestWaitNanos, int64(wait))
		if wait > h.limits.LongWait.Get() && !s.overCPU() {
			load.LongWaits = append(load.LongWaits, &control.LongWait{Address: h.rows[s.id].Address, Calls: s.waiting(), Nanos: int64(wait)})
		}
		if !s.deleted {
			load.Services++
			load.Bytes += s.heldBytes()
			load.CallsPerSecond += s.meter.callsPerSecond()
			if q.All || q.Busiest > 0 {
				listed = append(listed, s)
			}
		}
	}
	load.LongWaits = control.Longest(load.LongWaits)
	if len(listed) == 0 {
		for _, id := range q.Services {
			if h.knows(grid.ServiceID(id)) && h.rows[id].service != nil {
				listed = append(listed, h.rows[id].service)
			}
		}
	}
	listed = slices.DeleteFunc(listed, func(s *service) bool { return q.Tenant != nil && s.tenant.name != *q.Tenant })
	if len(listed) > 0 {
		h.estimateLoads()
	}
	slices.SortStableFunc(listed, func(a, b *service) int {
		return cmp.Or(cmp.Compare(b.measure(q.By), a.measure(q.By)), cmp.Compare(b.meter.busy, a.meter.busy))
	})
	if !q.All && q.Busiest > 0 {
		listed = listed[:min(len(listed), int(q.Busiest))]
	}
	for _, s := range listed {
		load.Top = append(load.Top, &control.ServiceLoad{
			Fuel: s.meter.pastFuel + s.meter.fuel, Calls: s.meter.pastCalls + s.meter.calls,
			ReceivedBytes: s.meter.pastReceived + s.meter.received, LogBytesPerSecond: int64(s.meter.log), Price: s.meter.gauge.Price(),
			Service: uint32(s.id), Address: h.rows[s.id].Address, Busy: s.meter.busy, Module: modules.ID(s.module),
			CallsPerSecond: s.meter.callsPerSecond(), Bytes: s.heldBytes(), Waiting: s.waiting(),
			WaitingBytes: int64(s.mail.Bytes()), RecordBytes: int64(s.account.Total()), WaitNanos: int64(s.expectedWait()), Instances: s.hotInstances(),
		})
	}
	return load
}

func (s *service) measure(by control.LoadQuestion_Measure) float64 {
	switch by {
	case control.LoadQuestion_CALLS:
		return s.meter.callsPerSecond()
	case control.LoadQuestion_BYTES:
		return float64(s.heldBytes())
	case control.LoadQuestion_MEMORY:
		return float64(s.mail.Bytes() + s.account.Total())
	}
	return s.meter.busy
}

func describePool(p admission.Pool) *control.Pool {
	return &control.Pool{Used: int64(p.Used), Size: int64(p.Size), Share: int64(max(p.Share(), p.EqualPart(), p.Reserve))}
}

// expectedWait is that in the slower of the service's two mailboxes.
func (s *service) expectedWait() time.Duration {
	return max(s.mail.Services.Wait(s.shard.env.Now), s.mail.Clients.Wait(s.shard.env.Now))
}

func (s *service) waiting() int64 {
	n := s.mail.Waiting()
	if s.leaving != nil {
		n += len(s.leaving.Copied.Messages)
	}
	return int64(n)
}

// ownFirst lists the services of the tenant that asks, if one does, and then the others. Only the first few of a list are named.
func (h *Host) ownFirst(tenant *string) iter.Seq[*service] {
	if tenant == nil {
		return h.services
	}
	return func(yield func(*service) bool) {
		for _, own := range [...]bool{true, false} {
			for s := range h.services {
				if (s.tenant.name == *tenant) == own && !yield(s) {
					return
				}
			}
		}
	}
}

func (h *Host) stuck(asker *string) (reasons []string) {
	if trouble := h.diskTrouble(); trouble != "" {
		reasons = append(reasons, trouble)
	}
	return slices.Concat(reasons, h.describeUnburied(), h.describeDoubts(), h.describeLookups(), h.describeFailures(asker), h.restingServices(asker))
}

// SpaceOf returns the space of a service that runs here, for an export.
func (h *Host) SpaceOf(id grid.ServiceID) (store.SpaceID, bool) {
	if !h.knows(id) || h.rows[id].service == nil || h.rows[id].Deleted {
		return 0, false
	}
	return h.rows[id].service.space, true
}

// Export reads a page of a service's own keys from a snapshot, on any lane. They keep their tag, so that
// they add up to the digest that the service has kept.
func Export(image *store.Snapshot, space store.SpaceID, from []byte, maxBytes int) (*control.ExportPage, error) {
	value, ok, err := image.Get(space, headKey)
	if err != nil || !ok {
		return nil, errors.Join(errors.New("the service is not in this replica's checkpoint"), err)
	}
	r := wire.Read(value)
	head := readHead(&r)
	switch {
	case head.deleted:
		return nil, errDeleted
	case head.partial():
		return &control.ExportPage{Importing: true}, nil
	}
	start := from
	if len(from) == 0 {
		start = []byte{record.TagData}
	}
	page, err := image.ReadSpace(space, start, maxBytes)
	if err != nil {
		return nil, err
	}
	export := &control.ExportPage{Digest: head.data.Digest, Module: head.module[:]}
	if len(from) == 0 {
		migrated, _, err := image.Get(space, migratedKey)
		if export.Migrated = readRuns(migrated); err != nil {
			return nil, err
		}
		for _, kind := range []struct {
			tag   byte
			count *uint32
		}{{record.TagTimer, &export.Timers}, {record.TagPending, &export.Calls}, {record.TagRetry, &export.Calls}, {record.TagTicket, &export.Replies}} {
			count, err := countRecords(image, space, kind.tag, maxBytes)
			if *kind.count += count; err != nil {
				return nil, err
			}
		}
	}
	if len(page.Next) > 0 && page.Next[0] <= record.TagData {
		export.Next = page.Next
	}
	return export, store.EachPair(page.Pairs, func(key, value []byte) error {
		if key[0] == record.TagData {
			export.Pairs = store.AppendPair(export.Pairs, key, value)
		}
		return nil
	})
}

// countRecords counts a service's records of one kind in a snapshot.
func countRecords(image *store.Snapshot, space store.SpaceID, tag byte, pageBytes int) (count uint32, err error) {
	for from := []byte{tag}; len(from) > 0 && from[0] == tag && err == nil; {
		page, failure := image.ReadSpace(space, from, pageBytes)
		from, err = page.Next, errors.Join(failure, store.EachPair(page.Pairs, func(key, _ []byte) error {
			if key[0] == tag {
				count++
			}
			return nil
		}))
	}
	return count, err
}
