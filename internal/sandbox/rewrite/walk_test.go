package rewrite

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian/internal/sandbox/wasm"
	"meridian/internal/testing/slow"
)

// A walker makes a calculation one instruction at a time, from whatever is on the stack. A calculator makes a tree, and so
// never branches over spare operands, or by a table to scopes of several values.
type walker struct {
	*calculator
	body    *term
	stack   []wasm.Type
	scopes  []walkedScope
	opening int // how many of 100 steps open a scope
}

type walkedScope struct {
	floor   int
	carried []wasm.Type
	next    int // the local that a loop dispatches on, or -1
}

func TestWalksCalculateAsTheInterpreterDoes(t *testing.T) {
	for n := range cmp.Or(*calculations, slow.Size[uint64](quickSet/5, quickSet)) {
		if difference, err := walk(*firstCalculation + n).difference(); err != nil || difference != "" {
			t.Fatalf("seed %d: %v %s", *firstCalculation+n, err, difference)
		}
	}
}

func walk(seed uint64) *calculation {
	c := generateCalculation(seed) // for its variables, data and inputs
	g := &calculator{generator: &generator{Rand: rand.New(rand.NewPCG(seed, 2))}, variables: slices.Concat(c.params, c.locals)}
	g.types = slices.Concat(valueTypes, slices.Repeat(valueTypes[:2], 4))
	w := walker{calculator: g, body: termOf(wasm.I64, nil), opening: pick(g.generator, 3, 8, 30)}
	w.scopes = []walkedScope{{0, valueTypes[1:2], -1}}
	for g.budget = pick(g.generator, 30, 200, 600); g.budget > 0; {
		w.step()
	}
	w.fit(nil)
	c.body, c.blocks = termOf(wasm.I64, const64(0), w.body, g.useVariables()), g.blocks
	return c
}

func (w *walker) emit(code wasm.Code, takes int, gives ...wasm.Type) {
	w.body.parts, w.stack = append(w.body.parts, glueOf(code)), append(w.stack[:len(w.stack)-takes], gives...)
}

func (w *walker) own() []wasm.Type { return w.stack[w.scopes[len(w.scopes)-1].floor:] }

func (w *walker) give(t wasm.Type) {
	small := constantOf(t, uint64(w.IntN(5)-1))
	w.emit(pick(w.generator, do(wasm.LocalGet, w.variable(t)), do(wasm.LocalGet, w.variable(t)), constantOf(t, w.bits(t)), small), 0, t)
}

// need puts these types on top, and uses as many as it can of the operands that are there.
func (w *walker) need(types ...wasm.Type) {
	own, there := w.own(), min(len(types), len(w.own()))
	for !slices.Equal(own[len(own)-there:], types[:there]) {
		there--
	}
	for _, t := range types[there:] {
		w.give(t)
	}
}

// fit leaves just these types in the scope. It mixes the operands that are in the way into a global.
func (w *walker) fit(types []wasm.Type) {
	toBits := map[wasm.Type]wasm.Code{wasm.I32: do(wasm.I64ExtendI32U), wasm.F32: do(wasm.I32ReinterpretF32).Op(wasm.I64ExtendI32S), wasm.F64: do(wasm.I64ReinterpretF64)}
	for own := w.own(); len(own) > len(types) || !slices.Equal(own, types[:len(own)]); own = w.own() {
		w.emit(slices.Clone(toBits[own[len(own)-1]]).Op(wasm.GlobalGet, 1).I64(31).Op(wasm.I64Mul).Op(wasm.I64Add).Op(wasm.GlobalSet, 1), 1)
	}
	for _, t := range types[len(w.own()):] {
		w.give(t)
	}
}

func (w *walker) masked(mask int32) {
	w.need(wasm.I32)
	w.emit(const32(mask).Op(wasm.I32And), 0)
}

// step reports whether the next can be reached.
func (w *walker) step() bool {
	w.budget--
	t, own := w.anyType(), w.own()
	if len(own) > 0 && w.IntN(4) > 0 {
		t = own[len(own)-1]
	}
	if w.IntN(100) < w.opening {
		w.scope()
		return true
	}
	switch w.IntN(16) {
	case 0, 1:
		for range pick(w.generator, 1, 1, 1, 2, 20) {
			w.give(w.anyType())
		}
	case 2:
		w.need(t)
		w.emit(do(wasm.LocalSet, w.variable(t)), 1)
	case 3:
		w.need(t)
		w.emit(do(wasm.LocalTee, w.variable(t)), 0)
	case 4:
		w.need(t, t, wasm.I32)
		w.emit(do(wasm.Select), 2)
	case 5:
		w.masked(511)
		w.emit(wasm.Code{}.Access(pick(w.generator, loadOps[t]...), w.Uint32N(300)), 1, t)
	case 6:
		w.masked(511)
		w.give(t)
		w.emit(wasm.Code{}.Access(wasm.I32Store+wasm.Op(wasm.I32-t), w.Uint32N(300)), 2)
	case 7:
		w.need(valueTypes[:2]...)
		w.emit(do(wasm.Call, funcHost), 2, wasm.I64)
	case 8:
		return w.branch()
	default:
		gives := w.anyType()
		for range 20 {
			r := pick(w.generator, numericOps[gives]...)
			op := w.between(r.first, r.last)
			if r.takes == t && (price(wasm.Instruction{Op: op}) != 30 && !op.In(0xa8, 0xab) && !op.In(0xae, 0xb1) || w.IntN(100) == 0) { // those may trap
				w.need(slices.Repeat([]wasm.Type{t}, op.Operands())...)
				w.emit(do(op), op.Operands(), gives)
				break
			}
		}
	}
	return true
}

