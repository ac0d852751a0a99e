package x64

// This decoder knows only the instructions that a guest's function may have, and shares no table with the encoder.

// An instruction is one that has been decoded.
type instruction struct {
	at, end  int32
	opcode   uint32 // with its prefix in bits 24 to 31
	wide     bool
	reg      reg   // or more of the opcode
	place    place // if it has one
	relative bool  // the place is an offset from its end
	number   int64
	form
}

// A form is what an opcode says of its instruction.
type form struct {
	known                  bool
	hasPlace               bool
	numberBytes            int32
	writesReg, writesPlace bool  // where those are general registers
	bytes                  int32 // of memory that it touches, if not the 4 or 8 of its size
}

// The opcodes that verify names.
const (
	codeJump, codeShortJump        = 0xe9, 0xeb
	codeJumpIf, codeShortJumpIf    = 0x0f80, 0x70 // plus a condition
	codeCall, codeReturn           = 0xe8, 0xc3
	codeIndirect                   = 0xff
	codeWithByte, codeWithWord     = 0x83, 0x81
	codeMove, codeAddress          = 0x8b, 0x8d
	codeNumber                     = 0xb8 // plus a register
	codeNumberTo                   = 0xc7
	codeTest, codeCompare, codeXor = 0x85, 0x3b, 0x33
	codeDivide, codeExtendSign     = 0xf7, 0x99
	codeToSSE                      = 0x66<<24 | 0x0f6e
	codePadding                    = 0xcc
)

func formOf(opcode uint32) form {
	const x66, xf2, xf3 = 0x66 << 24, 0xf2 << 24, 0xf3 << 24
	toReg, toPlace, toNeither := form{true, true, 0, true, false, 0}, form{true, true, 0, false, true, 0}, form{true, true, 0, false, false, 0}
	with := func(f form, numberBytes, bytes int32) form {
		f.numberBytes, f.bytes = numberBytes, bytes
		return f
	}
	switch {
	case opcode&^7 == codeNumber:
		return form{known: true, numberBytes: 4, writesReg: true}
	case opcode&^15 == codeShortJumpIf, opcode == codeShortJump:
		return form{known: true, numberBytes: 1}
	case opcode&^15 == codeJumpIf, opcode == codeJump, opcode == codeCall:
		return form{known: true, numberBytes: 4}
	case opcode&^15 == 0x0f40: // cmov
		return toReg
	case opcode&^15 == 0x0f90: // set
		return with(toPlace, 0, 1)
	}
	switch opcode {
	case codeReturn, codePadding, 0x99: // the last is cdq
		return form{known: true}
	case 0x03, 0x0b, 0x23, 0x2b, 0x33, codeMove, codeAddress, 0x0faf, xf3 | 0x0fb8: // add, or, and, sub, xor; imul, popcnt
		return toReg
	case 0x0fb6, 0x0fbe: // extensions
		return with(toReg, 0, 1)
	case 0x0fb7, 0x0fbf:
		return with(toReg, 0, 2)
	case 0x63:
		return with(toReg, 0, 4)
	case 0x6b: // imul
		return with(toReg, 1, 0)
	case 0x69:
		return with(toReg, 4, 0)
	case 0x3b, 0x85, codeIndirect: // cmp, test
		return toNeither
	case 0x89, 0xd3, 0xf7: // mov, shifts by cl, divisions
		return toPlace
	case 0x88:
		return with(toPlace, 0, 1)
	case x66 | 0x89:
		return with(toPlace, 0, 2)
	case 0xc6: // mov of a number
		return with(toPlace, 1, 1)
	case x66 | 0xc7:
		return with(toPlace, 2, 2)
	case 0xc7, codeWithWord:
		return with(toPlace, 4, 0)
	case codeWithByte, 0xc1, 0x0fba: // shifts; changes of one bit
		return with(toPlace, 1, 0)

	case x66 | 0x0f6e: // movd to an SSE register
		return toNeither
	case x66 | 0x0f7e: // and from one
		return toPlace
	case xf2 | 0x0f2c: // cvttsd2si
		return with(toReg, 0, 8)
	case x66 | 0x0f3a0a, x66 | 0x0f3a0b: // round
		return with(toNeither, 1, 16)
	case 0x0f11, 0x0f2e, x66 | 0x0f2e, 0x0f54, 0x0f56, 0x0f57: // movups, ucomis, and, or, xor
		return with(toNeither, 0, 16)
	}
	if prefix := opcode &^ 0xffffff; prefix == xf2 || prefix == xf3 {
		switch opcode & 0xffffff {
		case 0x0f2a, 0x0f51, 0x0f58, 0x0f59, 0x0f5a, 0x0f5c, 0x0f5d, 0x0f5e, 0x0f5f: // conversions and arithmetic
			return with(toNeither, 0, 16)
		}
	}
	return form{}
}

// decode reads the instruction at an offset. It panics if that is not known, or is cut short.
func decode(code []byte, at int32) (in instruction) {
	in.at = at
	next := func() byte { at++; return code[at-1] }
	signed := func(bytes int32) (n int64) {
		for i := range bytes {
			n |= int64(next()) << (8 * i)
		}
		return n << (64 - 8*bytes) >> (64 - 8*bytes)
	}
	var prefix, rex byte
	b := next()
	if b == 0x66 || b == 0xf2 || b == 0xf3 {
		prefix, b = b, next()
	}
	if b&^15 == 0x40 {
		rex, b = b, next()
	}
	if in.opcode = uint32(b); b == 0x0f {
		if in.opcode = 0x0f00 | uint32(next()); in.opcode == 0x0f3a {
			in.opcode = in.opcode<<8 | uint32(next())
		}
	}
	in.opcode, in.wide = in.opcode|uint32(prefix)<<24, rex&8 != 0
	in.form = formOf(in.opcode)
	must(in.known && !(in.wide && in.bytes == 2 && prefix != 0), "an instruction is not known")
	if in.opcode&^7 == codeNumber {
		if in.reg = reg(b&7 | rex&1<<3); in.wide {
			in.numberBytes = 8
		}
	}
	if in.hasPlace {
		b = next()
		mode, base := b>>6, b&7
		in.reg, in.place = reg(b>>3&7|rex&4<<1), place{index: rsp, memory: mode != 3}
		offsetBytes := [...]int32{0, 1, 4, 0}[mode]
		if in.relative = mode == 0 && base == 5; in.relative {
			offsetBytes = 4
		} else if mode != 3 && base == 4 {
			b = next()
			in.place.scale, in.place.index, base = b>>6, reg(b>>3&7|rex&2<<2), b&7
			must(mode != 0 || base != 5, "an address has no base")
		}
		in.place.base, in.place.offset = reg(base|rex&1<<3), int32(signed(offsetBytes))
		// These opcodes also stand for instructions with other lengths, or that jump.
		const leastDivision = 6
		group := in.opcode & 0xffffff
		must((group != 0xf7 || in.reg >= leastDivision && in.reg < r8) && (group != 0xc6 && group != 0xc7 || in.reg == 0), "an instruction is not known")
	}
	in.number = signed(in.numberBytes)
	if in.end = at; in.bytes == 0 {
		if in.bytes = 4; in.wide {
			in.bytes = 8
		}
	}
	return in
}
