package x64

import (
	"cmp"
	"slices"

	"meridian/internal/sandbox/wasm"
)

// A localSet has a bit for each of the locals that are followed. Any other is taken to be always live, and has no register.
type localSet uint64

const (
	followedLocals = 64
	// homeRegisters leaves three for operands, which is what one step may need.
	homeRegisters = len(allocatable) - 3
	// maxPasses bounds the search for live locals, which otherwise takes a pass for each loop in a nest.
	maxPasses = 12
)

// A local lives in its home register for the whole function, if it has one, and else in its slot.
type local struct {
	typ    wasm.Type
	bit    localSet
	home   reg   // or rax for none
	slot   int32 // its offset in the frame, or -1 until it needs one
	weight int
}

// locals are a function's, with its parameters first.
type locals struct {
	all     []local
	housed  []uint32 // those that have a home
	atEntry localSet // the live ones
}

func (l *locals) isLive(i uint32, live localSet) bool {
	return l.all[i].weight > 0 && (l.all[i].bit == 0 || l.all[i].bit&live != 0)
}

// analyse also turns each assignment that nothing reads into a drop, or nothing.
func (l *locals) analyse(b *body, types []wasm.Type) {
	l.all = l.all[:0]
	for _, t := range types {
		l.all = append(l.all, local{typ: t, slot: -1})
	}
	l.weigh(b)
	for n, i := range l.heaviest(followedLocals) {
		l.all[i].bit = 1 << n
	}
	l.findLive(b)
	for i := range b.steps {
		if s := &b.steps[i]; s.op == wasm.LocalSet && !l.isLive(s.index, s.live) {
			s.op = wasm.Drop
		} else if s.op == wasm.LocalTee && !l.isLive(s.index, s.live) {
			s.op = wasm.Nop
		}
	}
	l.housed = l.heaviest(homeRegisters)
	for n, i := range l.housed {
		l.all[i].home = allocatable[n]
	}
}

// weigh counts the reads of each local, and those in loops several times over.
func (l *locals) weigh(b *body) {
	deeper := make([]int32, len(b.steps)+1)
	var last map[uint32]int // branch back to each scope
	for i, s := range b.steps {
		if (s.op == wasm.Br || s.op == wasm.BrIf) && b.scopes[s.index].landing() < i {
			if last == nil {
				last = map[uint32]int{}
			}
			last[s.index] = i
		}
	}
	for scope, i := range last {
		deeper[b.scopes[scope].landing()]++
		deeper[i]--
	}
	var depth int32
	for i, s := range b.steps {
		if depth += deeper[i]; s.op == wasm.LocalGet {
			l.all[s.index].weight += 1 << (2 * min(depth, 4))
		}
	}
}

func (l *locals) heaviest(n int) (read []uint32) {
	for i, v := range l.all {
		if v.weight > 0 {
			read = append(read, uint32(i))
		}
	}
	slices.SortStableFunc(read, func(a, b uint32) int { return cmp.Compare(l.all[b].weight, l.all[a].weight) })
	return read[:min(n, len(read))]
}

// findLive notes after each step which locals may be read before they are set.
func (l *locals) findLive(b *body) {
	for range maxPasses {
		if !l.passBackward(b) {
			return
		}
	}
	l.atEntry = ^localSet(0)
	for i := range b.steps {
		b.steps[i].live = l.atEntry
	}
}

func (l *locals) passBackward(b *body) (changed bool) {
	at := func(scope uint32) localSet { return b.steps[b.scopes[scope].landing()].live }
	var live localSet
	for i := len(b.steps) - 1; i >= 0; i-- {
		s := &b.steps[i]
		changed, s.live = changed || s.live != live, live
		switch s.op {
		case wasm.LocalGet:
			live |= l.all[s.index].bit
		case wasm.LocalSet, wasm.LocalTee:
			live &^= l.all[s.index].bit
		case wasm.Br, wasm.Else:
			live = at(s.index)
		case wasm.BrIf:
			live |= at(s.index)
		case wasm.BrTable:
			live = 0
			for _, scope := range b.tables[s.index] {
				live |= at(scope)
			}
		case wasm.If:
			scope := &b.scopes[s.index]
			live |= b.steps[cmp.Or(scope.split, scope.end)].live
		case wasm.Return, wasm.Unreachable:
			live = 0
		}
	}
	l.atEntry = live
	return changed
}
