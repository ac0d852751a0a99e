package rewrite

import (
	"slices"

	"meridian/internal/sandbox/wasm"
)

// store emits a store and then its mark. The store has checked the address, so
// the mark lies among the marks.
func (f *function) store(in wasm.Instruction) {
	// A store near its base address is covered by that address's mark.
	near := in.Index <= Overhang-8
	offset := shiftedOffset(in.Index)
	if near && !f.origins.markAddress() {
		f.out = f.out.Access(in.Op, offset)
		return
	}
	value, address := f.scratch(storedType(in.Op)), f.local(localAddress)
	f.out = f.out.Op(wasm.LocalSet, value).Op(wasm.LocalTee, address).Get(value).Access(in.Op, offset).Get(address)
	if !near {
		f.out = f.out.I32(int32(in.Index)).Op(wasm.I32Add)
	}
	f.out = setMark(blockOf(f.out))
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

// origins follows which operands are copies of locals, along code that no branch
// enters. Most stores go to a frame or an object whose address is in a local, and
// only the first needs a mark. Forgetting is always safe: it costs a mark.
type origins struct {
	operands []origin // the top of the operand stack
	marked   []origin // locals whose present value has been marked
}

// An origin is the index of a local whose low 32 bits an operand equals, or unknown.
type origin int

const (
	unknown    origin = -1
	maxOrigins        = 16
)

// markAddress reports whether the address of the store at hand needs a mark,
// and notes that it will have one.
func (o *origins) markAddress() bool {
	if len(o.operands) < 2 || o.operands[len(o.operands)-2] == unknown {
		return true
	}
	address := o.operands[len(o.operands)-2]
	if slices.Contains(o.marked, address) {
		return false
	}
	if len(o.marked) < maxOrigins {
		o.marked = append(o.marked, address)
	}
	return true
}

func (o *origins) follow(in wasm.Instruction) {
	switch op := in.Op; {
	case op == wasm.LocalGet:
		o.replace(0, origin(in.Index))
	case op == wasm.LocalSet:
		o.forget(origin(in.Index))
		o.pop(1)
	case op == wasm.LocalTee:
		o.forget(origin(in.Index))
		o.replace(1, origin(in.Index))
	case op == wasm.I32WrapI64:
	case op == wasm.GlobalGet, op.In(wasm.I32Const, wasm.F64Const):
		o.replace(0, unknown)
	case op.IsLoad():
		o.replace(1, unknown)
	case op.IsStore():
		o.pop(2)
	case op.Operands() > 0:
		o.replace(op.Operands(), unknown)
	case op == wasm.Loop, op == wasm.Else, op == wasm.End: // where branches land
		o.operands, o.marked = o.operands[:0], o.marked[:0]
	default:
		o.operands = o.operands[:0]
	}
}

func (o *origins) pop(n int) { o.operands = o.operands[:max(0, len(o.operands)-n)] }

func (o *origins) replace(n int, with origin) {
	o.pop(n)
	if len(o.operands) == maxOrigins {
		o.operands = slices.Delete(o.operands, 0, 1)
	}
	o.operands = append(o.operands, with)
}

// forget notes that a local has changed.
func (o *origins) forget(local origin) {
	o.marked = slices.DeleteFunc(o.marked, func(m origin) bool { return m == local })
	for i := range o.operands {
		if o.operands[i] == local {
			o.operands[i] = unknown
		}
	}
}
