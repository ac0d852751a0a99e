package rewrite

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// wazero gives a slot in the native frame to each value that ever has to leave its register, and never uses a slot twice.
// Which values do depends on the processor, so slots counts all that could. It leaves out only these:
//
//   - What makes no value: a branch, a copy to or from a local, or a small constant that the next instruction takes as it is.
//   - A value that the next instruction takes alone, so that no other needs a register meanwhile.
//   - Where paths join, the locals that are the same on all of them, and those that are always set before they are read.
//     Globals are never passed from block to block: they are read again.
//
// TestNoFrameIsLargerThanItsEstimate compares this with the compiler's frames.
type slots struct {
	count  int64
	depth  int // of the operand stack, at its deepest
	locals []localUse
	clock  int  // counts instructions
	joined int  // the clock where paths last joined
	memory bool // its place and size have been read since then, and since the last call
	fresh  bool // the top operand has just been computed and counted, or lies under such a constant
}

type localUse struct {
	set     int   // the clock when it last was
	carried bool  // it is read somewhere without having been set since paths joined
	joins   int64 // the slots that it needs if so
}

const (
	fixedSlots  = 64 // for saved registers, and the code that begins each function
	addedSlots  = 32 // for the locals and operands that are added here
	accessSlots = 2  // for checking an address
)

// frame is an upper bound of the native frame, in bytes: that of either compiler, and that of wazero.
func (f *function) frame() (either, forWazero int64) {
	count := fixedSlots + f.slots.count + int64(len(f.locals)+len(f.payments))
	for _, l := range f.slots.locals {
		if l.carried {
			count += l.joins
		}
	}
	// Format 25 took size.bytes from half as much stack, and whatever fitted then must fit now.
	forWazero = min(8*count, 2*f.size.bytes())
	// Package x64 has a slot for each local and each depth, and checks its frames against this figure.
	// It is the larger only if the depth exceeds all the values counted by over 32, as only copies of variables can make it.
	forOwn := 8 * int64(len(f.locals)+f.slots.depth+addedSlots)
	// Nothing tests the fuel as calls return, so each that is under way can run to its end. A byte for each instruction bounds
	// that work by the stack's size. It is the largest only for code that makes next to no values.
	return max(forWazero, forOwn, min(int64(f.slots.clock), meter.MaxFrame)), forWazero
}

// followSlots counts an instruction. The scopes are still those from before it.
func (f *function) followSlots(in wasm.Instruction) {
	s, last := &f.slots, f.recent[0]
	fresh := s.fresh
	s.clock, s.fresh = s.clock+1, false
	switch op := in.Op; {
	case op == wasm.LocalGet:
		l := &s.locals[in.Index]
		l.carried = l.carried || l.set < s.joined
	case op == wasm.LocalSet, op == wasm.LocalTee:
		s.locals[in.Index].set = s.clock
	case op == wasm.Loop, op == wasm.Else, op == wasm.End:
		if s.joined, s.memory = s.clock, false; op == wasm.End && f.size.moves <= maxMoves {
			s.join(f.scopes[len(f.scopes)-1])
		}
	case op == wasm.Block, op == wasm.Br, op == wasm.Return, op == wasm.Unreachable, op == wasm.Nop, op == wasm.Drop, op == wasm.GlobalSet:
	case op == wasm.If, op == wasm.BrIf:
		if fresh && !isSmallConstant(last) {
			s.count--
		}
	case op == wasm.BrTable:
		s.count += 3
	case op.IsLoad():
		s.access()
		s.count, s.fresh = s.count+1, true
	case op.IsStore():
		s.access()
	case op == wasm.Call, op == wasm.CallIndirect, op == wasm.MemoryCopy, op == wasm.MemoryFill, op == wasm.MemoryGrow:
		s.count, s.memory = s.count+int64(4+in.Width), false
	case isSmallConstant(in):
		s.count, s.fresh = s.count+1, fresh && !isSmallConstant(last)
	case isSmallConstant(last) && (op == wasm.I32Add || op == wasm.I32Sub || op == wasm.I64Add || op == wasm.I64Sub):
		if s.fresh = true; fresh { // the result takes the constant's place in the count
			s.count--
		}
	case fresh && !isSmallConstant(last) && (op == wasm.I32WrapI64 || op == wasm.I64ExtendI32U || op == wasm.I32Eqz || op == wasm.I64Eqz):
		s.fresh = true
	default:
		s.count, s.fresh = s.count+1, op.Operands() > 0
	}
}

// isSmallConstant reports whether an instruction gives a number that fits into an addition on every processor.
func isSmallConstant(in wasm.Instruction) bool {
	return (in.Op == wasm.I32Const || in.Op == wasm.I64Const) && uint64(in.Value) < 1<<12
}

// addValues counts those of added code.
func (f *function) addValues(n int64) {
	f.size.values, f.slots.count = f.size.values+n, f.slots.count+n
}

func (s *slots) access() {
	if s.count += accessSlots; !s.memory {
		s.count, s.memory = s.count+2, true
	}
}

// join counts the values that are passed to a scope's end, or to a loop's head. Each way back to that has its own temporaries.
func (s *slots) join(closed scope) {
	each := 1 + closed.waysBack
	if s.count += int64(closed.width) * (each + 1); !closed.joins {
		return
	}
	for i := range s.locals {
		if l := &s.locals[i]; l.set > closed.opened {
			l.joins += each
		}
	}
}
