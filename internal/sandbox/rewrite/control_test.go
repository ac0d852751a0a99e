package rewrite

import (
	"math"
	"slices"

	"meridian/internal/sandbox/wasm"
)

// This is the part of a calculator that makes statements, calls and branches.

func (g *calculator) open(label wasm.Type) (end func()) {
	g.labels = append(g.labels, label)
	return func() { g.labels = g.labels[:len(g.labels)-1] }
}

func (g *calculator) call(depth int) *term {
	switch g.IntN(8) {
	case 0:
		call := termOf(statement, pick(g.generator, do(wasm.Call, funcWide), const32(2).Op(wasm.CallIndirect, funcWide)))
		for _, t := range wideTypes {
			call.parts, call.code = append(call.parts, g.value(t, 0)), call.code.Op(wasm.LocalSet, g.variable(t))
		}
		return call
	case 1:
		return termOf(statement, do(wasm.Call, funcHost).Op(wasm.LocalSet, g.variable(wasm.I64)), g.value(wasm.I32, depth), g.value(wasm.I64, depth))
	case 2:
		return termOf(statement, do(wasm.CallIndirect, funcEmpty), g.masked(1, depth))
	case 3:
		return termOf(statement, do(pick(g.generator, wasm.MemoryCopy, wasm.MemoryFill)), g.masked(511, depth), g.masked(511, depth), g.masked(63, depth))
	case 4:
		return termOf(statement, do(wasm.MemoryGrow).Op(wasm.LocalSet, g.variable(wasm.I32)), g.masked(7, depth))
	}
	return termOf(statement, do(wasm.Call, funcEmpty))
}

func (g *calculator) branch(depth int) *term {
	to := g.IntN(len(g.labels))
	for g.labels[to] == glue {
		to--
	}
	code := do(wasm.BrIf, uint32(len(g.labels)-1-to))
	if t := g.labels[to]; t != statement {
		return termOf(statement, code.Op(wasm.Drop), g.value(t, depth), g.condition(depth))
	}
	return termOf(statement, code, g.condition(depth))
}

// useVariables stores many variables. They are then live up to here, and perhaps dead on the paths beside.
func (g *calculator) useVariables() *term {
	all, share := termOf(statement, nil), pick(g.generator, 4, 12, 15, 16)
	for _, i := range g.Perm(len(g.variables)) {
		if g.IntN(16) < share {
			all.parts = append(all.parts, g.record(termOf(g.variables[i], do(wasm.LocalGet, uint32(i)))))
		}
	}
	return all
}

// A value that is live through a loop keeps its register in the function's last block, even if it is dead by then. Enough
// of those leave the compiler a single register, so it sends to the frame the very value that it needs next.
var emptyLoop, emptyBlock = do(wasm.Loop).I32(0).Op(wasm.BrIf, 0).Op(wasm.End), do(wasm.Block).Op(wasm.End)

// amongDeadValues runs some instructions in such a block.
func (g *calculator) amongDeadValues() *term {
	all := termOf(statement, nil, termOf(statement, emptyLoop), g.useVariables(), termOf(statement, emptyBlock))
	for range 1 + g.IntN(4) {
		t := pick(g.generator, valueTypes...)
		all.parts = append(all.parts, g.record(pick(g.generator, g.numeric(t, 0), g.numeric(t, 0), g.value(t, 1))))
	}
	return all
}

// record stores a value in a place of its own.
func (g *calculator) record(value *term) *term {
	g.records++
	store := wasm.Code{}.Access(wasm.I32Store+wasm.Op(wasm.I32-value.gives), 8*g.records)
	return termOf(statement, store, glueOf(wasm.Code{}.I32(2048)), value)
}

// crowdedStatement runs single instructions while all registers are taken. It has few calls, which would empty them.
func (g *calculator) crowdedStatement() *term {
	t := pick(g.generator, valueTypes...)
	g.budget--
	switch g.IntN(24) {
	case 0:
		head := glueOf(do(wasm.If), g.value(wasm.I32, 0))
		leave := termOf(statement, do(wasm.Return), g.useVariables(), g.value(g.labels[0], 0))
		arms := []*term{pick(g.generator, leave, leave.parts[0]), g.crowdedStatement()}
		first := g.IntN(2)
		return termOf(statement, do(wasm.End), head, arms[first], glueOf(do(wasm.Else)), arms[1-first])
	case 1, 2: // the arm that is compiled second must leave each value where the first did
		head := glueOf(do(wasm.If), g.value(wasm.I32, 0))
		return termOf(statement, do(wasm.End), head, g.crowdedStatement(), glueOf(do(wasm.Else)), g.crowdedStatement())
	case 3, 4, 5, 6, 7, 8, 9, 10, 11: // new values wait on the stack meanwhile
		s := g.crowdedStatement()
		for range 1 + g.IntN(6) {
			t := g.anyType()
			s = termOf(statement, do(wasm.LocalSet, g.variable(t)), g.numeric(t, 0), s)
		}
		return s
	case 12:
		return termOf(statement, nil, g.crowdedStatement(), g.call(0))
	case 13:
		return g.record(termOf(t, do(wasm.Select), g.value(t, 0), g.value(t, 0), g.condition(0)))
	case 14, 15, 16, 17:
		return termOf(statement, do(wasm.LocalSet, g.variable(t)), g.numeric(t, 0))
	}
	return g.record(g.numeric(t, 0))
}

