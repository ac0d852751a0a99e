package rewrite

import (
	"slices"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// reach is how far above a marked address a store of any size may start.
const reach = meter.Overhang - 8

// store emits a store and then its mark, unless an earlier mark covers it. The
// store has checked the address, so the mark lies among the marks.
func (f *function) store(in wasm.Instruction) {
	address, offset := f.tracker.peek(1), shiftedOffset(in.Index)
	if near(f.tracker.marked, address, in.Index) {
		f.out = f.out.Access(in.Op, offset)
		return
	}
	from, value, base := len(f.out), f.scratch(storedType(in.Op)), f.local(localAddress)
	f.out = f.out.Op(wasm.LocalSet, value).Op(wasm.LocalTee, base).Get(value).Access(in.Op, offset).Get(base)
	plus := f.addDistant(in.Index)
	address.plus += plus
	f.out = setMark(blockOf(f.out))
	f.slots.access()
	f.note(meter.Store, plus, from)
	f.tracker.marked = remember(f.tracker.marked, address)
}

// addDistant adds an offset that is out of reach to the address on the stack. It returns what it has added.
func (f *function) addDistant(offset uint32) uint32 {
	if offset <= reach {
		return 0
	}
	f.out = f.out.I32(int32(offset)).Op(wasm.I32Add)
	return offset
}

func storedType(op wasm.Op) wasm.Type {
	switch op {
	case wasm.I32Store, wasm.I32Store8, wasm.I32Store16:
		return wasm.I32
	case wasm.F32Store:
		return wasm.F32
	case wasm.F64Store:
		return wasm.F64
	}
	return wasm.I64
}

// A sum says that the low 32 bits of a value are those of a local plus a constant.
type sum struct {
	local int // or constant, or unknown, or ofGlobal
	plus  uint32
}

const (
	constant = -1 // a local that is always 0
	unknown  = -2

	maxTracked = 16
)

// A global stands in a sum only on the operand stack, which is forgotten at whatever could change it.
func ofGlobal(index uint32) int { return unknown - 1 - int(index) }
func (s sum) isGlobal() bool    { return s.local < unknown }
func (s sum) global() int       { return unknown - 1 - s.local }

// A tracker follows addresses along code that no branch enters. Most stores go
// to a frame or an object whose address is in a local, and only the first of them
// needs a mark. Forgetting is always safe: it costs a mark.
type tracker struct {
	operands []sum // the top of the operand stack
	marked   []sum // addresses that have been marked, and so are in bounds
	loaded   []sum // addresses that have been looked up: see misses.go
}

// near reports whether an access is within reach of one of some addresses.
func near(known []sum, address sum, offset uint32) bool {
	return slices.ContainsFunc(known, func(m sum) bool {
		// Should the address have wrapped around, the access traps and needs no mark.
		return m.local == address.local && address.plus+offset-m.plus <= reach
	})
}

func remember(known []sum, address sum) []sum {
	if address.local == unknown || address.isGlobal() {
		return known
	}
	return appendBounded(known, address)
}

func (t *tracker) follow(in wasm.Instruction) {
	switch op := in.Op; {
	case op == wasm.LocalGet:
		t.replace(0, sum{local: int(in.Index)})
	case op == wasm.LocalSet:
		t.assign(int(in.Index))
		t.pop(1)
	case op == wasm.LocalTee:
		t.assign(int(in.Index))
		t.replace(1, sum{local: int(in.Index)})
	case op == wasm.I32Const, op == wasm.I64Const:
		t.replace(0, sum{constant, uint32(in.Value)})
	case op == wasm.I32WrapI64, op == wasm.I64ExtendI32U:
	case (op == wasm.I32Add || op == wasm.I64Add) && t.peek(0).local == constant:
		t.replace(2, sum{t.peek(1).local, t.peek(1).plus + t.peek(0).plus})
	case (op == wasm.I32Sub || op == wasm.I64Sub) && t.peek(0).local == constant:
		t.replace(2, sum{t.peek(1).local, t.peek(1).plus - t.peek(0).plus})
	case op == wasm.GlobalGet:
		t.replace(0, sum{local: ofGlobal(in.Index)})
	case op.IsLoad():
		t.replace(1, sum{local: unknown})
	case op.IsStore():
		t.pop(2)
	case op.Operands() > 0:
		t.replace(op.Operands(), sum{local: unknown})
	case op == wasm.Loop, op == wasm.Else, op == wasm.End: // where branches land
		t.operands, t.marked, t.loaded = t.operands[:0], t.marked[:0], t.loaded[:0]
	default:
		t.operands = t.operands[:0]
	}
}

// assign notes that a local gets the top operand. If that only moves it by a
// constant, as with a stack pointer, what is known in terms of it moves the other way.
func (t *tracker) assign(local int) {
	value := t.peek(0)
	for _, known := range [][]sum{t.operands, t.marked, t.loaded} {
		for i, s := range known {
			if s.local == local && value.local == local {
				known[i].plus -= value.plus
			} else if s.local == local {
				known[i].local = unknown
			}
		}
	}
	lost := func(s sum) bool { return s.local == unknown }
	t.marked, t.loaded = slices.DeleteFunc(t.marked, lost), slices.DeleteFunc(t.loaded, lost)
}

func (t *tracker) peek(depth int) sum {
	if depth >= len(t.operands) {
		return sum{local: unknown}
	}
	return t.operands[len(t.operands)-1-depth]
}

func (t *tracker) pop(n int) { t.operands = t.operands[:max(0, len(t.operands)-n)] }

func (t *tracker) replace(n int, with sum) {
	t.pop(n)
	t.operands = appendBounded(t.operands, with)
}

func appendBounded(sums []sum, s sum) []sum {
	if len(sums) == maxTracked {
		sums = slices.Delete(sums, 0, 1)
	}
	return append(sums, s)
}
