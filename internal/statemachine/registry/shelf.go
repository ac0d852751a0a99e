package registry

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// The first byte of a key names its space in the store. The numbers are on disk: only ever add to the end.
const (
	serviceKeys     = iota + 1 // id: record.Service
	historyKeys                // id, ^version: record.Service
	moduleKeys                 // hash: record.Module; hash, part: code
	activeMoveKeys             // id: record.Move
	endedMoveKeys              // id: record.Move
	sequenceKeys               // sequence, id: the id of an ended move
	orderKeys                  // id: record.Order
	orderKeyKeys               // the operator's key: the id and fingerprint of a record.Order
	pendingKeys                // number: record.Pending
	memoKeys                   // a request's id: record.Memo
	commandKeys                // a command's key, and whose it is: record.Memo
	memoQueueKeys              // memoKeys or commandKeys, number: the key of such a memo
	auditKeys                  // number: apiv1.AuditRecord
	tokenKeys                  // id: apiv1.Token
	revokedKeys                // id: the same
	moduleQueueKeys            // number: record.Module
	tenantKeys                 // name: record.Tenant
)

// key makes a key that sorts as its numbers do.
func key(space byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), space)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func named[T string | []byte](space byte, name T) []byte { return append([]byte{space}, name...) }

// A shelf keeps the registry's records in the store, and mixes each write into the trace that replicas compare.
type shelf struct {
	env     *machine.Env
	written *int64 // the total that is charged to the disks' credit
}

func spaceOf(k []byte) store.SpaceID { return store.SpaceID(k[0]) }

func (s shelf) putBytes(k, value []byte) {
	s.env.Store.Set(spaceOf(k), k, value)
	*s.written += int64(len(k) + len(value))
	s.env.Trace(xxh3.HashSeed(value, xxh3.Hash(k)))
}

func (s shelf) put(k []byte, m proto.Message) { s.putBytes(k, control.Append(nil, m)) }

func (s shelf) delete(k []byte) { s.env.Store.Unset(spaceOf(k), k) }

func (s shelf) getBytes(k []byte) ([]byte, bool) {
	value, ok := s.env.Store.Get(spaceOf(k), k)
	return bytes.Clone(value), ok
}

func (s shelf) get(k []byte, m proto.Message) bool {
	value, ok := s.env.Store.Get(spaceOf(k), k)
	return ok && s.decode(k, value, m)
}

func (s shelf) decode(k, value []byte, m proto.Message) bool {
	err := proto.Unmarshal(value, m)
	if err != nil {
		s.env.Fail(fmt.Errorf("%w: the registry's record %x: %w", store.ErrDamaged, k, err))
	}
	return err == nil
}

// scan yields the pairs that have a prefix, from a key on if one is given. It reads ahead in growing batches,
// because the store can't be called from inside its own scan, and its callers need to.
func (s shelf) scan(prefix, from []byte) iter.Seq2[[]byte, []byte] {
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

// each is scan for records.
func each[T any, M interface {
	*T
	proto.Message
}](s shelf, prefix, from []byte) iter.Seq[M] {
	return func(yield func(M) bool) {
		for k, value := range s.scan(prefix, from) {
			if m := M(new(T)); !s.decode(k, value, m) || !yield(m) {
				return
			}
		}
	}
}

// A long value is kept in parts, so that no page of a replica's catch-up has to hold all of it.
const partBytes = 256 << 10

func partKey(k []byte, part int) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(k), uint32(part))
}

func (s shelf) putLong(k, value []byte) {
	for i, part := range slices.Collect(slices.Chunk(value, partBytes)) {
		s.putBytes(partKey(k, i), part)
	}
}

func (s shelf) deleteLong(k []byte, bytes int64) {
	for i := 0; int64(i)*partBytes < bytes; i++ {
		s.delete(partKey(k, i))
	}
}

func (s shelf) hasLong(k []byte) bool {
	_, ok := s.env.Store.Get(spaceOf(k), partKey(k, 0))
	return ok
}

func (s shelf) getLong(k []byte) (value []byte) {
	for i := 0; ; i++ {
		part, ok := s.env.Store.Get(spaceOf(k), partKey(k, i))
		if !ok {
			return value
		}
		value = append(value, part...)
	}
}