// waitingOperands runs statements above operands for which package x64 has yet to emit code: locals, their sums, and constants.
func (g *calculator) waitingOperands() *term {
	s := g.statements()
	for range 1 + g.IntN(pick(g.generator, 3, 6, 24)) {
		t := g.anyType()
		waiting := g.value(t, g.IntN(2))
		if step := int64(pick[int32](g.generator, 1, -8, math.MaxInt32, math.MinInt32)); t == wasm.I64 && g.IntN(2) == 0 {
			waiting = termOf(t, do(wasm.I64ExtendI32U).I64(step).Op(wasm.I64Add), g.value(wasm.I32, 0))
		} else if t == wasm.I32 && g.IntN(2) == 0 {
			waiting = termOf(t, const64(step).Op(pick(g.generator, wasm.I64Add, wasm.I64Sub)).Op(wasm.I32WrapI64), g.value(wasm.I64, 0))
		}
		s = g.record(termOf(t, nil, waiting, s))
	}
	return s
}

func (g *calculator) statements() *term {
	all := termOf(statement, nil)
	for n := 1 + g.IntN(5); n > 0 && g.budget > 0; n-- {
		all.parts = append(all.parts, g.statement())
	}
	return all
}

func (g *calculator) statement() *term {
	depth, end := 1+g.IntN(4), do(wasm.End)
	g.budget--
	switch g.IntN(26) {
	case 24, 25:
		return g.waitingOperands()
	case 0, 1:
		return g.severalValues(depth)
	case 2:
		head := glueOf(do(wasm.If), g.condition(depth))
		defer g.open(statement)()
		return termOf(statement, end, head, g.statements(), g.leave())
	case 3:
		return g.dispatchLoop()
	case 4:
		return g.call(depth)
	case 5:
		return g.branch(depth)
	case 6, 7:
		head := glueOf(do(wasm.If), g.condition(depth))
		defer g.open(statement)()
		return termOf(statement, end, head, g.statements(), glueOf(do(wasm.Else)), g.statements())
	case 8:
		head := glueOf(do(wasm.If), g.condition(1))
		defer g.open(statement)()
		leave := termOf(statement, do(wasm.Return), g.useVariables(), g.value(g.labels[0], 1))
		arms := []*term{leave, g.statements()}
		first := g.IntN(2)
		return termOf(statement, end, head, arms[first], glueOf(do(wasm.Else)), arms[1-first])
	case 9:
		head := outOfTurns(do(wasm.Block).Op(wasm.Loop)).Op(wasm.BrIf, 1)
		defer g.open(statement)()
		defer g.open(statement)()
		return termOf(statement, do(wasm.BrIf, 0).Op(wasm.End).Op(wasm.End), glueOf(head), g.statements(), g.condition(depth))
	case 10:
		ends := []func(){g.open(statement), g.open(statement), g.open(statement)}
		table := glueOf(do(wasm.BrTable, 3, g.Uint32N(3), g.Uint32N(3), g.Uint32N(3), g.Uint32N(3)), g.masked(pick[int32](g.generator, 3, 3, -1), depth))
		cases := termOf(statement, nil, glueOf(slices.Repeat(do(wasm.Block), 3)), table)
		for _, endCase := range ends {
			endCase()
			cases.parts = append(cases.parts, glueOf(end), g.statements())
		}
		return cases
	}
	return g.assignment(depth)
}

func (g *calculator) assignment(depth int) *term {
	t := g.anyType()
	switch g.IntN(13) {
	case 0, 1, 2, 3:
		op := g.between(wasm.I32Store, wasm.I64Store32)
		return termOf(statement, wasm.Code{}.Access(op, g.offset()), g.place(depth), g.value(storedType(op), depth))
	case 4:
		return termOf(statement, do(wasm.GlobalSet, uint32(wasm.I32-t)), g.value(t, depth))
	}
	return termOf(statement, do(wasm.LocalSet, g.variable(t)), g.value(t, depth))
}

