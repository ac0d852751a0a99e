// Package instances divides a partition's data among the instances of its class.
//
// A [Scope] stands between a module and its transaction, and shows the module one instance. All that it keeps is among the
// partition's own keys, so moves, backups, exports, revivals and quotas need not know of instances. An idle one has no memory.
//
//	KEY 0                     the instance's head. It is there while any of the following are
//	KEY 0 INCARNATION NAME    what the instance has stored under a name
//	0                         the partition's migrations: see roster.go
//	0 1 HASH                  what is left of a destroyed instance that had topics: see publish.go
//
// No key has a zero byte, so no instance's range overlaps another's. To destroy an instance is to begin its next incarnation, which
// is atomic whatever its size. The earlier ones are then erased, a page at a time.
package instances

import (
	"errors"
	"slices"

	"meridian/internal/protocol/wire"
)

// MaxPrefixBytes is more than a Scope puts before a name.
const MaxPrefixBytes = 160

// A Head is what a partition knows of one instance. That of an instance which doesn't exist is zero.
type Head struct {
	Keys, Bytes int64 // of the present incarnation
	Largest     int   // of the values that it has stored
	migrated    progress
	incarnation uint64
	oldest      uint64 // the lowest incarnation that may still have keys
	erasedTo    string // it has no name below this
	published   bool   // the present incarnation has topics
}

var errBadHead = errors.New("the instance's record is malformed: it was not imported from an export")

// exceptionsFollow is above any number of places.
const exceptionsFollow = 1 << 20

func (h *Head) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, h.Keys), h.Bytes), h.Largest)
	if h.migrated.except == "" {
		b = wire.Uint(b, h.migrated.places)
	} else {
		b = wire.Bytes(wire.Uint(b, exceptionsFollow|h.migrated.places), h.migrated.except)
	}
	return append(wire.Flagged(wire.Uint(b, h.incarnation), h.published, h.oldest), h.erasedTo...)
}

// ReadHead takes the value under HeadKey, or nil.
func ReadHead(value []byte) (Head, error) {
	if len(value) == 0 {
		return Head{}, nil
	}
	r := wire.Read(value)
	h := Head{Keys: int64(r.Uint()), Bytes: int64(r.Uint()), Largest: int(r.Uint())}
	if h.migrated.places = int(r.Uint()); h.migrated.places >= exceptionsFollow {
		h.migrated = progress{h.migrated.places - exceptionsFollow, placeSet(r.Bytes())}
	}
	h.incarnation = r.Uint()
	h.published, h.oldest = r.Flagged()
	if h.erasedTo = string(r.Rest()); r.Err() != nil || min(h.Keys, h.Bytes, int64(h.Largest), int64(h.migrated.places)) < 0 || h.oldest > h.incarnation {
		return Head{}, errBadHead
	}
	return h, nil
}

func (h *Head) unerased() bool { return h.oldest < h.incarnation }

// Unerased reports whether one of a partition's pairs is the head of an instance that still has destroyed keys, and returns that instance's key.
func Unerased(key, value []byte) (instance string, _ bool) {
	if end := slices.Index(key, 0); end <= 0 || end != len(key)-1 {
		return "", false
	}
	head, err := ReadHead(value)
	return string(key[:len(key)-1]), err == nil && head.unerased()
}

// HeadKey appends the key of an instance's head.
func HeadKey(b []byte, key string) []byte { return append(append(b, key...), 0) }

// Prefix appends what all keys of the instance's present incarnation begin with.
func (h *Head) Prefix(b []byte, key string) []byte { return wire.Uint(HeadKey(b, key), h.incarnation) }

// EndOf appends the lowest key above all that have a prefix. A varint's last byte is below 128.
func EndOf(b, prefix []byte) []byte {
	b = append(b, prefix...)
	b[len(b)-1]++
	return b
}

// First returns the lowest key of an instance that has data, or "". Next returns the partition's first pair from a key on.
// After so many that are only being erased, it gives up.
func First(next func(from []byte) (key, value []byte)) (key string, err error) {
	const tries = 64
	from := []byte{1}
	for range tries {
		found, value := next(from)
		end := slices.Index(found, 0)
		if end < 0 {
			return "", nil
		}
		head, err := ReadHead(value)
		if err != nil || head.Keys > 0 {
			return string(found[:end]), err
		}
		from = EndOf(nil, found[:end+1])
	}
	return "", errors.New("the partition is erasing destroyed instances: try again later")
}
