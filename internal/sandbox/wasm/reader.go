package wasm

import (
	"encoding/binary"
	"fmt"
	"math"
	"unicode/utf8"
)

// A reader consumes bytes. After its first error it is empty and returns zeros.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
	r.rest = nil
}

func (r *reader) take(n uint32) []byte {
	if uint64(n) > uint64(len(r.rest)) {
		r.fail("it ends too soon")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) u32() uint32 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 5 || v > math.MaxUint32 {
		r.fail("a number is malformed")
		return 0
	}
	r.rest = r.rest[n:]
	return uint32(v)
}

// signed reads a signed number of the given width.
func (r *reader) signed(bits int) int64 {
	var v int64
	for shift := 0; shift < bits; shift += 7 {
		b := r.byte()
		if b < 0x80 {
			v |= int64(int8(b<<1)>>1) << shift
			if high := v >> (bits - 1); high != 0 && high != -1 {
				break
			}
			return v
		}
		v |= int64(b&0x7f) << shift
	}
	r.fail("a number is malformed")
	return 0
}

// index reads a number that must be below count.
func (r *reader) index(what string, count int) uint32 {
	i := r.u32()
	if uint64(i) >= uint64(count) {
		r.fail("there is no %s %d", what, i)
		return 0
	}
	return i
}

func (r *reader) name() string {
	b := r.take(r.u32())
	if !utf8.Valid(b) {
		r.fail("a name is not UTF-8")
	}
	return string(b)
}

func (r *reader) valueType() Type {
	t := Type(r.byte())
	if t < F64 || t > I32 {
		r.fail("value type %#x is not supported: only numbers are", byte(t))
	}
	return t
}

// each calls item for each element of a vector of at most limit elements.
func (r *reader) each(what string, limit int, item func()) {
	n := r.u32()
	if uint64(n) > uint64(limit) {
		r.fail("it has %d %s, and the limit is %d", n, what, limit)
	}
	for ; n > 0 && r.err == nil; n-- {
		item()
	}
}

// sized runs read on the next length-prefixed part, all of which it must consume.
func (r *reader) sized(read func()) {
	part := r.take(r.u32())
	after := r.rest
	r.rest = part
	read()
	if len(r.rest) > 0 {
		r.fail("a section has %d bytes too many", len(r.rest))
	}
	if r.err == nil {
		r.rest = after
	}
}
