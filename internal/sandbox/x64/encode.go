package x64

import "encoding/binary"

var le = binary.LittleEndian

// A reg is a general register, or where an instruction takes one an SSE register.
type reg uint8

const (
	rax reg = iota
	rcx
	rdx
	rbx
	rsp
	rbp
	rsi
	rdi
	r8
	r9
	r10
	r11
	r12
	r13
	r14
	r15
)

const xmm0, xmm1, xmm2, xmm3 reg = 0, 1, 2, 3

// A place is a register, or memory at base + index<<scale + offset.
type place struct {
	base, index reg // an index of rsp is none
	scale       uint8
	memory      bool
	offset      int32
}

func (r reg) place() place          { return place{base: r} }
func (r reg) at(offset int32) place { return r.indexed(rsp, offset) }
func (r reg) indexed(i reg, offset int32) place {
	return place{base: r, index: i, memory: true, offset: offset}
}
func (p place) scaled(shift uint8) place { p.scale = shift; return p }

// An opcode has up to three bytes, and above them a prefix and some flags.
type opcode uint64

const (
	prefix66 opcode = 0x66 << 24
	prefixF2 opcode = 0xf2 << 24
	prefixF3 opcode = 0xf3 << 24
	wide     opcode = 1 << 32 // of 64 bits
	ofBytes  opcode = 1 << 33 // it may name a register's low byte
)

// Opcodes that take a register and a place. The register is the destination, except where the name says "to".
const (
	opMove       opcode = 0x8b
	opMoveTo     opcode = 0x89
	opMoveByteTo opcode = 0x88 | ofBytes
	opAddress    opcode = 0x8d
	opTest       opcode = 0x85
	opMultiply   opcode = 0x0faf
	opMoveIf     opcode = 0x0f40 // plus a condition
	opSetIf      opcode = 0x0f90 | ofBytes
	opUnsigned8  opcode = 0x0fb6 | ofBytes
	opUnsigned16 opcode = 0x0fb7
	opSigned8    opcode = 0x0fbe | ofBytes
	opSigned16   opcode = 0x0fbf
	opSigned32   opcode = 0x63 | wide
	opCountOnes  opcode = 0x0fb8 | prefixF3
	opToSSE      opcode = 0x0f6e | prefix66
	opFromSSE    opcode = 0x0f7e | prefix66
	opMoveSSE    opcode = 0x0f10
	opMoveSSETo  opcode = 0x0f11
)

// An arithmetic operation has opcodes for all kinds of operand.
type arithmetic uint8

const (
	add     arithmetic = 0
	or      arithmetic = 1
	and     arithmetic = 4
	sub     arithmetic = 5
	xor     arithmetic = 6
	compare arithmetic = 7
)

func (a arithmetic) opcode() opcode { return opcode(a)<<3 | 3 }

type shift uint8

const (
	rotateLeft  shift = 0
	rotateRight shift = 1
	left        shift = 4
	right       shift = 5
	rightSigned shift = 7
)

// A condition's lowest bit negates it.
type condition uint8

const (
	below condition = iota + 2
	aboveOrEqual
	equal
	notEqual
	belowOrEqual
	above
	negative
	_
	unordered
	ordered
	less
	greaterOrEqual
	lessOrEqual
	greater
)

func (c condition) not() condition { return c ^ 1 }

func fits8(n int64) bool  { return n == int64(int8(n)) }
func fits32(n int64) bool { return n == int64(int32(n)) }

func (a *assembler) bytes(b ...byte) { a.code = append(a.code, b...) }
func (a *assembler) int32(n int32)   { a.code = le.AppendUint32(a.code, uint32(n)) }

// op emits an instruction. Some have more of their opcode in place of the register.
func (a *assembler) op(op opcode, r reg, p place) {
	if prefix := byte(op >> 24); prefix != 0 {
		a.bytes(prefix)
	}
	rex := byte(op&wide>>29) | byte(r&8>>1|p.index&8>>2|p.base&8>>3)
	if rex != 0 || op&ofBytes != 0 && (r >= rsp || !p.memory && p.base >= rsp) {
		a.bytes(0x40 | rex)
	}
	for at := 16; at >= 0; at -= 8 {
		if at == 0 || op&0xffffff>>at != 0 {
			a.bytes(byte(op >> at))
		}
	}
	const noOffset, byteOffset, longOffset, direct = 0x00, 0x40, 0x80, 0xc0
	mode, middle, base := byte(longOffset), byte(r&7<<3), byte(p.base&7)
	switch {
	case !p.memory:
		a.bytes(direct | middle | base)
		return
	case p.offset == 0 && p.base&7 != rbp:
		mode = noOffset
	case fits8(int64(p.offset)):
		mode = byteOffset
	}
	if p.index != rsp || p.base&7 == rsp {
		a.bytes(mode|middle|byte(rsp), p.scale<<6|byte(p.index&7<<3)|base)
	} else {
		a.bytes(mode | middle | base)
	}
	if mode == byteOffset {
		a.bytes(byte(p.offset))
	} else if mode == longOffset {
		a.int32(p.offset)
	}
}

// withNumber emits arithmetic with a constant. The size is wide, or 0 for 32 bits.
func (a *assembler) withNumber(size opcode, op arithmetic, p place, n int32) {
	if fits8(int64(n)) {
		a.op(size|0x83, reg(op), p)
		a.bytes(byte(n))
	} else {
		a.op(size|0x81, reg(op), p)
		a.int32(n)
	}
}

func (a *assembler) multiplyBy(size opcode, to reg, p place, n int32) {
	if fits8(int64(n)) {
		a.op(size|0x6b, to, p)
		a.bytes(byte(n))
	} else {
		a.op(size|0x69, to, p)
		a.int32(n)
	}
}

func (a *assembler) shiftBy(size opcode, s shift, r reg, n byte) {
	a.op(size|0xc1, reg(s), r.place())
	a.bytes(n)
}

// number puts a constant in a register, and leaves the flags alone.
func (a *assembler) number(r reg, n int64) {
	const op = 0xb8
	switch {
	case n == int64(uint32(n)):
		if r >= r8 {
			a.bytes(0x41)
		}
		a.bytes(op | byte(r&7))
		a.int32(int32(n))
	case fits32(n):
		a.storeNumber(8, r.place(), int32(n))
	default:
		a.bytes(0x48|byte(r>>3), op|byte(r&7))
		a.code = le.AppendUint64(a.code, uint64(n))
	}
}

// Indexed by a number of bytes.
var (
	storeOps       = [...]opcode{1: opMoveByteTo, 2: prefix66 | opMoveTo, 4: opMoveTo, 8: wide | opMoveTo}
	storeNumberOps = [...]opcode{1: 0xc6, 2: prefix66 | 0xc7, 4: 0xc7, 8: wide | 0xc7}
)

func (a *assembler) storeNumber(bytes int, p place, n int32) {
	a.op(storeNumberOps[bytes], 0, p)
	a.int32(n)
	a.code = a.code[:len(a.code)-max(0, 4-bytes)]
}

// flipBit inverts one bit of a register, and clearBit clears it.
func (a *assembler) flipBit(size opcode, r reg, bit byte) {
	a.op(size|0x0fba, 7, r.place())
	a.bytes(bit)
}
func (a *assembler) clearBit(size opcode, r reg, bit byte) {
	a.op(size|0x0fba, 6, r.place())
	a.bytes(bit)
}

func (a *assembler) callTo(p place) { a.op(0xff, 2, p) }
func (a *assembler) jumpTo(p place) { a.op(0xff, 4, p) }
func (a *assembler) ret()           { a.bytes(0xc3) }
