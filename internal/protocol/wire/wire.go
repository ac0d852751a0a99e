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

// Flagged appends a flag and a number as one field, which for the number 0 is a Bool.
// It is only for those of a service's records that have it already, since their layouts can never change.
func Flagged(b []byte, flag bool, number uint64) []byte {
	if flag {
		return Uint(b, number<<1|1)
	}
	return Uint(b, number<<1)
}

// A Reader takes fields from a buffer. After the first error every field is zero, so a decoder reads
// all that it expects and checks Err once. Byte fields alias the buffer.
type Reader struct {
	data []byte
	at   int // an index is cheaper to advance than a slice
	bad  bool
}

// Read returns a Reader of b.
func Read(b []byte) Reader { return Reader{data: b} }

// Uint reads a varint.
func (r *Reader) Uint() (v uint64) {
	for i, b := range r.data[r.at:] {
		if i == binary.MaxVarintLen64-1 && b > 1 {
			break
		}
		if v |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			r.at += i + 1
			return v
		}
	}
	r.Fail()
	return 0
}

// Int reads what Int wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the length of a list whose items take at least a byte each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.data)-r.at) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Fixed reads eight bytes.
func (r *Reader) Fixed() uint64 {
	if len(r.data)-r.at < 8 {
		r.Fail()
		return 0
	}
	v := binary.LittleEndian.Uint64(r.data[r.at:])
	r.at += 8
	return v
}

// Bytes reads a field that follows its length.
func (r *Reader) Bytes() []byte {
	n := r.Count()
	r.at += n
	return r.data[r.at-n : r.at : r.at]
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Flagged reads what Flagged wrote.
func (r *Reader) Flagged() (flag bool, number uint64) {
	both := r.Uint()
	return both&1 != 0, both >> 1
}

// Rest takes all that is left.
func (r *Reader) Rest() []byte {
	v := r.data[r.at:]
	r.data, r.at = nil, 0
	return v
}

// More reports whether anything is left.
func (r *Reader) More() bool { return r.at < len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{bad: true} }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}