// outOfTurns counts a turn of a loop, and tells whether there have been too many.
func outOfTurns(c wasm.Code) wasm.Code {
	const turns = 4
	c = c.Op(wasm.GlobalGet, turns).I32(1).Op(wasm.I32Add).Op(wasm.GlobalSet, turns)
	return c.Op(wasm.GlobalGet, turns).I32(12).Op(wasm.I32GtU)
}

// leave may end a scope that gives no value. What follows it can't be reached, and may take operands that aren't there.
func (g *calculator) leave() *term {
	if g.IntN(2) == 0 {
		return termOf(statement, do(wasm.Nop))
	}
	code, t := do(wasm.Br, 0), g.anyType()
	if g.traps && g.IntN(4) == 0 {
		code = do(wasm.Unreachable)
	}
	dead := pick(g.generator, do(wasm.Select), do(wasm.TypedSelect, 1, uint32(t)), constantOf(t, 0).I32(1).Op(wasm.Select), do(pick(g.generator, g.ops[t]...).first))
	return termOf(statement, append(code, dead...).Op(wasm.Drop))
}

// rareValue is one that a branch carries, or the memory's size.
func (g *calculator) rareValue(t wasm.Type, depth int) *term {
	if t == wasm.I32 && g.IntN(3) == 0 {
		return termOf(t, do(wasm.MemorySize))
	}
	block := glueOf(wasm.Code{byte(wasm.Block), byte(t)})
	defer g.open(t)()
	endInner := g.open(t)
	jump := glueOf(do(wasm.Br, g.Uint32N(2)), g.branch(depth), g.value(t, depth))
	if g.IntN(2) == 0 {
		jump = glueOf(do(wasm.BrTable, 2, g.Uint32N(2), g.Uint32N(2), g.Uint32N(2)), append(jump.parts, g.masked(3, depth))...)
	}
	endInner()
	return termOf(t, do(wasm.End), block, block, jump, glueOf(do(wasm.End)), g.assignment(depth))
}

// severalValues is a block, a loop or an if that takes values from the stack, and gives as many.
func (g *calculator) severalValues(depth int) *term {
	var carried []wasm.Type
	for range 1 + g.IntN(pick(g.generator, 3, 3, 20)) {
		carried = append(carried, g.anyType())
	}
	give := func() *term {
		values := glueOf(nil)
		for _, t := range carried {
			values.parts = append(values.parts, g.value(t, g.IntN(2)))
		}
		return values
	}
	take := func() (c wasm.Code) {
		for _, t := range slices.Backward(carried) {
			c = c.Op(wasm.LocalSet, g.variable(t))
		}
		return c
	}
	op := g.between(wasm.Block, wasm.If)
	head := glueOf(const32(int32(funcMain + len(g.blocks)))) // a signature's index is encoded as a constant is
	head.code[0], g.blocks = byte(op), append(g.blocks, wasm.Signature{Params: carried, Results: carried})
	if head.parts = []*term{give()}; op == wasm.If {
		head.parts = append(head.parts, g.condition(depth))
	}
	defer g.open(glue)()
	arm := func() *term { return glueOf(nil, glueOf(take()), g.statements(), give()) }
	all := termOf(statement, append(do(wasm.End), take()...), head, arm())
	switch {
	case op == wasm.Loop:
		all.parts = append(all.parts, glueOf(outOfTurns(nil).Op(wasm.I32Eqz).Op(wasm.BrIf, 0)))
	case op == wasm.Block:
		all.parts = append(all.parts, glueOf(do(wasm.BrIf, 0), g.condition(depth)), arm())
	case g.IntN(2) == 0:
		all.parts = append(all.parts, glueOf(do(wasm.Else)), arm())
	}
	return all
}

// dispatchLoop jumps as Go's code does: see dispatch.
func (g *calculator) dispatchLoop() *term {
	const cases = 3
	next := g.variable(wasm.I32)
	head := slices.Concat(do(wasm.Block).Op(wasm.Loop), slices.Repeat(do(wasm.Block), cases)).Get(next).Op(wasm.BrTable, cases, 0, 1, 2, 0)
	all := termOf(statement, do(wasm.End).Op(wasm.End), glueOf(head))
	defer g.open(statement)()
	defer g.open(statement)()
	ends := []func(){g.open(statement), g.open(statement), g.open(statement)}
	for i, endCase := range ends {
		endCase()
		loop := uint32(cases - 1 - i)
		jump := do(wasm.If).I32(g.Int32N(cases)).Op(wasm.LocalSet, next).Op(wasm.Br, loop+1).Op(wasm.End)
		all.parts = append(all.parts, glueOf(outOfTurns(do(wasm.End)).Op(wasm.BrIf, loop+1)), g.statements(), termOf(statement, jump, g.condition(2)))
	}
	return all
}
