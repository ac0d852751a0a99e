package wasm

import (
	"bytes"
	"errors"
	"slices"
)

// Limits on a module's shape. They bound the memory that a few hostile bytes can claim.
const (
	maxSignatures = 4096
	MaxArity      = 64
	maxImports    = 256
	maxFuncs      = 100_000
	maxLocals     = 4096    // of one function
	maxAllLocals  = 2 << 20 // of all together
	maxTableSize  = 1 << 17
	maxGlobals    = 1024
	maxExports    = 4096
	maxSegments   = 1 << 17
	maxPages      = 1 << 16
)

// MaxFuncs is the most functions that a module may define.
const MaxFuncs = maxFuncs

var sectionOrder = []byte{
	sectionType, sectionImport, sectionFunction, sectionTable, sectionMemory, sectionGlobal,
	sectionExport, sectionStart, sectionElement, sectionDataCount, sectionCode, sectionData,
}

type decoder struct {
	reader
	Module
	hasMemory                bool
	bodies, locals, elements int
}

// Decode reads a module, which then aliases b. It drops custom sections and
// exported tables. Instructions are checked as they are read, by Instructions.
func Decode(b []byte) (*Module, error) {
	rest, ok := bytes.CutPrefix(b, []byte(magic))
	if !ok {
		return nil, errors.New("it is not WebAssembly")
	}
	d := decoder{reader: reader{rest: rest}}
	for expected := sectionOrder; len(d.rest) > 0; {
		id := d.byte()
		if i := slices.Index(expected, id); i >= 0 {
			expected = expected[i+1:]
		} else if id != sectionCustom {
			d.fail("section %d is out of order or not supported", id)
		}
		d.sized(func() { d.section(id) })
	}
	if d.bodies != len(d.Funcs) {
		d.fail("it has %d functions and %d bodies", len(d.Funcs), d.bodies)
	}
	if !d.hasMemory {
		d.fail("it has no memory")
	}
	if d.err != nil {
		return nil, d.err
	}
	return &d.Module, nil
}

func (d *decoder) section(id byte) {
	switch id {
	case sectionType:
		d.each("signatures", maxSignatures, d.signature)
	case sectionImport:
		d.each("imports", maxImports, d.importedFunc)
	case sectionFunction:
		d.each("functions", maxFuncs, func() { d.Funcs = append(d.Funcs, Func{Signature: d.signatureIndex()}) })
	case sectionTable:
		d.each("tables", 1, d.table)
	case sectionMemory:
		d.each("memories", 1, func() { d.Memory, d.hasMemory = d.limits(), true })
	case sectionGlobal:
		d.each("globals", maxGlobals, d.global)
	case sectionExport:
		d.each("exports", maxExports, d.export)
	case sectionStart:
		d.Start = new(d.funcIndex())
	case sectionElement:
		d.each("table segments", maxSegments, d.tableSegment)
	case sectionCode:
		d.each("bodies", len(d.Funcs), func() { d.sized(d.body) })
	case sectionData:
		d.each("data segments", maxSegments, d.dataSegment)
	default:
		d.rest = nil
	}
}

func (d *decoder) signatureIndex() uint32 { return d.index("signature", len(d.Signatures)) }
func (d *decoder) funcIndex() uint32      { return d.index("function", int(d.NumFuncs())) }

func (d *decoder) signature() {
	if d.byte() != funcTypeTag {
		d.fail("only function types are supported")
	}
	var s Signature
	d.each("parameters", MaxArity, func() { s.Params = append(s.Params, d.valueType()) })
	d.each("results", MaxArity, func() { s.Results = append(s.Results, d.valueType()) })
	d.Signatures = append(d.Signatures, s)
}

func (d *decoder) importedFunc() {
	module, name := d.name(), d.name()
	if ExportKind(d.byte()) != ExportFunc {
		d.fail("its import %.64q is not a function", module+"."+name)
	}
	d.Imports = append(d.Imports, Import{module, name, d.signatureIndex()})
}

func (d *decoder) limits() Limits {
	kind := d.byte()
	if kind > limitsMinMax {
		d.fail("shared and 64-bit memories are not supported")
	}
	l := Limits{d.u32(), maxPages}
	if kind == limitsMinMax {
		if l.Max = d.u32(); l.Max < l.Min {
			d.fail("a maximum size is below its minimum")
		}
	}
	return l
}

func (d *decoder) table() {
	if d.byte() != funcRefTag {
		d.fail("only a table of functions is supported")
	}
	if d.TableSize = d.limits().Min; d.TableSize > maxTableSize {
		d.fail("its table has %d entries, and the limit is %d", d.TableSize, maxTableSize)
	}
}

func (d *decoder) constant() Instruction {
	in := d.instruction(&d.Module, 0)
	if in.Op < I32Const || in.Op > F64Const || Op(d.byte()) != End {
		d.fail("an initial value is not a constant")
	}
	return in
}

func (d *decoder) global() {
	t, mutable := d.valueType(), d.index("kind of global", 2) == 1
	d.Globals = append(d.Globals, Global{t, mutable, d.constant().Code})
}

func (d *decoder) export() {
	e := Export{Name: d.name(), Kind: ExportKind(d.byte())}
	switch e.Kind {
	case ExportFunc:
		e.Index = d.funcIndex()
	case ExportMemory:
		e.Index = d.index("memory", 1)
	case ExportGlobal:
		e.Index = d.index("global", len(d.Globals))
	default:
		d.u32()
		return
	}
	d.Exports = append(d.Exports, e)
}

func (d *decoder) placement() uint32 {
	if d.u32() != 0 {
		d.fail("passive and declarative segments are not supported")
	}
	in := d.constant()
	if in.Op != I32Const {
		d.fail("a segment's offset is not an i32")
	}
	return uint32(in.Value)
}

func (d *decoder) tableSegment() {
	e := Elements{Offset: d.placement()}
	d.each("table entries", maxTableSize-d.elements, func() { e.Funcs = append(e.Funcs, d.funcIndex()) })
	if uint64(e.Offset)+uint64(len(e.Funcs)) > uint64(d.TableSize) {
		d.fail("a segment lies outside the table")
	}
	d.elements += len(e.Funcs)
	d.Elements = append(d.Elements, e)
}

func (d *decoder) dataSegment() {
	s := Data{Offset: d.placement(), Bytes: d.take(d.u32())}
	if uint64(s.Offset)+uint64(len(s.Bytes)) > uint64(d.Memory.Min)*PageSize {
		d.fail("a segment lies outside memory")
	}
	d.Data = append(d.Data, s)
}

func (d *decoder) body() {
	f := &d.Funcs[d.bodies]
	d.bodies++
	d.each("locals", maxLocals, func() {
		n, t := d.u32(), d.valueType()
		if n > uint32(min(maxLocals-len(f.Locals), maxAllLocals-d.locals)) {
			d.fail("it has too many locals")
			return
		}
		f.Locals = append(f.Locals, slices.Repeat([]Type{t}, int(n))...)
		d.locals += int(n)
	})
	f.Body = d.take(uint32(len(d.rest)))
}
