package convert

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
	"meridian/internal/storage/store"
)

// A hostState is a host's checkpoint of format 20, in the making.
type hostState struct {
	*layout.Host
	rest   []byte // what follows that message
	agreed *xxh3.Hasher
}

func convertHost(s *store.Store, saved []byte) (converted []byte, digest uint64, err error) {
	r := wire.Read(saved)
	if format := r.Uint(); format != uint64(format26.host) {
		return nil, 0, fmt.Errorf("the host's state has the format %d", format)
	}
	h := hostState{Host: new(layout.Host), agreed: xxh3.New()}
	h.read(&r)
	if err := cmp.Or(r.Err(), h.convertRows(s)); err != nil {
		return nil, 0, err
	}
	const watchSpace = 1600 // of the clock that deferred replies had
	s.Unset(watchSpace, []byte("watch"))
	b := wire.Bytes([]byte{format27.host}, control.Append(nil, h.Host))
	return append(b, h.rest...), h.agreed.Sum64(), nil
}

func (h *hostState) keep(r *wire.Reader, skip func(*wire.Reader)) {
	h.rest = append(h.rest, same(r, skip)...)
}

func (h *hostState) read(r *wire.Reader) {
	h.TableVersion, h.PumpedAt, h.Overdrawn = r.Uint(), int64(r.Uint()), int64(r.Uint())
	h.Disk = &layout.DiskCredit{Written: r.Int(), Limit: r.Int(), Reserve: r.Int(), Compaction: r.Int()}
	h.Services = map[uint32]*layout.Service{}
	for id := r.Uint(); id != 0; id = r.Uint() {
		h.readService(uint32(id), r)
	}
	h.rest = append(h.rest, 0)
	h.keep(r, skipTurns)
	h.keep(r, skipParked)
	h.RecheckAt = int64(r.Uint())
	skipNotices(r)
	h.rest = append(h.rest, 0) // A notice is a hint that lapses in moments, and the callee's next outcome brings it again.
	h.Overrun, h.LastSlowShard = int64(r.Uint()), uint32(r.Uint())
	h.Stranded, h.StrandedAt, h.SlowUntil = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
	for range r.Count() {
		h.Residences = append(h.Residences, &layout.Residence{
			Hash: r.Bytes(), CodeBytes: int64(r.Uint()), State: uint32(r.Uint()), Since: int64(r.Uint()), Rank: int64(r.Uint()),
		})
	}
	h.Compiling = readList(r)
	h.Doubts = readDoubts(r)
	skipNumbers(r, 3) // the roll call of deferred replies
	skipNumbers(r, r.Count())
	h.Overflows = map[uint32]*layout.Overflow{}
	for range r.Count() {
		id := uint32(r.Uint())
		h.Overflows[id] = &layout.Overflow{First: r.Uint(), Next: r.Uint()}
	}
	h.readMoves(r)
	for r.More() {
		h.Condemned = append(h.Condemned, uint32(r.Uint()))
	}
}

func (h *hostState) readService(id uint32, r *wire.Reader) {
	begins := len(h.rest)
	h.rest = wire.Uint(h.rest, id)
	h.keep(r, func(r *wire.Reader) { // its space, and what that adds up to
		r.Uint()
		readSum(r)
	})
	_, _ = h.agreed.Write(h.rest[begins:])
	h.keep(r, func(r *wire.Reader) {
		r.Int()       // its debt
		for range 2 { // its mailbox's queues
			skipNumbers(r, 4)
			skipList(r)
		}
		skipNumbers(r, 3+6) // its counters and its conduct
	})
	if r.Bool() {
		h.Services[id] = &layout.Service{Deletion: &layout.Deletion{From: r.Bytes(), Sum: readSum(r), Strips: r.Bool()}}
	}
	r.Uint() // the clock of its deferred replies
	skipNumbers(r, 2*r.Count())
	h.readLines(r)
	h.keep(r, skipEarlyAndHeldCalls)
}

