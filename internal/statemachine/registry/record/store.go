package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// The first byte of a key names its space in the store. The numbers are on disk: only ever add to the end.
const (
	ServiceKeys     = iota + 1 // id: record.Service
	HistoryKeys                // id, ^version: record.Service
	ModuleKeys                 // hash: record.Module; hash, part: code
	ActiveMoveKeys             // id: record.Move
	EndedMoveKeys              // id: record.Move
	SequenceKeys               // sequence, id: the id of an ended move
	OrderKeys                  // id: record.Order
	OrderKeyKeys               // the operator's key: the id and fingerprint of a record.Order
	PendingKeys                // number: record.Pending
	MemoKeys                   // a request's id: record.Memo
	CommandKeys                // a command's key, and whose it is: record.Memo
	PlaceKeys                  // the space of a Ring, number, account, topic: record.Place
	AuditKeys                  // number: apiv1.AuditRecord
	TokenKeys                  // id: apiv1.Token
	RevokedKeys                // id: the same
	ModuleQueueKeys            // number: record.Module
	TenantKeys                 // name: record.Tenant
	EgressKeys                 // a tenant's name: request.EgressRules
	MigrationKeys              // a class's name: apiv1.MigrationHistory
	DoubtKeys                  // a class's name: record.Doubts
)

// Key makes a key that sorts as its numbers do.
func Key(space byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), space)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// NamedKey makes a key of a name.
func NamedKey[T string | []byte](space byte, name T) []byte { return append([]byte{space}, name...) }

// A Store keeps the registry's records in the store.
type Store struct {
	env     *machine.Env
	written *int64 // the total that is charged to the disks' credit
}

// NewStore returns a Store that adds the size of each write to written.
func NewStore(env *machine.Env, written *int64) Store { return Store{env, written} }

func spaceOf(k []byte) store.SpaceID { return store.SpaceID(k[0]) }

// PutBytes stores a value.
func (s Store) PutBytes(k, value []byte) {
	s.env.Store.Set(spaceOf(k), k, value)
	*s.written += int64(len(k) + len(value))
}

// Put stores a record.
func (s Store) Put(k []byte, m proto.Message) { s.PutBytes(k, control.Append(nil, m)) }

// Delete removes a value or a record.
func (s Store) Delete(k []byte) { s.env.Store.Unset(spaceOf(k), k) }

// GetBytes returns a copy of a value.
func (s Store) GetBytes(k []byte) ([]byte, bool) {
	value, ok := s.env.Store.Get(spaceOf(k), k)
	return bytes.Clone(value), ok
}

// Get reads a record into m, and reports whether there is one.
func (s Store) Get(k []byte, m proto.Message) bool {
	value, ok := s.env.Store.Get(spaceOf(k), k)
	return ok && s.decode(k, value, m)
}

func (s Store) decode(k, value []byte, m proto.Message) bool {
	err := proto.Unmarshal(value, m)
	if err != nil {
		s.env.Fail(fmt.Errorf("%w: the registry's record %x: %w", store.ErrDamaged, k, err))
	}
	return err == nil
}

// Scan yields the pairs that have a prefix, from a key on if one is given. It reads ahead in growing batches,
// because the store can't be called from inside its own scan, and its callers need to.
func (s Store) Scan(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	const maxAhead = 4096
	if from == nil {
		from = prefix
	}
	return func(yield func(k, value []byte) bool) {
		for ahead := 1; ; ahead = min(16*ahead, maxAhead) {
			var pairs [][2][]byte
			s.env.Store.Scan(spaceOf(prefix), from, nil, func(k, value []byte) bool {
				if !bytes.HasPrefix(k, prefix) {
					return false
				}
				pairs = append(pairs, [2][]byte{bytes.Clone(k), bytes.Clone(value)})
				return len(pairs) < ahead
			})
			for _, pair := range pairs {
				if !yield(pair[0], pair[1]) {
					return
				}
			}
			if len(pairs) < ahead {
				return
			}
			from = append(slices.Clip(pairs[ahead-1][0]), 0)
		}
	}
}

// Each is Scan for records.
func Each[T any, M interface {
	*T
	proto.Message
}](s Store, prefix, from []byte) iter.Seq[M] {
	return func(yield func(M) bool) {
		for k, value := range s.Scan(prefix, from) {
			if m := M(new(T)); !s.decode(k, value, m) || !yield(m) {
				return
			}
		}
	}
}

// A long value is kept in parts, so that no page of a replica's catch-up has to hold all of it.
const partBytes = control.ModulePartBytes

func partKey(k []byte, part int) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(k), uint32(part))
}

// PutLong stores a value of any length.
func (s Store) PutLong(k, value []byte) {
	for i, part := range slices.Collect(slices.Chunk(value, partBytes)) {
		s.PutBytes(partKey(k, i), part)
	}
}

// DeleteLong removes what PutLong has stored.
func (s Store) DeleteLong(k []byte, bytes int64) {
	for i := 0; int64(i)*partBytes < bytes; i++ {
		s.Delete(partKey(k, i))
	}
}

// HasLong reports whether PutLong has stored something.
func (s Store) HasLong(k []byte) bool {
	_, ok := s.env.Store.Get(spaceOf(k), partKey(k, 0))
	return ok
}

// GetPart returns one part of what PutLong has stored.
func (s Store) GetPart(k []byte, number int) []byte {
	part, _ := s.env.Store.Get(spaceOf(k), partKey(k, number))
	return slices.Clone(part)
}

// GetLong returns what PutLong has stored.
func (s Store) GetLong(k []byte) (value []byte) {
	for i := 0; ; i++ {
		part, ok := s.env.Store.Get(spaceOf(k), partKey(k, i))
		if !ok {
			return value
		}
		value = append(value, part...)
	}
}
