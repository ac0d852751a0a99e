package stream

import (
	"cmp"
	"math"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// A short stream is part of each checkpoint's state. A long one may wait for hours, and a full disk has no room to write it
// again. So its slices and runs are pieces of the store, each written once, and the state only names them.
//
// What a checkpoint leaves on the disk depends on the streams alone, and not on when the one before it was cut. So all replicas
// that cut after the same entry have the same.

// onDisk is what this replica's checkpoints have stored of one stream. It has no effect on the stream.
type onDisk struct {
	sizes   map[uint64]int // of the pieces that the stream still has, by id; a run may have grown since
	bytes   int            // in those
	changes []store.Piece  // that the next checkpoint has to make
}

func (d *onDisk) add(id uint64, size int) {
	if d.sizes == nil {
		d.sizes = map[uint64]int{}
	}
	d.bytes += size - d.sizes[id]
	d.sizes[id] = size
}

// release is told of each piece that goes.
func (d *onDisk) release(id uint64) {
	if size, ok := d.sizes[id]; ok {
		delete(d.sizes, id)
		d.changes, d.bytes = append(d.changes, store.Piece{ID: id, OldBytes: size}), d.bytes-size
	}
}

func (d *onDisk) releaseAll() {
	for id := range d.sizes { // Save sorts the changes
		d.release(id)
	}
	d.sizes = nil
}

func (e *ends) newID() uint64 {
	e.lastID++
	return e.lastID
}

func (s *Set) inPieces(e *ends) bool { return s.limits.PiecesAboveBytes.Exceeded(e.backlog()) }

// nameBytes is about what the state has for a piece.
const nameBytes = 16

// Unsaved returns how many bytes the next checkpoint has to write for the streams, and how many of those no later one has to.
func (s *Set) Unsaved() (bytes, once int) {
	for _, e := range &s.peers {
		if e == nil {
			continue
		}
		if s.inPieces(e) {
			once += e.backlog() - e.disk.bytes
			bytes += nameBytes * (len(e.unacked) + len(e.senders.turns))
		} else {
			bytes += e.backlog()
		}
	}
	return bytes + once, once
}

// A saver encodes one stream.
type saver struct {
	parts    [][]byte
	disk     *onDisk
	inPieces bool
	lowest   uint64
}

func (v *saver) add(b []byte) { v.parts = append(v.parts, b) }

// piece follows a head with a slice's or a run's data, or only with its name.
func (v *saver) piece(head []byte, id uint64, data []byte) {
	if v.add(wire.Uint(wire.Uint(head, id), len(data))); !v.inPieces {
		v.add(slices.Clip(data))
		return
	}
	if v.lowest = min(v.lowest, id); v.disk.sizes[id] < len(data) {
		v.disk.changes = append(v.disk.changes, store.Piece{ID: id, Data: slices.Clip(data), OldBytes: v.disk.sizes[id]})
		v.disk.add(id, len(data))
	}
}

// Save encodes the set between entries, for a checkpoint that must then be written. The slices are shared, not copied, so a long
// backlog doesn't lengthen the pause.
func (s *Set) Save() (parts [][]byte, piles []store.Pile) {
	count := 0
	parts = append(parts, nil)
	for _, e := range s.peers {
		if e == nil {
			continue
		}
		count++
		v := saver{parts: parts, disk: &e.disk, inPieces: s.inPieces(e), lowest: math.MaxUint64}
		if !v.inPieces {
			e.disk.releaseAll()
		}
		head := wire.Uint(wire.Uint(wire.Uint(wire.Uint(nil, e.peer), e.acked), e.ackedAt), e.received)
		v.add(wire.Uint(wire.Bool(wire.Uint(wire.Bool(head, e.closed), e.lastID), v.inPieces), len(e.unacked)))
		for _, slice := range e.unacked {
			v.piece(wire.Uint(nil, slice.At), slice.id, slice.Data)
		}
		e.senders.save(&v)
		if changes := e.disk.changes; len(changes) > 0 {
			slices.SortFunc(changes, func(a, b store.Piece) int { return cmp.Compare(a.ID, b.ID) })
			piles = append(piles, store.Pile{Number: uint16(e.peer), Changes: changes, Lowest: v.lowest})
		}
		parts, e.disk.changes = v.parts, nil
	}
	parts[0] = wire.Uint(nil, count)
	return parts, piles
}

// A loader decodes one stream.
type loader struct {
	*wire.Reader
	disk   *onDisk
	pieces map[uint64][]byte // or nil if the state has them
}

func (l loader) piece() (id uint64, data []byte) {
	if id = l.Uint(); l.pieces == nil {
		return id, slices.Clone(l.Bytes())
	}
	if data = l.pieces[id]; uint64(len(data)) != l.Uint() {
		l.Fail()
	}
	l.disk.add(id, len(data))
	return id, data
}

// Load fills an empty set from the joined parts of Save, and from the piles. It returns only their errors.
func (s *Set) Load(r *wire.Reader, pile func(number uint16) (map[uint64][]byte, error)) (err error) {
	for range r.Count() {
		peer := r.Uint()
		if peer > uint64(grid.Registry) {
			r.Fail()
			return nil
		}
		e := &ends{peer: grid.GroupID(peer), acked: r.Uint(), ackedAt: grid.Time(r.Uint()), received: r.Uint(), closed: r.Bool(), lastID: r.Uint()}
		l := loader{Reader: r, disk: &e.disk}
		if r.Bool() {
			if l.pieces, err = pile(uint16(peer)); err != nil {
				return err
			}
		}
		for range r.Count() {
			slice := Slice{At: grid.Time(r.Uint())}
			slice.id, slice.Data = l.piece()
			e.unacked = append(e.unacked, slice)
			e.bytes += len(slice.Data)
		}
		s.loadSenders(e, l)
		s.peers[peer] = e
	}
	return nil
}
