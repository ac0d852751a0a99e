package x64

import "meridian/internal/sandbox/wasm"

// branch emits a step of control other than a call.
func (f *function) branch(s *step) {
	switch s.op {
	case wasm.Unreachable:
		f.jump(f.trap(unreachable))
	case wasm.Block, wasm.Loop, wasm.If:
		f.begin(&f.scopes[s.index])
		return
	case wasm.Else:
		f.split(&f.scopes[s.index])
		return
	case wasm.End:
		f.end(s.index)
		return
	case wasm.Br:
		f.leave(&f.scopes[s.index])
	case wasm.BrIf:
		f.leaveIf(&f.scopes[s.index])
		return
	case wasm.BrTable:
		f.leaveBy(f.tables[s.index])
	case wasm.Return:
		f.epilogue()
	}
	f.reachable = false
	f.dropTo(f.floor)
}

// test pops an operand, and returns the condition that it isn't zero.
func (f *function) test(t wasm.Type) condition {
	v := f.pop(t)
	switch v.kind {
	case inFlags:
		return v.condition
	case inFrame:
		f.withNumber(sizeOf(t), compare, rsp.at(v.slot), 0)
	default:
		r := f.register(v, rax)
		f.op(sizeOf(t)|opTest, r, r.place())
	}
	f.release(v)
	return notEqual
}

// carry copies the top operands to the slots from a depth up. They lie no lower, so none is overwritten before it is read.
func (f *function) carry(types []wasm.Type, depth int) {
	for i, v := range f.top(types...) {
		f.copyToSlot(depth+i, v)
	}
}

// resume goes on in a scope where paths join, with some operands in their slots.
func (f *function) resume(s *scope, types []wasm.Type) {
	f.dropTo(s.floor)
	f.pushSlots(types)
	f.reachable = true
}

func (f *function) begin(s *scope) {
	if s.unreachable = !f.reachable; s.unreachable {
		return
	}
	var taken condition
	if s.op == wasm.If {
		taken = f.test(wasm.I32)
	}
	s.floor = len(f.stack) - len(f.top(s.Params...))
	f.settleBelow(s.floor)
	f.carry(s.Params, s.floor)
	f.resume(s, s.Params)
	f.floors, f.floor = append(f.floors, f.floor), s.floor
	if s.op == wasm.Loop {
		f.bind(s.target)
	} else if s.op == wasm.If {
		s.otherwise = f.newLabel()
		// In Go's code, an if around a call grows the stack or panics.
		if s.aside = f.dispatches && s.calls && s.split == 0 && !f.inAside; s.aside {
			f.jumpIf(taken, s.otherwise)
			f.switchSection()
			f.bind(s.otherwise)
			f.inAside = true
		} else {
			f.jumpIf(taken.not(), s.otherwise)
		}
	}
}

func (f *function) split(s *scope) {
	if s.unreachable {
		return
	}
	if f.reachable {
		f.leave(s)
	}
	f.bind(s.otherwise)
	f.resume(s, s.Params)
}

func (f *function) end(index uint32) {
	s := &f.scopes[index]
	if s.unreachable {
		return
	}
	if f.reachable {
		must(len(f.stack)-len(f.top(s.Results...)) == s.floor, "operands are left over")
	}
	bypassed := s.op == wasm.If && s.split == 0
	if bypassed || s.op != wasm.Loop && f.labels[s.target].uses > 0 {
		if f.reachable {
			f.leave(s)
		}
		if s.aside {
			f.switchSection()
			f.inAside = false
		} else if bypassed {
			f.bind(s.otherwise)
		}
		f.bind(s.target)
		f.resume(s, s.Results)
	}
	f.floor, f.floors = f.floors[len(f.floors)-1], f.floors[:len(f.floors)-1]
	if !f.reachable {
		f.dropTo(f.floor)
	} else if index == 0 {
		f.epilogue()
	}
}

func (f *function) leave(to *scope) {
	f.carry(to.carried(), to.floor)
	f.jump(to.target)
}

func (f *function) leaveIf(to *scope) {
	taken := f.test(wasm.I32)
	if len(to.carried()) == 0 {
		f.jumpIf(taken, to.target)
		return
	}
	stay := f.newLabel()
	f.jumpIf(taken.not(), stay)
	f.leave(to)
	f.bind(stay)
}

// leaveBy emits a br_table. A function of Go's begins with one, and takes its first case unless a goroutine is being resumed.
func (f *function) leaveBy(cases []uint32) {
	labels, ways := map[uint32]label{}, []uint32(nil)
	for _, scope := range cases {
		if to := &f.scopes[scope]; labels[scope] == 0 && len(to.carried()) == 0 {
			labels[scope] = to.target
		} else if labels[scope] == 0 {
			labels[scope], ways = f.newLabel(), append(ways, scope)
		}
	}
	index := f.pop(wasm.I32)
	f.load(rcx, index)
	f.release(index)
	aside := f.dispatches && !f.inAside
	if aside {
		rest := f.newLabel()
		f.op(opTest, rcx, rcx.place())
		f.jumpIf(notEqual, rest)
		f.jump(labels[cases[0]])
		f.switchSection()
		f.bind(rest)
	}
	last, table := len(cases)-1, f.newLabel()
	f.withNumber(wide, compare, rcx.place(), int32(last))
	f.jumpIf(aboveOrEqual, labels[cases[last]])
	f.addressInto(rax)
	f.link(link{kind: labelDistance, target: table, size: 4})
	f.op(opSigned32, rcx, rax.indexed(rcx, 0).scaled(2))
	f.op(wide|add.opcode(), rax, rcx.place())
	f.jumpTo(rax.place())
	f.bind(table)
	for _, scope := range cases[:last] {
		f.link(link{kind: tableEntry, target: labels[scope], table: table, size: 4})
	}
	for _, scope := range ways {
		f.bind(labels[scope])
		f.leave(&f.scopes[scope])
	}
	if aside {
		f.switchSection()
	}
}

func (f *function) choose() {
	first := f.test(wasm.I32)
	b := f.pop(f.peek().typ)
	a := f.pop(b.typ)
	r := f.destination(a, b)
	other := f.source(b, rcx)
	f.load(r, a)
	f.op(sizeOf(a.typ)|opMoveIf+opcode(first.not()), r, other)
	f.push(computed(a.typ, r))
}
