package rewrite

import (
	"slices"

	"meridian/internal/sandbox/wasm"
)

// A function of Go's can be entered at any of its blocks, through its dispatch (dispatch.go), so that a goroutine can be resumed.
// The engine must then take every block for a place where paths join: it moves all variables there, and forgets which bounds it
// has tested. But a call always begins at the first block. So such a function gets a direct form, which has only the jumps that
// its own code makes, and hands any other beginning to a copy of the original. journal/direct-functions.md has the figures.

// maxDirectModule is the most code, in bytes, that is compiled twice.
const maxDirectModule = 1 << 20

// makeDirect returns the module's functions, followed by the originals of those that it has replaced.
// It leaves malformed code for the rewriting to report.
func makeDirect(m *wasm.Module) []wasm.Func {
	funcs := slices.Clone(m.Funcs)
	var body []wasm.Instruction
	for i, f := range m.Funcs {
		body = body[:0]
		if m.Instructions(f, func(in wasm.Instruction) { body = append(body, in) }) != nil {
			return m.Funcs
		}
		if s := m.Signatures[f.Signature]; len(s.Params) != 1 || s.Params[0] != wasm.I32 {
			continue
		}
		if direct := directForm(body, uint32(len(m.Imports)+len(funcs))); direct != nil {
			funcs[i].Body, funcs = direct, append(funcs, f)
		}
	}
	return funcs
}

// directForm returns nil unless the body has this shape, and reaches the loop's head only with a constant in its parameter:
//
//	global.get  local.set  block ... loop  block ... block  local.get 0  br_table  end  <case>  end  <case> ...
func directForm(body []wasm.Instruction, original uint32) wasm.Code {
	at := 0
	skip := func(op wasm.Op) (n int) {
		for ; body[at].Op == op && body[at].Width == 0; at++ {
			n++
		}
		return n
	}
	if body[0].Op == wasm.GlobalGet && body[1].Op == wasm.LocalSet && body[1].Index != 0 {
		at = 2
	}
	skip(wasm.Block)
	loops, cases := skip(wasm.Loop), skip(wasm.Block)
	if loops != 1 || cases == 0 || body[at].Op != wasm.LocalGet || body[at].Index != 0 || body[at+1].Op != wasm.BrTable {
		return nil
	}
	table := append(slices.Clone(body[at+1].Targets), body[at+1].Index)
	if slices.Max(table) >= uint32(cases) {
		return nil
	}

	var rest []wasm.Instruction
	var backward []int64
	inside, ended := cases, 0 // how many scopes are open in the loop, and how many of its cases have ended
	for i := at + 2; i < len(body); i++ {
		in := body[i]
		toHead := func(depth uint32) bool { return inside >= 0 && depth == uint32(inside) }
		switch {
		case inside < 0:
		case in.Op.In(wasm.Block, wasm.If):
			inside++
		case in.Op == wasm.End:
			inside--
			ended = max(ended, cases-inside)
		case in.Op == wasm.Br && toHead(in.Index):
			value, set := body[i-2], body[i-1]
			if value.Op != wasm.I32Const || set.Op != wasm.LocalSet || set.Index != 0 {
				return nil
			}
			if target := int(table[min(uint64(uint32(value.Value)), uint64(len(table)-1))]); target >= ended {
				in.Code = wasm.Code{}.Op(wasm.Br, uint32(inside-cases+target))
			} else if !slices.Contains(backward, value.Value) {
				backward = append(backward, value.Value)
			}
		case in.Op == wasm.BrIf && toHead(in.Index), in.Op == wasm.BrTable && (toHead(in.Index) || slices.ContainsFunc(in.Targets, toHead)):
			return nil
		}
		rest = simplify(append(rest, in))
	}

	c := wasm.Code{}.Get(0).Op(wasm.If).Get(0).Op(wasm.Call, original).Op(wasm.Return).Op(wasm.End)
	for _, in := range body[:at] {
		if in.Op == wasm.Loop && len(backward) == 0 {
			in.Code = wasm.Code{}.Op(wasm.Block)
		}
		c = append(c, in.Code...)
	}
	for _, value := range backward {
		c = c.Get(0).I32(int32(value)).Op(wasm.I32Eq).Op(wasm.BrIf, table[min(uint64(uint32(value)), uint64(len(table)-1))])
	}
	c = c.Op(wasm.Br, table[0])
	for _, in := range rest {
		c = append(c, in.Code...)
	}
	return c
}

// opposites has the comparison that is true when another is false, in the order of WebAssembly's.
var opposites = [...]wasm.Op{1, 0, 8, 9, 6, 7, 4, 5, 2, 3}

// simplify shortens the end of some code. Go's compiler computes all in 64 bits, and the engine doesn't see through that.
func simplify(code []wasm.Instruction) []wasm.Instruction {
	n := len(code)
	endsWith := func(ops ...wasm.Op) bool {
		return n >= len(ops) && slices.EqualFunc(code[n-len(ops):], ops, func(in wasm.Instruction, op wasm.Op) bool { return in.Op == op })
	}
	plain := func(op wasm.Op) wasm.Instruction { return wasm.Instruction{Op: op, Code: wasm.Code{}.Op(op)} }
	narrowed := func(in wasm.Instruction) wasm.Instruction {
		return wasm.Instruction{Op: wasm.I32Const, Code: wasm.Code{}.I32(int32(in.Value))}
	}
	switch {
	case endsWith(wasm.I64ExtendI32U, wasm.I32WrapI64):
		return code[:n-2]
	case endsWith(wasm.I64Const, wasm.I32WrapI64):
		return append(code[:n-2], narrowed(code[n-2]))
	case endsWith(wasm.I64ExtendI32U, wasm.I64Const, wasm.I64Add, wasm.I32WrapI64):
		return append(code[:n-4], narrowed(code[n-3]), plain(wasm.I32Add))
	case endsWith(wasm.I64ExtendI32U, wasm.I64Eqz):
		return simplify(append(code[:n-2], plain(wasm.I32Eqz)))
	case endsWith(wasm.I32Eqz, wasm.I32Eqz, wasm.If), endsWith(wasm.I32Eqz, wasm.I32Eqz, wasm.BrIf):
		return append(code[:n-3], code[n-1])
	case endsWith(wasm.I64Eqz, wasm.I32Eqz):
		return append(code[:n-2], wasm.Instruction{Op: wasm.I64Const, Code: wasm.Code{}.I64(0)}, plain(wasm.I64Eq+1))
	case n >= 2 && endsWith(wasm.I32Eqz):
		for _, first := range []wasm.Op{wasm.I32Eq, wasm.I64Eq} {
			if op := code[n-2].Op; op.In(first, first+9) {
				return append(code[:n-2], plain(first+opposites[op-first]))
			}
		}
	}
	return code
}
