package x64

import "meridian/internal/sandbox/wasm"

// passedIn returns the place of the nth argument or result.
func passedIn(n int) place {
	if n == 0 {
		return rax.place()
	}
	return argPlace(n)
}

// pass puts arguments or results in their places. It changes no register but rax.
func (f *function) pass(values []value) {
	for i := len(values) - 1; i > 0; i-- {
		f.keep(argPlace(i), values[i], rax)
	}
	if len(values) > 0 {
		f.load(rax, values[0])
	}
}

// callAs emits all that goes around a call. The call itself may use rcx as it was left, and change all but rax.
func (f *function) callAs(s *step, signature wasm.Signature, call func()) {
	args := f.top(signature.Params...)
	rest := len(f.stack) - len(args)
	f.settleBelow(rest)
	f.saveLocals(s.live, wide|opMoveTo)
	f.pass(args)
	f.dropTo(rest)
	call()
	f.saveLocals(s.live, wide|opMove)
	for i, t := range signature.Results {
		r := f.allocate()
		f.op(sizeOf(t)|opMove, r, passedIn(i))
		f.push(computed(t, r))
	}
}

// saveLocals moves the live locals from their homes to the frame, or back.
func (f *function) saveLocals(live localSet, move opcode) {
	for _, i := range f.housed {
		if l := &f.all[i]; f.isLive(i, live) {
			if l.slot < 0 {
				l.slot = f.newSlot()
			}
			f.op(move, l.home, rsp.at(l.slot))
		}
	}
}

func (f *function) callFunction(s *step) {
	f.callAs(s, f.SignatureOf(s.index), func() {
		if int(s.index) < len(f.Imports) {
			f.callGo(int32(s.index))
		} else {
			f.call(routine(s.index))
		}
	})
}

func (f *function) callIndirect(s *step) {
	index := f.pop(wasm.I32)
	f.load(rcx, index)
	f.release(index)
	f.callAs(s, f.Signatures[s.index], func() {
		f.withNumber(wide, compare, rcx.place(), int32(f.TableSize))
		f.jumpIf(aboveOrEqual, f.trap(badTableIndex))
		f.addressInto(rdx)
		f.distanceTo(routineTable)
		target, signature := rdx.indexed(rcx, 0).scaled(3), rdx.indexed(rcx, 4).scaled(3)
		f.withNumber(0, compare, signature, 0)
		f.jumpIf(equal, f.trap(badTableIndex))
		f.withNumber(0, compare, signature, f.signatures[s.index])
		f.jumpIf(notEqual, f.trap(badSignature))
		f.op(opSigned32, rcx, target)
		f.op(wide|add.opcode(), rcx, rdx.place())
		f.callTo(rcx.place())
	})
}

func (a *assembler) callGo(reason int32) {
	a.number(rdx, int64(uint32(reason)))
	a.call(routineExit)
}

// leaveFor is callGo, for code that has just been called and has nothing more to do.
func (a *assembler) leaveFor(reason int32) {
	a.number(rdx, int64(uint32(reason)))
	a.jumpToRoutine(routineExit)
}

// exit goes to Go's stack, and back into run (run_linux_amd64.s). It jumps and doesn't return, so that the processor goes on
// predicting where the guest's own functions will return to.
func (a *assembler) exit() {
	a.op(wide|opMoveTo, rax, argPlace(0))
	a.op(wide|opMoveTo, regFuel, atFuel)
	a.op(wide|opMoveTo, rsp, atGuestSP)
	a.op(wide|opMove, rbp, atGoBP)
	a.op(wide|opMove, rsp, atGoSP)
	a.jumpTo(atGoBack)
}

// emitRoutines emits those that all of a module's functions share.
func (m *module) emitRoutines(a *assembler) {
	emit := func(r routine, body func()) {
		m.align()
		m.routines[r] = int32(len(m.out))
		a.reset()
		body()
		a.finish(m, 0)
	}
	emit(routineLookUp, func() { a.lookUpRCX(); a.ret() })
	emit(routineMark, a.markRAX)
	emit(routineExit, a.exit)
	emit(routineFetch, a.fetch)
	for t := unreachable; t < StackOverflow; t++ {
		emit(routineTraps-routine(t), func() { a.leaveFor(-int32(t)) })
	}
}
