package rewrite

import "meridian/internal/sandbox/wasm"

// A dispatch is how Go's compiler, which has no use for structured control, makes
// jumps: it sets a local, and goes back to the head of a loop that switches on it.
//
//	loop  block ... block  local.get n  br_table  end  <case>  end  <case> ...
//
// A jump to a later case can go there directly. That spares it the table and the
// loop's fuel check, and is the only change made for speed alone.
type dispatch struct {
	loop  int // its place among the scopes
	local uint32
	cases []uint32 // the br_table's targets
	inner int      // the place of the scope that those count from
	open  int      // the place of the innermost of its blocks that hasn't ended
}

// followDispatch recognises a dispatch, and keeps track of which cases lie ahead.
// The scopes are still those from before the instruction.
func (f *function) followDispatch(in wasm.Instruction) {
	top := len(f.scopes) - 1
	switch {
	case in.Op == wasm.Loop && in.Width == 0:
		f.head = top + 1
	case in.Op == wasm.BrTable && f.head > 0 && f.recent[0].Op == wasm.LocalGet:
		f.dispatch = dispatch{loop: f.head, local: f.recent[0].Index, cases: in.Targets, inner: top, open: top}
		f.head = 0
	case in.Op == wasm.Block && in.Width == 0 && f.recent[0].Op != wasm.LocalGet:
	case in.Op == wasm.LocalGet && f.recent[0].Op != wasm.LocalGet:
	default:
		f.head = 0
	}
	if in.Op == wasm.End {
		f.dispatch.open = min(f.dispatch.open, top-1)
	}
}

// shortcut returns the depth that a br should branch to.
func (f *function) shortcut(depth uint32) uint32 {
	d, top := f.dispatch, len(f.scopes)-1
	set, value := f.recent[0], f.recent[1]
	if top-int(depth) != d.loop || set.Op != wasm.LocalSet || set.Index != d.local ||
		value.Op != wasm.I32Const || uint64(value.Value) >= uint64(len(d.cases)) {
		return depth
	}
	if target := d.inner - int(d.cases[value.Value]); d.loop < target && target <= d.open {
		return uint32(top - target)
	}
	return depth
}
