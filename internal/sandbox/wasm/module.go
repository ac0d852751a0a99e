// Package wasm reads and writes the part of the WebAssembly binary format that
// the sandbox can meter and reset: version 1 with sign extension, saturating
// conversions, multiple values, memory.copy and memory.fill. Tables are constant.
//
// Decode refuses everything else by name, bounds what it allocates, and checks
// every index, so that a module can't refer to anything that is appended to it
// later. It leaves type checking to the engine.
package wasm

import "encoding/binary"

// PageSize is the unit of memory, in bytes.
const PageSize = 64 << 10

// A Type is the type of a value.
type Type byte

const (
	I32 Type = 0x7f
	I64 Type = 0x7e
	F32 Type = 0x7d
	F64 Type = 0x7c
)

// A Signature is the type of a function.
type Signature struct{ Params, Results []Type }

// A Module has one memory and at most one table, and imports only functions.
type Module struct {
	Signatures []Signature
	Imports    []Import
	Funcs      []Func // numbered after the imports
	TableSize  uint32
	Memory     Limits
	Globals    []Global
	Exports    []Export
	Start      *uint32
	Elements   []Elements
	Data       []Data
}

// An Import is a function of the host.
type Import struct {
	Module, Name string
	Signature    uint32
}

// A Func is a function of the module.
type Func struct {
	Signature uint32
	Locals    []Type // numbered after the parameters
	Body      Code   // with its final End
	Idioms    []Idiom
	Span      int64 // once it is rewritten: its instructions, times the most values that it may hold at once
}

// An Idiom tells a compiler what some of a body's instructions amount to. It is not encoded, so no module can bring its own.
// A function's are in order, and don't overlap. Package meter has the kinds.
type Idiom struct {
	Kind     uint8
	N        uint32
	From, To uint32 // offsets in the body
}

// Limits are the sizes of a memory, in pages.
type Limits struct{ Min, Max uint32 }

// A Global is a variable outside memory.
type Global struct {
	Type    Type
	Mutable bool
	Init    Code // one constant instruction
}

// An Export names a function, the memory or a global.
type Export struct {
	Name  string
	Kind  ExportKind
	Index uint32
}

// An ExportKind says what an Export's index counts.
type ExportKind byte

const (
	ExportFunc   ExportKind = 0
	ExportMemory ExportKind = 2
	ExportGlobal ExportKind = 3
)

// Elements are functions placed in the table.
type Elements struct {
	Offset uint32
	Funcs  []uint32
}

// Data is bytes placed in memory.
type Data struct {
	Offset uint32
	Bytes  []byte
}

// NumFuncs counts the functions, imports included.
func (m *Module) NumFuncs() uint32 { return uint32(len(m.Imports) + len(m.Funcs)) }

// SignatureOf returns the signature of function f.
func (m *Module) SignatureOf(f uint32) Signature {
	if int(f) < len(m.Imports) {
		return m.Signatures[m.Imports[f].Signature]
	}
	return m.Signatures[m.Funcs[int(f)-len(m.Imports)].Signature]
}

// InitialValue returns the bits of a global's constant.
func (m *Module) InitialValue(global uint32) uint64 {
	r := reader{rest: m.Globals[global].Init}
	return r.instruction(m, 0).Bits()
}

// AddSignature appends a signature and returns its index.
func (m *Module) AddSignature(s Signature) uint32 {
	m.Signatures = append(m.Signatures, s)
	return uint32(len(m.Signatures) - 1)
}

// AddFunc appends a function, ends its body, and returns its index.
func (m *Module) AddFunc(s Signature, locals []Type, body Code) uint32 {
	m.Funcs = append(m.Funcs, Func{Signature: m.AddSignature(s), Locals: locals, Body: body.Op(End)})
	return m.NumFuncs() - 1
}

// AddGlobal appends a global and returns its index.
func (m *Module) AddGlobal(g Global) uint32 {
	m.Globals = append(m.Globals, g)
	return uint32(len(m.Globals) - 1)
}

const (
	magic        = "\x00asm\x01\x00\x00\x00"
	funcTypeTag  = 0x60
	funcRefTag   = 0x70
	limitsMin    = 0
	limitsMinMax = 1
)

const (
	sectionCustom = iota
	sectionType
	sectionImport
	sectionFunction
	sectionTable
	sectionMemory
	sectionGlobal
	sectionExport
	sectionStart
	sectionElement
	sectionCode
	sectionData
	sectionDataCount
)

// Encode returns the module in the binary format.
func (m *Module) Encode() []byte {
	b := []byte(magic)
	b = section(b, sectionType, m.Signatures, func(b []byte, s Signature) []byte {
		return vector(vector(append(b, funcTypeTag), s.Params, appendType), s.Results, appendType)
	})
	b = section(b, sectionImport, m.Imports, func(b []byte, i Import) []byte {
		return appendU32(append(appendSized(appendSized(b, i.Module), i.Name), byte(ExportFunc)), i.Signature)
	})
	b = section(b, sectionFunction, m.Funcs, func(b []byte, f Func) []byte { return appendU32(b, f.Signature) })
	b = section(b, sectionTable, []uint32{m.TableSize}, func(b []byte, size uint32) []byte {
		return appendU32(append(b, funcRefTag, limitsMin), size)
	})
	b = section(b, sectionMemory, []Limits{m.Memory}, func(b []byte, l Limits) []byte {
		return appendU32(appendU32(append(b, limitsMinMax), l.Min), l.Max)
	})
	b = section(b, sectionGlobal, m.Globals, appendGlobal)
	b = section(b, sectionExport, m.Exports, func(b []byte, e Export) []byte {
		return appendU32(append(appendSized(b, e.Name), byte(e.Kind)), e.Index)
	})
	if m.Start != nil {
		b = appendSized(append(b, sectionStart), appendU32(nil, *m.Start))
	}
	b = section(b, sectionElement, m.Elements, func(b []byte, e Elements) []byte {
		return vector(appendPlacement(b, e.Offset), e.Funcs, appendU32)
	})
	b = section(b, sectionCode, m.Funcs, appendFunc)
	return section(b, sectionData, m.Data, func(b []byte, d Data) []byte {
		return appendSized(appendPlacement(b, d.Offset), d.Bytes)
	})
}

func section[T any](b []byte, id byte, items []T, add func([]byte, T) []byte) []byte {
	return appendSized(append(b, id), vector(nil, items, add))
}

func vector[T any](b []byte, items []T, add func([]byte, T) []byte) []byte {
	b = appendU32(b, uint32(len(items)))
	for _, item := range items {
		b = add(b, item)
	}
	return b
}

func appendGlobal(b []byte, g Global) []byte {
	var mutable byte
	if g.Mutable {
		mutable = 1
	}
	return append(append(b, byte(g.Type), mutable), g.Init.Op(End)...)
}

func appendFunc(b []byte, f Func) []byte {
	locals := vector(nil, f.Locals, func(b []byte, t Type) []byte { return append(b, 1, byte(t)) })
	b = appendU32(b, uint32(len(locals)+len(f.Body)))
	return append(append(b, locals...), f.Body...)
}

// appendPlacement starts an active segment of the only table or memory.
func appendPlacement(b []byte, offset uint32) []byte {
	return Code(append(b, 0)).I32(int32(offset)).Op(End)
}

func appendType(b []byte, t Type) []byte  { return append(b, byte(t)) }
func appendU32(b []byte, v uint32) []byte { return binary.AppendUvarint(b, uint64(v)) }

func appendSized[T string | []byte](b []byte, s T) []byte {
	return append(appendU32(b, uint32(len(s))), s...)
}
