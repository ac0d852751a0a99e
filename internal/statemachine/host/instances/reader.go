package instances

import (
	"errors"

	"meridian/internal/sandbox"
)

// ErrNoInstance rejects a message for a partition that names none of its instances.
const ErrNoInstance sandbox.Reject = "this is a partition of a class: call one of its instances, as CLASS@KEY"

// ErrUnmigrated means that an instance's data is still in the form of earlier code. A migration may use the time or chance, so
// one that was run only for a reader could show what the instance will never have.
var ErrUnmigrated = errors.New("the instance has yet to run its migrations")

// Data is the part of a sandbox.Host that reads.
type Data interface {
	Get(key []byte) ([]byte, bool)
	Next(from, to []byte) (key, value []byte, ok bool)
}

// A Reader is the Data of one instance.
type Reader struct {
	partition        Data
	head             Head
	prefix, key, end []byte
}

// Open turns to an instance of a partition, and returns the size of the largest value that it has stored.
func (r *Reader) Open(partition Data, key string) (largest int, err error) {
	r.key = HeadKey(r.key[:0], key)
	value, _ := partition.Get(r.key)
	if err := r.use(partition, key, value); err != nil || r.head.Keys == 0 {
		return 0, err
	}
	roster, _ := partition.Get(MigrationsKey)
	if s, err := Roster(roster).summary(); err != nil {
		return 0, err
	} else if s.next(r.head.migrated) >= 0 {
		return 0, ErrUnmigrated
	}
	return r.head.Largest, nil
}

// use takes the value of an instance's head.
func (r *Reader) use(partition Data, key string, head []byte) (err error) {
	r.head, err = ReadHead(head)
	r.partition, r.prefix = partition, r.head.Prefix(r.prefix[:0], key)
	return err
}

func (r *Reader) own(name []byte) []byte {
	r.key = append(append(r.key[:0], r.prefix...), name...)
	return r.key
}

// Get implements Data.
func (r *Reader) Get(name []byte) ([]byte, bool) {
	if r.head.Keys == 0 {
		return nil, false
	}
	return r.partition.Get(r.own(name))
}

// Next implements Data.
func (r *Reader) Next(from, to []byte) (name, value []byte, ok bool) {
	if r.head.Keys == 0 {
		return nil, nil, false
	}
	if r.end = EndOf(r.end[:0], r.prefix); len(to) > 0 {
		r.end = append(append(r.end[:0], r.prefix...), to...)
	}
	key, value, ok := r.partition.Next(r.own(from), r.end)
	if !ok {
		return nil, nil, false
	}
	return key[len(r.prefix):], value, true
}