// readLines reads a mailbox's postponed calls.
func (h *hostState) readLines(r *wire.Reader) {
	lookAt, lines := r.Uint(), r.Count()
	h.rest = wire.Uint(wire.Uint(h.rest, lookAt), lines)
	for range lines {
		h.keep(r, func(r *wire.Reader) { skipNumbers(r, 4) })
		skipNumbers(r, 2) // since when they had waited, for the clock of deferred replies
		h.keep(r, skipList)
	}
}

func skipEarlyAndHeldCalls(r *wire.Reader) {
	for range r.Count() {
		skipNumbers(r, 2)
		r.Bytes()
	}
	for range r.Count() {
		r.Fixed() // the session
		r.Fixed()
		skipNumbers(r, 2)
		skipList(r)
	}
}

// skipTurns passes over the queues of services that await a turn. Each ends with a 0.
func skipTurns(r *wire.Reader) {
	for range 2 {
		for r.Uint() != 0 {
		}
	}
}

func skipParked(r *wire.Reader) {
	for range r.Count() {
		r.Uint()
		skipList(r)
	}
}

func skipNotices(r *wire.Reader) {
	for range r.Count() {
		skipNumbers(r, 3)
		_, hops := readFlagged(r)
		skipNumbers(r, 3)
		if hops != 0 {
			skipNumbers(r, 4)
		}
	}
}

func readDoubts(r *wire.Reader) *layout.Doubts {
	d := &layout.Doubts{Flushing: int64(r.Uint()), Second: r.Bool()}
	for range r.Count() {
		one := &layout.Doubt{Caller: uint32(r.Uint()), Callee: uint32(r.Uint()), Number: r.Uint(), Epoch: uint32(r.Uint())}
		if one.Epoch == 0 { // no epoch is, so that stood for an inquiry
			one.Inquiry, one.Epoch = r.Bytes(), uint32(r.Uint())
		}
		d.All = append(d.All, one)
	}
	for _, groups := range [...]*[]uint32{&d.Asked, &d.Answered} {
		for range r.Count() {
			*groups = append(*groups, uint32(r.Uint()))
		}
	}
	for range r.Count() {
		f := &layout.OwedFlush{Asker: uint32(r.Uint()), HasMarks: r.Bool(), Marks: map[uint32]uint64{}}
		for range r.Count() {
			group := uint32(r.Uint())
			f.Marks[group] = r.Uint()
		}
		d.Owed = append(d.Owed, f)
	}
	return d
}

// convertRows rewrites the group's copy of the registry's table. Longer keys in that space have always had messages of protobuf.
func (h *hostState) convertRows(s *store.Store) (err error) {
	const space, keyBytes = 1, 4
	var keys, values [][]byte
	s.Scan(space, nil, nil, func(key, value []byte) bool {
		if len(key) > keyBytes {
			return true
		}
		r := wire.Read(value)
		row := &layout.Row{Owner: uint32(r.Uint()), Epoch: uint32(r.Uint()), Deleted: r.Bool()}
		lost, revivals := readFlagged(&r)
		row.Lost, row.Revivals, row.Address = lost, uint32(revivals), string(r.Rest())
		keys, values, err = append(keys, slices.Clone(key)), append(values, control.Append(nil, row)), r.Err()
		return err == nil
	})
	for i, key := range keys {
		s.Set(space, key, values[i])
		_, _ = h.agreed.Write(values[i])
	}
	return err
}

func readFlagged(r *wire.Reader) (flag bool, number uint64) {
	both := r.Uint()
	return both&1 != 0, both >> 1
}

func readSum(r *wire.Reader) *layout.Sum {
	return &layout.Sum{Digest: r.Fixed(), Bytes: int64(r.Uint()), Keys: int64(r.Uint())}
}

func readList(r *wire.Reader) (list [][]byte) {
	for range r.Count() {
		list = append(list, r.Bytes())
	}
	return list
}

func skipList(r *wire.Reader) {
	for range r.Count() {
		r.Bytes()
	}
}
