package departure

import (
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// Save adds all moves and old copies to a checkpoint's message.
func (e *End) Save(saved *layout.Host) {
	saved.PumpedAt, saved.Overdrawn, saved.PausedUntil = int64(e.pumpedAt), e.overdrawn, int64(e.pausedUntil)
	for _, move := range movestate.InOrder(e.departures) {
		saved.Departures = append(saved.Departures, e.departures[move].save())
	}
	saved.OldCopies = map[uint64]*layout.OldCopy{}
	for move, old := range e.oldCopies {
		saved.OldCopies[uint64(move)] = &layout.OldCopy{Space: uint64(old.Space), Offer: old.offer.save(), FreeAt: int64(old.freeAt), Sum: layout.SumOf(old.Sum)}
	}
}

// Load undoes Save, but for the departures. Each of those is for Resume.
func (e *End) Load(saved *layout.Host) {
	e.pumpedAt, e.overdrawn, e.pausedUntil = grid.Time(saved.PumpedAt), saved.Overdrawn, grid.Time(saved.PausedUntil)
	for move, old := range saved.OldCopies {
		e.oldCopies[grid.MoveID(move)] = &OldCopy{Space: store.SpaceID(old.Space), offer: loadOffer(old.Offer), freeAt: grid.Time(old.FreeAt), Sum: old.Sum.Load()}
	}
}

// Resume goes on with a move that was saved.
func (e *End) Resume(saved *layout.Departure, s Service) *Departure {
	d := &Departure{
		env: e.env, Move: grid.MoveID(saved.Move), Service: s, Destination: grid.GroupID(saved.Destination),
		State: min(movestate.Source(saved.State), movestate.Abandoned), since: grid.Time(saved.Since), paused: saved.Paused, offer: loadOffer(saved.Offer),
		credit: saved.Credit, slowed: saved.Slowed, sentBytes: saved.SentBytes, reportAt: grid.Time(saved.ReportAt),
		throttled: saved.Throttled, unacked: saved.Unacked, mark: saved.Mark, mirroredAt: grid.Time(saved.MirroredAt),
		givesWay: saved.GivesWay, destinationLoad: saved.DestinationLoad,
	}
	for _, message := range saved.Copied {
		d.Copied.Add(message)
		s.Mail().Count(message, +1)
	}
	d.mirror = loadMirror(saved.Mirror, keyspace.Backlog(d.Move, s.Space()))
	e.add(d)
	return d
}

func (o Offer) save() *layout.Offer {
	return &layout.Offer{Space: uint64(o.Space), Since: o.Since, Bytes: o.Bytes, InRounds: o.InRounds, Mirrored: o.Mirrored, Reader: uint32(o.Reader)}
}

func loadOffer(o *layout.Offer) Offer {
	return Offer{
		Space: store.SpaceID(o.GetSpace()), Since: o.GetSince(), Bytes: o.GetBytes(), InRounds: o.GetInRounds(), Mirrored: o.GetMirrored(),
		Reader: grid.GroupID(o.GetReader()),
	}
}

func (d *Departure) save() *layout.Departure {
	return &layout.Departure{
		Move: uint64(d.Move), Service: uint32(d.Service.ID()), Destination: uint32(d.Destination), State: uint32(d.State), Since: int64(d.since),
		Paused: d.paused, Throttled: d.throttled, Offer: d.offer.save(), Credit: d.credit, Slowed: d.slowed, SentBytes: d.sentBytes, ReportAt: int64(d.reportAt),
		Unacked: d.unacked, Mark: d.mark, MirroredAt: int64(d.mirroredAt), Copied: d.Copied.Messages, Mirror: d.mirror.save(),
		GivesWay: d.givesWay, DestinationLoad: d.destinationLoad,
	}
}

func (m *mirror) save() *layout.Mirror {
	if m == nil {
		return nil
	}
	saved := &layout.Mirror{
		First: m.first, Next: m.next, StoredBytes: m.storedBytes, Open: m.open,
		Delta: layout.SumOf(m.delta), NotedDelta: layout.SumOf(m.notedDelta), RecordsFrom: m.recordsFrom, Notes: m.noted != nil,
	}
	for _, key := range slices.Sorted(maps.Keys(m.noted)) {
		saved.Noted = append(saved.Noted, []byte(key))
	}
	return saved
}

func loadMirror(saved *layout.Mirror, space store.SpaceID) *mirror {
	if saved == nil {
		return nil
	}
	m := &mirror{
		space: space, first: saved.First, next: saved.Next, storedBytes: saved.StoredBytes, open: saved.Open,
		delta: saved.Delta.Load(), notedDelta: saved.NotedDelta.Load(), recordsFrom: saved.RecordsFrom,
	}
	if saved.Notes {
		m.noted = map[string]struct{}{}
		for _, key := range saved.Noted {
			m.noted[string(key)] = struct{}{}
		}
	}
	return m
}
