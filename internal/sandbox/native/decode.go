package native

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// A function is amd64 code, cut into pieces that can be moved.
type function struct {
	pieces, spare []piece
	forms         forms
}

// A piece is one instruction, an entry of a jump table, or the report of a trap. That counts as a jump to a copy of itself.
type piece struct {
	code, trap []byte
	at         int // its offset: in the old code, and once placed in its function
	target     int // the piece that it names, or for a call the callee's old offset
	table      int // the first piece of an entry's table
	kind       kind
	condition  byte
	landing    bool // it is another's target
	short      bool
}

type kind uint8

const (
	plain kind = iota // it means the same anywhere
	jump
	jumpIf
	call
	tableAddress
	tableEntry
)

func unknownCode(at int, what string) error { return fmt.Errorf("machine code at %#x: %s", at, what) }

// decode replaces f by the function that lies between two offsets.
func (f *function) decode(code []byte, at, end int) error {
	f.pieces = f.pieces[:0]
	for at < end && (code[at] != 0 || len(bytes.Trim(code[at:end], "\x00")) > 0) { // up to the padding
		p, err := f.decodePiece(code[at:end], at)
		if err != nil {
			return err
		}
		f.pieces, at = append(f.pieces, p), at+len(p.code)
		table, first := at, len(f.pieces)
		for range f.tableEntries() {
			if at+8 > end {
				return unknownCode(at, "a jump table leaves its function")
			}
			f.pieces = append(f.pieces, piece{code: code[at : at+8], at: at, kind: tableEntry, table: first, target: table + int(le.Uint64(code[at:]))})
			at += 8
		}
	}
	return f.findTargets()
}

// decodePiece gives as a piece's target an offset.
func (f *function) decodePiece(code []byte, at int) (piece, error) {
	if n := trapLength(code); n > 0 {
		return piece{code: code[:n], trap: code[:n], at: at, kind: jump}, nil
	}
	form := f.forms.of(code)
	if form.length == 0 || int(form.length) > len(code) {
		return piece{}, unknownCode(at, fmt.Sprintf("%.15x is no instruction that can be moved", code))
	}
	p := piece{code: code[:form.length], at: at, kind: form.kind}
	if p.kind != plain {
		p.condition, p.target = code[1]&15, at+len(p.code)+int(int32(le.Uint32(code[form.length-4:])))
	}
	return p, nil
}

// A form is what an instruction's first bytes say of it. Its length is 0 if it is not understood.
type form struct {
	start  uint64
	length uint8
	kind   kind
}

// forms remembers the decoder's answers, which would otherwise add half to the time of compiling.
type forms [1 << formBits]form

const formBits = 13

var prefixes = []byte{opEscape, 0x26, 0x2e, 0x36, 0x3e, 0x62, 0x64, 0x65, 0x66, 0x67, 0xc4, 0xc5, 0xf0, 0xf2, 0xf3}

func (known *forms) of(code []byte) form {
	if len(code) < 8 {
		return decodeForm(code)
	}
	start, opcode := le.Uint64(code), code[0]
	if opcode&^15 == 0x40 { // REX
		opcode = code[1]
	}
	if bytes.IndexByte(prefixes, opcode) < 0 {
		start = uint64(uint32(start)) // REX, the opcode, ModRM and SIB
	}
	f := &known[start*0x9e3779b97f4a7c15>>(64-formBits)]
	if f.start != start || f.length == 0 {
		*f = decodeForm(code)
		f.start = start
	}
	return *f
}

func decodeForm(code []byte) form {
	in, err := x86asm.Decode(code, 64)
	f := form{length: uint8(in.Len)}
	switch {
	case err != nil || in.Op == 0:
		return form{}
	case in.PCRel == 0:
	case code[0] == opJump:
		f.kind = jump
	case code[0] == opEscape && code[1]&^15 == opJumpIf:
		f.kind = jumpIf
	case in.Op == x86asm.CALL && in.Len == 5:
		f.kind = call
	case in.Op == x86asm.LEA:
		f.kind = tableAddress
	default:
		return form{}
	}
	return f
}

