package native

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
)

// wazero follows each test of bounds with 39 bytes that report a trap, and branches over them. They are half of a module's
// code, and a processor that has not seen such a branch lately guesses it wrong. Compact gives a function one copy of each
// kind, behind all the module's code, so that those branches are not taken, and makes near jumps short.
//
// It changes only where instructions lie, so results and fuel are the same with it and without.
// journal/cheaper-metering.md has the figures.

var le = binary.LittleEndian

const functionAlignment = 16

// The encodings of jumps. A condition goes in the low four bits, and its lowest negates it.
const (
	opJump, opShortJump     = 0xe9, 0xeb
	opJumpIf, opShortJumpIf = 0x80, 0x70
	opEscape                = 0x0f // before opJumpIf
)

// Compact returns a module's code, and its functions' offsets, laid out anew. It fails on a processor other than
// amd64, and on any code that it doesn't understand. The original then serves as well.
func Compact(code []byte, offsets []int) ([]byte, []int, error) {
	if runtime.GOARCH != "amd64" {
		return nil, nil, errors.ErrUnsupported
	}
	l := layout{out: make([]byte, 0, len(code)/2), functions: map[int]int{}}
	moved := make([]int, len(offsets))
	var f function
	for i, start := range offsets {
		end := len(code)
		if i+1 < len(offsets) {
			end = offsets[i+1]
		}
		if err := f.decode(code, start, end); err != nil {
			return nil, nil, err
		}
		f.fallThrough(true)
		f.reorder()
		f.fallThrough(false)
		f.shortenJumps()
		l.out = append(l.out, make([]byte, -len(l.out)&(functionAlignment-1))...)
		moved[i], l.functions[start] = len(l.out), len(l.out)
		l.add(&f)
	}
	err := l.link()
	return l.out, moved, err
}

// fallThrough turns a branch over a jump into the opposite branch to where that leads.
func (f *function) fallThrough(onlyTraps bool) {
	for i := range len(f.pieces) - 2 {
		branch, over := &f.pieces[i], &f.pieces[i+1]
		if branch.kind == jumpIf && branch.target == i+2 && over.kind == jump && !over.landing && (over.trap != nil || !onlyTraps) {
			branch.condition, branch.target, branch.trap = branch.condition^1, over.target, over.trap
			*over = piece{}
		}
	}
}

// shortenJumps also places the pieces. Making one jump short takes no other out of reach.
func (f *function) shortenJumps() {
	f.place()
	for i := range f.pieces {
		if p := &f.pieces[i]; (p.kind == jump || p.kind == jumpIf) && p.trap == nil {
			distance := f.pieces[p.target].at - p.at - p.size()
			p.short = distance == int(int8(distance))
		}
	}
	f.place()
}

func (f *function) place() {
	at := 0
	for i := range f.pieces {
		f.pieces[i].at = at
		at += f.pieces[i].size()
	}
}

func (p *piece) size() int {
	switch {
	case p.short:
		return 2
	case p.kind == jump:
		return 5
	}
	return len(p.code)
}

// A layout is the new code, as far as it has been written.
type layout struct {
	out       []byte
	functions map[int]int // new offsets, by the old
	open      []reference
}

// A reference is a distance of four bytes, to another function or to a trap.
type reference struct {
	from   int // the new offset of the function that has it
	end    int
	callee int // its old offset
	trap   []byte
}

func (l *layout) add(f *function) {
	start := len(l.out)
	for i := range f.pieces {
		p := &f.pieces[i]
		switch {
		case p.short && p.kind == jump:
			l.out = append(l.out, opShortJump, 0)
		case p.short:
			l.out = append(l.out, opShortJumpIf|p.condition, 0)
		case p.kind == jump:
			l.out = append(l.out, opJump, 0, 0, 0, 0)
		case p.kind == jumpIf:
			l.out = append(l.out, opEscape, opJumpIf|p.condition, 0, 0, 0, 0)
		default:
			l.out = append(l.out, p.code...)
		}
		switch end, after := len(l.out), p.at+p.size(); {
		case p.kind == plain:
		case p.kind == call || p.trap != nil:
			l.open = append(l.open, reference{start, end, p.target, p.trap})
		case p.kind == tableEntry:
			le.PutUint64(l.out[end-8:], uint64(f.pieces[p.target].at-f.pieces[p.table].at))
		case p.short:
			l.out[end-1] = byte(f.pieces[p.target].at - after)
		default:
			le.PutUint32(l.out[end-4:], uint32(f.pieces[p.target].at-after))
		}
	}
}

// ownAddress is the instruction with which a trap says where it happened: lea -7(%rip), %rbp.
var ownAddress = []byte{0x48, 0x8d, 0x2d, 0xf9, 0xff, 0xff, 0xff}

// addTrap appends one that gives a function's address as its own, so that a stack trace begins with that function.
func (l *layout) addTrap(trap []byte, function int) (at int) {
	at, l.out = len(l.out), append(l.out, trap...)
	if i := bytes.Index(trap, ownAddress); i >= 0 {
		end := at + i + len(ownAddress)
		le.PutUint32(l.out[end-4:], uint32(function-end))
	}
	return at
}

// link appends the traps, and fills in the references.
func (l *layout) link() error {
	traps := map[string]int{} // of one function
	for i, r := range l.open {
		if i > 0 && r.from != l.open[i-1].from {
			clear(traps)
		}
		to, known := traps[string(r.trap)]
		if r.trap == nil {
			if to, known = l.functions[r.callee]; !known {
				return unknownCode(r.callee, "a call leads to no function")
			}
		} else if !known {
			to = l.addTrap(r.trap, r.from)
			traps[string(r.trap)] = to
		}
		le.PutUint32(l.out[r.end-4:], uint32(to-r.end))
	}
	return nil
}
