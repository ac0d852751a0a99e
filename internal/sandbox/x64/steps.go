package x64

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// A step is an instruction or an idiom. Branches name their scope, and not its depth.
type step struct {
	op    wasm.Op
	live  localSet // after it
	index uint32   // of a local, global, function, signature, scope or list of targets; or an offset
	value int64    // a constant, an idiom's number, or what a marked store adds to its mark's address

	marked bool // a store that sets a mark
}

// opIdiom plus an idiom's kind is its step's op.
const (
	opIdiom     wasm.Op = 0xff00
	opPay               = opIdiom + meter.Pay
	opCheckFuel         = opIdiom + meter.CheckFuel
	opFetch             = opIdiom + meter.Fetch
	opEnter             = opIdiom + meter.Enter
	opReturn            = opIdiom + meter.Return
	opLookUp            = opIdiom + meter.LookUp
	opStore             = opIdiom + meter.Store
	opCopy              = opIdiom + meter.Copy
	opFill              = opIdiom + meter.Fill
)

// A scope is a block, a loop or an if. The first is the function's body.
type scope struct {
	wasm.Signature
	op                wasm.Op
	begin, split, end int // its steps; split is that of its else, or 0
	calls             bool

	dispatch int // of a loop that only pays and then switches on a local: the step of that br_table; or 0

	// While it is emitted:
	floor       int // of the operand stack
	target      label
	otherwise   label
	unreachable bool // at its beginning
	aside       bool // it is in the other section
}

// landing returns the step at which a branch to the scope arrives.
func (s *scope) landing() int {
	if s.op == wasm.Loop {
		return s.begin
	}
	return s.end
}

// carried returns the types of the operands that a branch to the scope takes along.
func (s *scope) carried() []wasm.Type {
	if s.op == wasm.Loop {
		return s.Params
	}
	return s.Results
}

// A body is a function, as steps.
type body struct {
	steps      []step
	scopes     []scope
	tables     [][]uint32 // the scopes of each br_table, with its default last
	dispatches bool       // it has a loop that does, as Go's functions have
	open       []uint32
}

func (b *body) read(m *wasm.Module, f wasm.Func) {
	*b = body{steps: b.steps[:0], scopes: b.scopes[:0], tables: b.tables[:0], open: append(b.open[:0], 0)}
	b.scopes = append(b.scopes, scope{op: wasm.Block, Signature: wasm.Signature{Results: m.Signatures[f.Signature].Results}})
	idioms, at := f.Idioms, uint32(0)
	err := m.Instructions(f, func(in wasm.Instruction) {
		if at += uint32(len(in.Code)); len(idioms) == 0 || at <= idioms[0].From {
			b.add(in)
			return
		}
		idiom := idioms[0]
		if at == idiom.To {
			idioms = idioms[1:]
		}
		switch op := opIdiom + wasm.Op(idiom.Kind); {
		case op == opStore && in.Op.IsStore() && in.Index >= meter.Base:
			b.steps = append(b.steps, step{op: in.Op, index: in.Index, value: int64(idiom.N), marked: true})
		case op != opStore && op != opReturn && at == idiom.To: // a function gives back its own frame: see epilogue
			b.steps = append(b.steps, step{op: op, value: int64(idiom.N)})
		}
	})
	if err != nil {
		panic(err)
	}
	must(len(idioms) == 0, "an idiom ends inside an instruction")
}

func (b *body) scopeAt(depth uint32) uint32 { return b.open[len(b.open)-1-int(depth)] }

func (b *body) add(in wasm.Instruction) {
	s := step{op: in.Op, index: in.Index, value: int64(in.Bits())}
	switch in.Op {
	case wasm.Nop:
		return
	case wasm.Block, wasm.Loop, wasm.If:
		s.index = uint32(len(b.scopes))
		b.scopes, b.open = append(b.scopes, scope{op: in.Op, Signature: in.Signature, begin: len(b.steps)}), append(b.open, s.index)
	case wasm.Else:
		s.index = b.scopeAt(0)
		must(b.scopes[s.index].op == wasm.If && b.scopes[s.index].split == 0, "an else has no if")
		b.scopes[s.index].split = len(b.steps)
	case wasm.End:
		s.index, b.open = b.scopeAt(0), b.open[:len(b.open)-1]
		b.scopes[s.index].end = len(b.steps)
	case wasm.Call, wasm.CallIndirect:
		b.scopes[b.scopeAt(0)].calls = true
	case wasm.Br:
		s.index = b.skipDispatch(b.scopeAt(in.Index))
	case wasm.BrIf:
		s.index = b.scopeAt(in.Index)
	case wasm.BrTable:
		targets := append(in.Targets, in.Index)
		for i, depth := range targets {
			targets[i] = b.scopeAt(depth)
		}
		s.index, b.tables = uint32(len(b.tables)), append(b.tables, targets)
		b.findDispatch()
	}
	b.steps = append(b.steps, s)
}

// findDispatch looks, before a br_table, for the head of the loop by which Go's compiler makes all its jumps (rewrite/dispatch.go):
//
//	loop  pay  check  block ... block  local.get  br_table
func (b *body) findDispatch() {
	i := len(b.steps) - 1
	if i < 0 || b.steps[i].op != wasm.LocalGet {
		return
	}
	plain := func(i int, op wasm.Op) bool {
		if i < 0 || b.steps[i].op != op {
			return false
		}
		s := &b.scopes[b.steps[i].index]
		return len(s.Params)+len(s.Results) == 0
	}
	for i--; plain(i, wasm.Block); i-- {
	}
	if plain(i-2, wasm.Loop) && b.steps[i-1].op == opPay && b.steps[i].op == opCheckFuel {
		b.scopes[b.steps[i-2].index].dispatch, b.dispatches = len(b.steps), true
	}
}

// skipDispatch returns the scope that a br should go to. If it is known where a dispatch would lead, it adds the steps of that
// loop's head, and returns that case's block. The block may have ended: all that matters is that it lies in the loop, with no
// operands between.
func (b *body) skipDispatch(to uint32) uint32 {
	loop, n := &b.scopes[to], len(b.steps)
	if loop.dispatch == 0 {
		return to
	}
	value, set, get, cases := b.steps[n-2], b.steps[n-1], b.steps[loop.dispatch-1], b.tables[b.steps[loop.dispatch].index]
	if value.op != wasm.I32Const || set.op != wasm.LocalSet || set.index != get.index {
		return to
	}
	target := cases[min(uint64(uint32(value.value)), uint64(len(cases)-1))]
	if target <= to { // it isn't one of the loop's own blocks
		return to
	}
	b.steps = append(b.steps, b.steps[loop.begin+1:loop.begin+3]...)
	return target
}