// tableEntries returns how many follow the last piece. A table comes after a jump through a register, and before that the index
// is held to the last entry's:
//
//	mov last, r; cmp r, index; cmovae r, index; lea table, a; add (a, index, 8), a; jmp a
func (f *function) tableEntries() int {
	const opIndirect, jumpToRegister, mostBefore = 0xff, 0xe0, 16
	last := f.pieces[len(f.pieces)-1].code
	if n := len(last); n < 2 || n > 3 || last[n-2] != opIndirect || last[n-1]&^7 != jumpToRegister {
		return 0
	}
	var bound x86asm.Reg
	for i := 1; i <= min(mostBefore, len(f.pieces)); i++ {
		in, _ := x86asm.Decode(f.pieces[len(f.pieces)-i].code, 64)
		constant, isConstant := in.Args[1].(x86asm.Imm)
		switch {
		case i == 1 && in.Op != x86asm.JMP:
			return 0
		case bound == 0 && in.Op == x86asm.CMOVAE:
			bound, _ = in.Args[1].(x86asm.Reg)
		case bound == 0, in.Args[0] != bound && in.Args[0] != bound-x86asm.EAX+x86asm.RAX:
		case in.Op == x86asm.MOV && isConstant:
			return int(constant) + 1
		case in.Op == x86asm.XOR && in.Args[0] == in.Args[1]:
			return 1
		default:
			return 0 // findTargets will miss the table
		}
	}
	return 0
}

// findTargets turns offsets into the numbers of pieces.
func (f *function) findTargets() error {
	for i := range f.pieces {
		p := &f.pieces[i]
		if p.kind == plain || p.kind == call || p.trap != nil {
			continue
		}
		n, found := slices.BinarySearchFunc(f.pieces, p.target, func(q piece, at int) int { return q.at - at })
		if !found || (p.kind == tableAddress) != (f.pieces[n].kind == tableEntry) {
			return unknownCode(p.at, "an address leads to no instruction or table")
		}
		p.target, f.pieces[n].landing = n, true
	}
	return nil
}

// trapLength returns the length of the report of a trap that some code begins with, or 0. One differs from another only in the
// trap's number, and in the register r that points to the engine's context:
//
//	mov rsp, 0x38(r); mov rbp, 0x480(r); mov number, ebp; mov ebp, (r)
//	lea -7(rip), rbp; mov rbp, 0x30(r); mov 0x10(r), rbp; mov 0x18(r), rsp; ret
func trapLength(code []byte) int {
	const wide, store, load, rsp, rbp = 0x48, 0x89, 0x8b, 4 << 3, 5 << 3
	const byteOffset, longOffset = 0x40, 0x80
	if len(code) < 32 || code[0]&^1 != wide || code[1] != store || code[2]&^7 != byteOffset|rsp {
		return 0
	}
	prefix, r := code[0], code[2]&7
	want := make([]byte, 0, 64)
	access := func(prefix, op, mode byte, offset ...byte) {
		if prefix != 0x40 { // which would say nothing
			want = append(want, prefix)
		}
		if want = append(want, op, mode|r); r == 4 { // r12 is named in a byte of its own
			want = append(want, 0x24)
		}
		want = append(want, offset...)
	}
	access(prefix, store, byteOffset|rsp, 0x38)
	access(prefix, store, longOffset|rbp, 0x80, 4, 0, 0)
	want = append(want, 0xbd, code[len(want)+1], 0, 0, 0)
	if narrow := prefix &^ 8; r == 5 { // r13 always has an offset
		access(narrow, store, byteOffset|rbp, 0)
	} else {
		access(narrow, store, rbp)
	}
	want = append(want, wide, 0x8d, 0x2d, 0xf9, 0xff, 0xff, 0xff)
	access(prefix, store, byteOffset|rbp, 0x30)
	access(prefix, load, byteOffset|rbp, 0x10)
	access(prefix, load, byteOffset|rsp, 0x18)
	if want = append(want, 0xc3); !bytes.HasPrefix(code, want) {
		return 0
	}
	return len(want)
}
