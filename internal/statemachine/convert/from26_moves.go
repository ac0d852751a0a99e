package convert

import (
	"math"

	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/movestate"
)

// No move is under way when a rollout switches builds. But a backup, or the checkpoint that a rehearsal opens, may have one in any state.

// These have today's state for each number that the releases saved.
var (
	sourceStates = []movestate.Source{
		movestate.Staging, movestate.Staged, movestate.Offering, movestate.Near, movestate.Mirroring, movestate.Draining,
		movestate.Following, movestate.Verified, movestate.Frozen, movestate.Sealed, movestate.Abandoned,
	}
	destinationStates = []movestate.Destination{
		movestate.FetchingAhead, movestate.KeepingFresh, movestate.Fetching, movestate.AwaitingMirror, movestate.FinishingCopy,
		movestate.Verifying, movestate.AwaitingSeal, movestate.Prepared, movestate.Refused,
	}
)

func readState[S ~uint8](r *wire.Reader, states []S) uint32 {
	number := r.Uint()
	if number >= uint64(len(states)) {
		r.Fail()
		return 0
	}
	return uint32(states[number])
}

// readMove reads the id that begins a departure or an arrival. It follows a 0, which format 24 didn't have.
func readMove(r *wire.Reader) uint64 {
	if r.Uint() != 0 {
		r.Fail()
	}
	return r.Uint()
}

func (h *hostState) readMoves(r *wire.Reader) {
	for range r.Count() {
		h.Departures = append(h.Departures, readDeparture(r))
	}
	for range r.Count() {
		h.Arrivals = append(h.Arrivals, readArrival(r))
		h.keep(r, skipList) // its copy's batches
	}
	for range r.Count() {
		h.HeldCopies = append(h.HeldCopies, &layout.HeldCopies{Move: r.Uint(), Source: uint32(r.Uint()), Ended: r.Bool(), Waiting: readList(r)})
	}
	h.Settling, h.OldCopies = map[uint64]uint64{}, map[uint64]*layout.OldCopy{}
	for range r.Count() {
		move := r.Uint()
		h.Settling[move] = r.Uint()
	}
	for range r.Count() {
		move := r.Uint()
		h.OldCopies[move] = &layout.OldCopy{Space: r.Uint(), Offer: asCopy(readOffer(r)), FreeAt: int64(r.Uint())}
	}
}

func readOffer(r *wire.Reader) *layout.Offer {
	return &layout.Offer{Space: r.Uint(), Since: r.Uint(), Bytes: int64(r.Uint()), InRounds: r.Bool(), Mirrored: r.Uint(), Reader: uint32(r.Uint())}
}

func readDeparture(r *wire.Reader) *layout.Departure {
	d := &layout.Departure{
		Move: readMove(r), Service: uint32(r.Uint()), Destination: uint32(r.Uint()), State: readState(r, sourceStates), Since: int64(r.Uint()),
		Paused: r.Bool(), Offer: readOffer(r), Credit: r.Int(), Slowed: r.Bool(), SentBytes: int64(r.Uint()), ReportAt: int64(r.Uint()),
		Unacked: int64(r.Uint()), Mark: r.Uint(), MirroredAt: int64(r.Uint()), Copied: readList(r), Mirror: readMirror(r),
	}
	if d.Mirror != nil {
		asCopy(d.Offer)
	}
	return d
}

// asCopy is for the offer of a move whose mirror has started. Even one that went through the log may be fetched: see readArrival.
func asCopy(o *layout.Offer) *layout.Offer {
	if !o.InRounds && o.Mirrored == 0 {
		o.Mirrored = o.Since
	}
	return o
}

func readMirror(r *wire.Reader) *layout.Mirror {
	if !r.Bool() {
		return nil
	}
	m := &layout.Mirror{
		First: r.Uint(), Next: r.Uint(), StoredBytes: int64(r.Uint()), Open: r.Bytes(),
		Delta: readSum(r), NotedDelta: readSum(r), RecordsFrom: r.Uint(), Notes: r.Bool(),
	}
	if m.Notes {
		m.Noted = readList(r)
	}
	return m
}

func readArrival(r *wire.Reader) *layout.Arrival {
	a := &layout.Arrival{
		Move: readMove(r), Source: uint32(r.Uint()), Bytes: int64(r.Uint()), BytesPerSecond: int64(r.Uint()), Load: math.Float64frombits(r.Fixed()),
		Urgent: r.Bool(), Paused: r.Bool(), InRounds: r.Bool(), State: readState(r, destinationStates), InLog: r.Bool(), Through: r.Uint(),
		RecordsFrom: r.Uint(), Service: uint32(r.Uint()), Sum: readSum(r), RecordBytes: int64(r.Uint()),
		Copy: &layout.LocalCopy{Fetching: r.Bool(), Until: r.Uint(), Newest: r.Uint()},
	}
	a.InLog = false // it has the record and the tables of a copy, and its source still offers it, so it ends as one
	return a
}
