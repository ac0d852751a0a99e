// Package wire reads and writes the fields of Meridian's hand-encoded formats: those on the path of
// every call, where a generated codec's allocations would cost more than the call itself.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that the input ended early, or held a field out of range.
var ErrMalformed = errors.New("malformed encoding")

// Unsigned is any type that travels as a varint.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// Uint appends v as a varint.
func Uint[T Unsigned](b []byte, v T) []byte { return binary.AppendUvarint(b, uint64(v)) }

// Int appends v as a varint that is short for small negative numbers too.
func Int(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// Fixed appends v as eight bytes, which suits digests.
func Fixed(b []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(b, v) }

// Bytes appends v behind its length.
func Bytes[T ~[]byte | ~string](b []byte, v T) []byte { return append(Uint(b, len(v)), v...) }

// Bool appends v as one byte.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// A Reader takes fields from a buffer. After the first error every field is zero, so a decoder reads
// all that it expects and checks Err once. Byte fields alias the buffer.
type Reader struct {
	rest []byte
	bad  bool
}

// Read returns a Reader of b.
func Read(b []byte) Reader { return Reader{rest: b} }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads what Int wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the length of a list whose items take at least a byte each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Fixed reads eight bytes.
func (r *Reader) Fixed() uint64 {
	if len(r.rest) < 8 {
		r.Fail()
		return 0
	}
	v := binary.LittleEndian.Uint64(r.rest)
	r.rest = r.rest[8:]
	return v
}

// Bytes reads a field that follows its length.
func (r *Reader) Bytes() []byte {
	n := r.Count()
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Rest takes all that is left.
func (r *Reader) Rest() []byte {
	v := r.rest
	r.rest = nil
	return v
}

// More reports whether anything is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.bad = nil, true }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}