func (w *walker) branch() bool {
	top := len(w.scopes) - 1
	if top == 0 {
		return true
	}
	depth := min(w.IntN(top), w.IntN(top))
	to := w.scopes[top-depth]
	switch w.need(to.carried...); w.IntN(4) {
	case 0:
		if to.next >= 0 {
			w.emit(const32(w.Int32N(6)-1).Op(wasm.LocalSet, uint32(to.next)), 0)
		}
		w.emit(do(wasm.Br, uint32(depth)), 0)
		return false
	case 1:
		targets := []uint32{uint32(depth)}
		for other := range top {
			if slices.Equal(w.scopes[top-other].carried, to.carried) && w.IntN(2) == 0 {
				targets = append(targets, uint32(other))
			}
		}
		w.give(wasm.I32)
		w.masked(7)
		w.emit(do(wasm.BrTable, slices.Insert(targets, 0, uint32(len(targets)-1))...), 1)
		return false
	}
	w.give(wasm.I32)
	w.emit(do(wasm.BrIf, uint32(depth)), 1)
	return true
}

// arm makes the rest of the innermost scope.
func (w *walker) arm(results []wasm.Type, end wasm.Op) {
	reachable := true
	for n := w.IntN(14); n > 0 && w.budget > 0 && reachable; n-- {
		reachable = w.step()
	}
	if reachable {
		w.fit(results)
	}
	w.emit(do(end), len(w.own()), results...)
}

// takeTurn follows each place that a branch can go back to.
func (w *walker) takeTurn() {
	const turns = 4
	count := do(wasm.GlobalGet, turns).I32(1).Op(wasm.I32Add).Op(wasm.GlobalSet, turns)
	w.emit(count.Op(wasm.GlobalGet, turns).I32(200).Op(wasm.I32GtU).Op(wasm.If).I64(1).Op(wasm.Return).Op(wasm.End), 0)
}

func (w *walker) scope() {
	outer, own := len(w.scopes), w.own()
	defer func() { w.scopes = w.scopes[:outer] }()
	if w.IntN(5) == 0 {
		const cases = 3
		next := w.variable(wasm.I32)
		w.scopes = append(w.scopes, walkedScope{len(w.stack), nil, int(next)})
		w.scopes = append(w.scopes, slices.Repeat([]walkedScope{{len(w.stack), nil, -1}}, cases)...)
		w.emit(slices.Concat(do(wasm.Loop), slices.Repeat(do(wasm.Block), cases)).Get(next).Op(wasm.BrTable, cases, 0, 1, w.Uint32N(cases), w.Uint32N(cases)).Op(wasm.End), 0)
		for range cases {
			w.scopes = w.scopes[:len(w.scopes)-1]
			w.takeTurn()
			w.arm(nil, wasm.End)
		}
		return
	}
	op, s := w.between(wasm.Block, wasm.If), wasm.Signature{Params: slices.Clone(own[len(own)-min(len(own), pick(w.generator, 0, 0, 1, 2, 20)):])}
	s.Results = pick(w.generator, nil, s.Params, s.Params, valueTypes[:1], valueTypes[:2])
	head := const32(int32(funcMain + len(w.blocks))) // a signature's index is encoded as a constant is
	head[0], w.blocks = byte(op), append(w.blocks, s)
	if op == wasm.If {
		w.give(wasm.I32)
		w.emit(pick(w.generator, nil, do(wasm.I32Eqz)), 1)
	}
	w.emit(head, 0)
	w.scopes = append(w.scopes, walkedScope{len(w.stack) - len(s.Params), s.Results, -1})
	if op == wasm.Loop {
		w.scopes[outer].carried = s.Params
		w.takeTurn()
	} else if op == wasm.If && (!slices.Equal(s.Params, s.Results) || w.IntN(2) == 0) {
		w.arm(s.Results, wasm.Else)
		w.emit(nil, len(w.own()), s.Params...)
	}
	w.arm(s.Results, wasm.End)
}
