package rewrite

import (
	"slices"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// Most loads are from the stack or from a fixed address, and can't follow links through memory. They skip the model of misses.go.
//
// An anchor is a variable that behaves as a stack pointer does. Loads just above it are taken to hit, and moving it is paid for
// instead: a step of a known size by that size, and a jump to anywhere else by a look-up. That holds whichever variables are
// chosen, so a module that fools the choice gains nothing. journal/cheaper-metering.md has the figures.
const (
	anchorReach       = 512 // bytes above an anchor
	bytesPerStepPrice = 4
	loadsPerJump      = 16 // that a global's code must have, to make it an anchor
	maxFramePointers  = 2  // of one function
	maxFixedLines     = 2048
)

// anchors are a module's.
type anchors struct {
	globals []bool
	frames  [][]framePointer // of each function
	fixed   map[uint32]bool  // the lines of the fixed addresses that need no look-up, as they are met
}

// A framePointer is a local that is only ever set from one global, or moved by a constant.
type framePointer struct{ local, global int }

// findAnchors leaves malformed code for the rewriting to report.
func findAnchors(m *wasm.Module) *anchors {
	a := &anchors{fixed: map[uint32]bool{}}
	globals := make([]variableUse, len(m.Globals))
	for _, f := range m.Funcs {
		a.frames = append(a.frames, surveyFunc(m, f, globals))
	}
	for i, use := range globals {
		a.globals = append(a.globals, m.Globals[i].Mutable && use.loads > loadsPerJump*use.jumps)
	}
	return a
}

// A variableUse counts the places in the code that load from a variable's address, and that set it to an unrelated one.
type variableUse struct {
	loads, jumps int
	source       int // the global that a local is set from, as in a sum; or 0
}

// surveyFunc returns a function's frame pointers, and adds to the uses of the globals.
func surveyFunc(m *wasm.Module, f wasm.Func, globals []variableUse) (frames []framePointer) {
	params := len(m.Signatures[f.Signature].Params)
	locals := make([]variableUse, params+len(f.Locals))
	var t tracker
	var copies []framePointer // from a local to a global
	_ = m.Instructions(f, func(in wasm.Instruction) {
		switch top, op := t.peek(0), in.Op; {
		case op.IsLoad() && top.isGlobal():
			globals[top.global()].loads++
		case op.IsLoad() && top.local >= 0:
			locals[top.local].loads++
		case op == wasm.GlobalSet && top.local != ofGlobal(in.Index):
			copies = append(copies, framePointer{top.local, int(in.Index)})
		case (op == wasm.LocalSet || op == wasm.LocalTee) && top.local != int(in.Index):
			if use := &locals[in.Index]; top.isGlobal() && (use.source == 0 || use.source == top.local) {
				use.source = top.local
			} else {
				use.jumps++
			}
		}
		t.follow(in)
	})
	for i, use := range locals {
		if i >= params && use.source != 0 && use.jumps == 0 && len(frames) < maxFramePointers {
			global := sum{local: use.source}.global()
			frames = append(frames, framePointer{i, global})
			globals[global].loads += use.loads
		}
	}
	for _, c := range copies {
		if !slices.Contains(frames, c) {
			globals[c.global].jumps++
		}
	}
	return frames
}

// isAnchor reports whether a sum's variable is one.
func (f *function) isAnchor(s sum) bool {
	if s.isGlobal() {
		return f.anchors.globals[s.global()]
	}
	return slices.ContainsFunc(f.frames, func(p framePointer) bool { return p.local == s.local && f.anchors.globals[p.global] })
}

// anchored reports whether a load needs no look-up.
func (f *function) anchored(address sum, offset uint32) bool {
	if address.local != constant {
		return f.isAnchor(address) && address.plus+offset < anchorReach
	}
	fixed, line := f.anchors.fixed, (address.plus+offset)>>meter.LineShift
	if len(fixed) < maxFixedLines {
		fixed[line] = true
	}
	return fixed[line]
}

// beforeSet pays for giving a variable the top operand, if the variable is an anchor.
func (f *function) beforeSet(variable int, t wasm.Type) {
	switch value := f.tracker.peek(0); {
	case !f.isAnchor(sum{local: variable}):
	case f.isAnchor(value):
		f.pay(min(min(value.plus, -value.plus)/bytesPerStepPrice, meter.PriceMiss))
	default:
		from, kept := len(f.out), f.local(localSpare)
		if t == wasm.I32 {
			f.out = f.out.Op(wasm.I64ExtendI32U)
		}
		f.out = f.out.Op(wasm.LocalTee, kept).Op(wasm.I32WrapI64)
		f.lookUp()
		if f.out = f.out.Get(kept); t == wasm.I32 {
			f.out = f.out.Op(wasm.I32WrapI64)
		}
		f.note(meter.LookUp, 0, from)
	}
}
