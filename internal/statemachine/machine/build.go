package machine

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
	"meridian/internal/upgrade"
)

// A build runs only its own entries. Its last is a halt entry, which holds the order that names its successor. The checkpoint
// after that entry begins with the same order, and is the only one of this build's that the successor opens.
//
// The successor converts it in memory. So the disk keeps the old checkpoint until the next is written, which a majority has
// verified like any other, and a replica that fetches the old one from a peer converts it for itself.
//
// Later builds read both layouts, so they are frozen.
const (
	haltEntry   = 0xff // in place of entryFormat; the order follows
	haltedState = 0    // in front of stateFormat; the order follows, behind its length
)

// ErrEarlierBuild is the ErrFormat of an entry that only an earlier build could run.
var ErrEarlierBuild = fmt.Errorf("%w: the entry is an earlier build's", ErrFormat)

// A Converter turns all that Machine.Cut saved in a build of earlier formats into what this build would have saved. It may use
// the store as a Logic does, and must do the same on every replica. Parts of the saved state are each replica's own, so it
// returns a digest of whatever it has made that they must agree on. That is mixed into the state hash of the next entry.
type Converter func(from []int, group grid.GroupID, s *store.Store, saved []byte) (converted []byte, digest uint64, err error)

// A Build is what a machine knows of the program that runs it.
type Build struct {
	Formats []int     // nil for one that takes every halt for its own
	Convert Converter // nil if no layout has changed
	// EntryFormat, if set, takes the place of the real one. With it a simulation plays a later build.
	EntryFormat byte
	// Reloads has the logic saved and loaded before every entry. It is off but in a simulation, where it finds what is not saved: see journal/reloading-twins.md.
	Reloads bool
}

func (b *Build) entryFormat() byte { return cmp.Or(b.EntryFormat, entryFormat) }

func (b *Build) haltsAt(order *upgrade.Order) bool {
	return b.Formats == nil || order.IsFrom(b.Formats)
}

// Entry is the package's Entry in this build's format.
func (b *Build) Entry(now grid.Time, observations *control.Observations, inputs ...Inputs) []byte {
	entry := Entry(now, observations, inputs...)
	entry[0] = b.entryFormat()
	return entry
}

// HaltEntry returns the entry at which a group stops for an order. Its build may append only empty entries after it.
func HaltEntry(order *upgrade.Order) []byte { return control.Append([]byte{haltEntry}, order) }

// OpenEntry reads an entry's header. An empty entry is valid: a new leader commits one.
func (b *Build) OpenEntry(data []byte) (Opened, error) {
	switch {
	case len(data) == 0:
		return Opened{}, nil
	case data[0] == b.entryFormat():
		return openBody(data[1:])
	case data[0] < b.entryFormat():
		return Opened{}, ErrEarlierBuild
	}
	order := new(upgrade.Order)
	if data[0] != haltEntry || proto.Unmarshal(data[1:], order) != nil {
		return Opened{}, ErrFormat
	} else if !b.haltsAt(order) {
		return Opened{}, ErrEarlierBuild
	}
	return Opened{Halt: order}, nil
}

// Halted returns the order for which the machine has stopped, or nil. It must then be given no more entries.
func (m *Machine) Halted() *upgrade.Order { return m.halted }

func (m *Machine) halt(order *upgrade.Order) (Output, error) {
	m.halted = order
	m.env.AddToHash(xxh3.Hash(order.Signed()))
	if l, ok := m.logic.(interface{ Halt(*upgrade.Order) }); ok {
		l.Halt(order)
	}
	return Output{Now: m.env.Now, Wake: grid.Never}, m.env.Store.Err()
}

// haltPrefix returns what a checkpoint has in front of its format.
func (m *Machine) haltPrefix() []byte {
	if m.halted == nil {
		return nil
	}
	return wire.Bytes([]byte{haltedState}, control.Append(nil, m.halted))
}

// Open loads a machine from its store's last checkpoint. An empty store gives a new group's state.
func (b *Build) Open(group grid.GroupID, s *store.Store, l *limits.Shared, load Loader) (*Machine, error) {
	return b.open(nil, group, s, l, load)
}

// Rehearse is Open for any checkpoint of a build with other formats, as if that had halted there. Only a copy may be opened so.
func (b *Build) Rehearse(from []int, group grid.GroupID, s *store.Store, l *limits.Shared, load Loader) (*Machine, error) {
	return b.open(upgrade.NewOrder(nil, from, b.Formats), group, s, l, load)
}

func (b *Build) open(assumed *upgrade.Order, group grid.GroupID, s *store.Store, l *limits.Shared, load Loader) (*Machine, error) {
	index, state, err := s.Saved()
	if err != nil {
		return nil, err
	}
	order, state, err := cutHaltPrefix(state)
	if err != nil {
		return nil, err
	}
	m := newMachine(group, s, l, index)
	m.reloads = b.Reloads
	switch order = cmp.Or(order, assumed); {
	case order == nil || index == 0:
	case b.haltsAt(order):
		m.halted = order
	case !order.IsTo(b.Formats):
		return nil, fmt.Errorf("%w: the state has stopped for a build with formats %v", ErrFormat, order.To)
	default:
		if state, m.conversion, err = b.inherit(order, group, s, state); err != nil {
			return nil, err
		}
	}
	// A store that has failed reads as empty, so whatever the loader then finds missing is no damage.
	err = m.load(index, state, load)
	if err = cmp.Or(s.Err(), err); err != nil {
		return nil, err
	}
	return m, nil
}

// inherit converts an earlier build's state, and returns a digest for the next entry's hash. That also covers all of the group's own
// spaces, since an earlier build may have let one replica's go wrong under the right hash. The others then outvote it.
func (b *Build) inherit(order *upgrade.Order, group grid.GroupID, s *store.Store, state []byte) (_ []byte, digest uint64, err error) {
	own, err := s.OwnDigest()
	if err != nil || b.Convert == nil {
		return state, own, err
	}
	from := make([]int, len(order.From))
	for i, version := range order.From {
		from[i] = int(version)
	}
	if state, digest, err = b.Convert(from, group, s, state); s.Err() != nil {
		return nil, 0, s.Err() // which its owner can repair
	} else if err != nil {
		return nil, 0, fmt.Errorf("%w: converting from formats %v: %w", ErrFormat, from, err)
	}
	return state, Mix(own, digest), nil
}

func cutHaltPrefix(state []byte) (order *upgrade.Order, rest []byte, err error) {
	if len(state) == 0 || state[0] != haltedState {
		return nil, state, nil
	}
	order, r := new(upgrade.Order), wire.Read(state[1:])
	if err := cmp.Or(proto.Unmarshal(r.Bytes(), order), r.Err()); err != nil {
		return nil, nil, fmt.Errorf("%w: checkpoint: %w", store.ErrDamaged, err)
	}
	return order, r.Rest(), nil
}
