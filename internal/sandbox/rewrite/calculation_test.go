package rewrite

import (
	"slices"

	"meridian/internal/sandbox/wasm"
)

// A term is a piece of generated code: its parts, then its own instructions. Code is kept as a tree so that it can be shrunk.
type term struct {
	gives wasm.Type // or statement, or glue
	parts []*term
	code  wasm.Code
}

const (
	glue      wasm.Type = iota // can't be taken out of its place
	statement                  // leaves the stack as it was
)

var valueTypes = []wasm.Type{wasm.I32, wasm.I64, wasm.F32, wasm.F64}

func termOf(gives wasm.Type, code wasm.Code, parts ...*term) *term { return &term{gives, parts, code} }
func glueOf(code wasm.Code, parts ...*term) *term                  { return &term{glue, parts, code} }
func do(op wasm.Op, immediates ...uint32) wasm.Code                { return wasm.Code{}.Op(op, immediates...) }

// The functions of a calculation's module.
const (
	funcHost  = iota // takes an i32 and an i64, and gives an i64
	funcEmpty        // like every call, it sends registers to the frame
	funcWide         // takes more values than fit in registers, and gives them in reverse
	funcNaN32
	funcNaN64
	funcMain
)

var wideTypes = slices.Repeat(valueTypes, 5)

// A calculation is a function that leans on what the engine's compiler is clever about: patterns of instructions that it
// merges, and more live values than it has registers.
type calculation struct {
	params, locals []wasm.Type
	blocks         []wasm.Signature // of those with parameters, or several results
	body           *term
	data           []byte
	fixed          [4]uint64 // the immutable globals
	inputs         [][]uint64
}

// module encodes the calculation. With oneNaN, arithmetic is followed by a call that does to a NaN what the rewriter promises to.
func (c *calculation) module(oneNaN bool) []byte {
	m := &wasm.Module{Memory: wasm.Limits{Min: 1, Max: 2}, TableSize: 4, Data: []wasm.Data{{Bytes: c.data}}}
	for _, t := range append(slices.Clone(valueTypes), wasm.I32) { // the last counts turns
		m.AddGlobal(wasm.Global{Type: t, Mutable: true, Init: constantOf(t, 0)})
	}
	for i, t := range valueTypes {
		m.AddGlobal(wasm.Global{Type: t, Init: constantOf(t, c.fixed[i])})
	}
	m.Imports = []wasm.Import{{Module: "host", Name: "mix", Signature: m.AddSignature(wasm.Signature{Params: valueTypes[:2], Results: valueTypes[1:2]})}}
	m.AddFunc(wasm.Signature{}, nil, nil)
	wide, reverse := wasm.Signature{Params: wideTypes}, wasm.Code{}
	for i, t := range slices.Backward(wideTypes) {
		wide.Results, reverse = append(wide.Results, t), reverse.Get(uint32(i))
	}
	m.AddFunc(wide, nil, reverse)
	unlessNaN := func(eq wasm.Op) wasm.Code {
		return wasm.Code{}.Get(0).Get(0).Get(0).Op(eq).Op(wasm.BrIf, 0).Op(wasm.Drop)
	}
	m.AddFunc(wasm.Signature{Params: valueTypes[2:3], Results: valueTypes[2:3]}, nil, unlessNaN(wasm.F32Eq).F32(nan32))
	m.AddFunc(wasm.Signature{Params: valueTypes[3:], Results: valueTypes[3:]}, nil, unlessNaN(wasm.F64Eq).F64(nan64))
	m.Signatures = append(m.Signatures, c.blocks...) // each function so far has one of its own
	m.AddFunc(wasm.Signature{Params: c.params, Results: []wasm.Type{c.body.gives}}, c.locals, c.body.appendTo(nil, oneNaN))
	m.Elements = []wasm.Elements{{Funcs: []uint32{funcEmpty, funcEmpty, funcWide}}}
	m.Exports = []wasm.Export{{Name: "entry", Index: funcEmpty}, {Name: "main", Index: funcMain}}
	for i, name := range globalNames {
		m.Exports = append(m.Exports, wasm.Export{Name: name, Kind: wasm.ExportGlobal, Index: uint32(i)})
	}
	return m.Encode()
}

var globalNames = []string{"i32", "i64", "f32", "f64", "turns"}

func (t *term) appendTo(c wasm.Code, oneNaN bool) wasm.Code {
	for _, part := range t.parts {
		c = part.appendTo(c, oneNaN)
	}
	if c = append(c, t.code...); oneNaN && len(t.code) == 1 {
		switch op := wasm.Op(t.code[0]); {
		case op.In(wasm.F32Ceil, wasm.F32Max), op == wasm.F32DemoteF64:
			c = c.Op(wasm.Call, funcNaN32)
		case op.In(wasm.F64Ceil, wasm.F64Max), op == wasm.F64PromoteF32:
			c = c.Op(wasm.Call, funcNaN64)
		}
	}
	return c
}

// shrink makes the term smaller, in every single step that keeps fails true. It reports whether it found one.
func (t *term) shrink(fails func() bool) (shrunk bool) {
	var smaller []*term
	if t.gives == statement {
		smaller = append(smaller, termOf(statement, nil))
	} else if t.gives != glue && len(t.parts) > 0 {
		smaller = append(smaller, termOf(t.gives, constantOf(t.gives, 0)), termOf(t.gives, constantOf(t.gives, 1)))
	}
	for below := slices.Clone(t.parts); t.gives != glue && len(below) > 0 && len(smaller) < 8; below = append(below[1:], below[0].parts...) {
		if below[0].gives == t.gives {
			smaller = append(smaller, below[0])
		}
	}
	if was := *t; len(t.parts)+len(t.code) > 0 {
		for _, s := range smaller {
			if *t = *s; fails() {
				t.shrink(fails)
				return true
			}
		}
		*t = was
	}
	for _, part := range t.parts {
		shrunk = part.shrink(fails) || shrunk
	}
	return shrunk
}

func constantOf(t wasm.Type, bits uint64) (c wasm.Code) {
	switch t {
	case wasm.I32:
		return c.I32(int32(bits))
	case wasm.I64:
		return c.I64(int64(bits))
	case wasm.F32:
		return c.F32(uint32(bits))
	}
	return c.F64(bits)
}
