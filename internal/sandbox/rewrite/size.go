package rewrite

import (
	"errors"

	"meridian/internal/sandbox/wasm"
)

// Limits on code, which bound the engine's stack and its work of compiling. A Go
// module of 7 MB, with templates, XML and cryptography, is well within them.
const (
	maxFrame     = 2 << 20   // bytes
	maxAllFrames = 96 << 20  // of all functions; it grows with the compiler's linear work
	maxTangle    = 256 << 20 // of all functions; a few seconds of its quadratic work
)

// A size is what a function will ask of the engine, at worst.
type size struct {
	locals, mutableGlobals int
	values                 int64 // that may need a slot in the frame
	branches, loops        int64
}

// add assumes a slot for each value that is computed, and for each local wherever two paths join.
func (s *size) add(in wasm.Instruction) {
	switch op := in.Op; {
	case op.In(wasm.LocalGet, wasm.LocalTee):
	case op.In(wasm.Block, wasm.If):
		s.values += int64(s.locals + 2*in.Width + 4)
		s.branches++
		if op == wasm.Loop {
			s.loops++
		}
	case op == wasm.BrIf:
		s.values++
		s.branches++
	case op.IsLoad(), op.IsStore():
		s.values += 3
	case op == wasm.Call, op == wasm.CallIndirect:
		s.values += int64(4 + in.Width + s.mutableGlobals) // which are read again after a call
	default:
		s.values += int64(1 + len(in.Targets))
	}
}

// frame is an upper bound of the native frame, in bytes.
func (s *size) frame() int64 { return 8 * (s.values + int64(s.locals) + 32) }

// A budget is the sum of the sizes of a module's functions.
type budget struct{ frames, tangle int64 }

func (b *budget) spend(s size) error {
	b.frames += s.frame()
	b.tangle += s.branches * (s.branches + 10*s.loops)
	switch {
	case s.frame() > maxFrame:
		return errors.New("it is too large or too complex: split it")
	case b.frames > maxAllFrames || b.tangle > maxTangle:
		return errors.New("the code up to here is too complex to compile")
	}
	return nil
}
