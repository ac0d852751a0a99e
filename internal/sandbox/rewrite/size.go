package rewrite

import (
	"errors"
	"slices"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// Limits on code. They keep from the compiler what it could never finish, and are too wide to stop ordinary code
// before sandbox.Engine.CheckApart does, which measures what compiling really takes.
const (
	maxAllFrames = 256 << 20 // bytes of all functions, by size.bytes; it grows with the compiler's linear work
	maxMoves     = 768 << 10 // of one function; each takes the compiler some hundreds of bytes
	maxAllMoves  = 24 << 20
	maxTangle    = 2 << 30 // of all functions; up to a minute of its quadratic work
)

// intricateSpan is a wasm.Func.Span that costs wazero up to about 200 MiB. It notes each value that is live in each block,
// and nearly any instruction may begin a block once it is rewritten.
const intricateSpan = 8 << 20

// IsIntricate reports whether a rewritten module may cost wazero far more than these limits suggest. No limit is set on that,
// since grids have stored such modules.
func IsIntricate(m *wasm.Module) bool {
	return slices.ContainsFunc(m.Funcs, func(f wasm.Func) bool { return f.Span > intricateSpan })
}

// A size is what a function will ask of the engine, at worst.
type size struct {
	locals, mutableGlobals int
	values                 int64 // that the compiler may make
	frame, frameForWazero  int64 // see frame.go
	moves                  int64 // of variables, on the way to where paths join
	branches, loops        int64
}

// variables counts what the engine may pass from one block to the next. Today that is only locals. The rest is slack for
// what else it keeps in variables: the module's globals, Fuel, Stack, and the place and size of the memory.
func (s *size) variables() int { return s.locals + s.mutableGlobals + 4 }

// addMoves counts the locals, the added one that holds Stack, and so many operands.
func (s *size) addMoves(width int) { s.moves += int64(s.locals + 1 + width) }

// addEdge counts a branch, or one target of a table. The engine gives each its own moves, and on the way back to a loop's
// head each of those its own temporary.
func (s *size) addEdge(toLoop bool, width int) {
	if s.addMoves(width); toLoop {
		s.values += int64(s.variables() + width)
	}
}

// add assumes a value for each that is computed, and for each variable wherever two paths join.
func (s *size) add(in wasm.Instruction) {
	switch op := in.Op; {
	case op.In(wasm.LocalGet, wasm.LocalTee):
	case op.In(wasm.Block, wasm.If):
		s.values += int64(s.variables() + 2*in.Width)
		s.addMoves(in.Width)
		s.branches++
		if op == wasm.Loop {
			s.loops++
		}
	case op == wasm.BrIf:
		s.values++
		s.branches++
	case op.IsLoad(), op.IsStore():
		s.values += 3
	case op == wasm.Call, op == wasm.CallIndirect, op == wasm.MemoryCopy, op == wasm.MemoryFill, op == wasm.MemoryGrow:
		s.values += int64(4 + in.Width + s.mutableGlobals) // which are read again after a call
	default:
		s.values += int64(1 + len(in.Targets))
	}
}

// bytes is a coarser bound of the frame, in which each of those values has a slot.
func (s *size) bytes() int64 { return 8 * (s.values + int64(s.variables()) + 32) }

// A budget is the sum of the sizes of a module's functions.
type budget struct{ frames, moves, tangle int64 }

func (b *budget) spend(s size) error {
	b.frames += s.bytes()
	b.moves += s.moves
	b.tangle += s.branches * (s.branches + 10*s.loops)
	switch {
	case s.frame > meter.MaxFrame || s.moves > maxMoves:
		return errors.New("it is too large or too complex: split it")
	case b.frames > maxAllFrames || b.moves > maxAllMoves || b.tangle > maxTangle:
		return errors.New("the code up to here is too complex to compile")
	}
	return nil
}
