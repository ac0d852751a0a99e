// Package rewrite makes an untrusted module meter itself and record what it changes.
//
// The rewritten module computes what the original does, except that:
//
//   - It pays for each instruction from the global Fuel before running it, and
//     traps at the next call or loop once that is negative. Stack bounds what
//     can run meanwhile: see frame.go.
//   - It also pays for the loads, and the code, that would miss a small cache.
//   - Each call takes an upper bound of its native frame from the global Stack,
//     and traps if that is negative, long before the engine's stack is full. So
//     the depth reached doesn't depend on the engine's compiler.
//   - Arithmetic gives one NaN, where processors differ.
//   - Each write to memory sets a mark, so that the host can undo only those.
//   - Its entry first puts its globals back to what Save saw, and fills Stack.
//
// The guest can't reach any of this. The globals, locals and functions that are
// added have indices that package wasm refuses in the original. The marks lie
// below Base, which is added to every address that the guest uses, in a way that
// can't wrap around. Package meter has that layout.
package rewrite

import (
	"errors"
	"fmt"
	"slices"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// The exports that are added.
const (
	Fuel   = "sandbox.fuel"   // an i64 global
	Stack  = "sandbox.stack"  // an i64 global
	Credit = "sandbox.credit" // an i64 global: fuel that only surcharges may use
	Start  = "sandbox.start"  // the original's start function, if it had one
	Save   = "sandbox.save"   // a function that records the globals
)

// added holds the indices of what the rewritten code refers to.
type added struct {
	fuel, stack, credit uint32 // globals
	code                codeModel
	copy, fill, grow    uint32 // functions
}

// Module rewrites m in place; entry names an exported function.
//
// The memory's declared maximum is one page above what the guest can grow it to.
// The host needs that page to shrink it again.
func Module(m *wasm.Module, entry string) error {
	if m.Memory.Min > meter.MaxMemory/wasm.PageSize {
		return fmt.Errorf("it starts with %d MiB of memory, and the limit is %d", (uint64(m.Memory.Min)+15)/16, meter.MaxMemory>>20)
	}
	save, restore, err := saveAndRestore(m.Globals)
	if err != nil {
		return err
	}
	if m.Start != nil {
		// It becomes an export, so the engine won't check this.
		if s := m.SignatureOf(*m.Start); len(s.Params)+len(s.Results) > 0 {
			return errors.New("its start function has parameters or results")
		}
	}
	// Until the bodies are done, m must have nothing that the guest may not name.
	globals, funcs := uint32(len(m.Globals)), m.NumFuncs()
	a := added{
		fuel: globals + meter.Fuel, stack: globals + meter.Stack, credit: globals + meter.Credit,
		code: codeModel{globals + meter.Clock, globals + meter.FreeUntil, globals + meter.Below},
		copy: funcs, fill: funcs + 1, grow: funcs + 2,
	}
	if err := rewriteBodies(m, a); err != nil {
		return err
	}
	maxPages := min(m.Memory.Max, meter.MaxMemory/wasm.PageSize) + meter.BasePages
	a.addTo(m, maxPages)
	if err := wrapEntry(m, entry, a.emptyCodeCache(restore).I64(meter.MaxStack).Op(wasm.GlobalSet, a.stack)); err != nil {
		return err
	}
	m.Exports = append(m.Exports, wasm.Export{Name: Save, Index: m.AddFunc(wasm.Signature{}, nil, save)})
	if m.Start != nil {
		m.Exports = append(m.Exports, wasm.Export{Name: Start, Index: *m.Start})
		m.Start = nil
	}
	m.Memory = wasm.Limits{Min: m.Memory.Min + meter.BasePages, Max: maxPages + 1}
	for i := range m.Data {
		m.Data[i].Offset += meter.Base
	}
	return nil
}

// A FuncError says which function a module is refused for.
type FuncError struct {
	Index int
	Cause error
}

func (e FuncError) Error() string { return fmt.Sprintf("function %d: %v", e.Index, e.Cause) }
func (e FuncError) Unwrap() error { return e.Cause }

func rewriteBodies(m *wasm.Module, a added) error {
	var total budget
	var mutableGlobals int
	for _, g := range m.Globals {
		if g.Mutable {
			mutableGlobals++
		}
	}
	anchors := findAnchors(m)
	for i, f := range m.Funcs {
		rewritten, size, err := rewriteFunc(m, a, anchors, mutableGlobals, i, f)
		if err == nil {
			err = total.spend(size)
		}
		if err != nil {
			return FuncError{len(m.Imports) + i, err}
		}
		m.Funcs[i] = rewritten
	}
	return nil
}

// saveAndRestore returns code that copies the mutable globals to memory, and back.
func saveAndRestore(globals []wasm.Global) (save, restore wasm.Code, err error) {
	var n uint32
	for i, g := range globals {
		if !g.Mutable {
			continue
		}
		if n == meter.MaxMutableGlobals {
			return nil, nil, fmt.Errorf("it has more than %d mutable globals", meter.MaxMutableGlobals)
		}
		nth, at := wasm.Op(wasm.I32-g.Type), meter.SavedGlobals+8*n // types and opcodes have one order
		save = save.I32(0).Op(wasm.GlobalGet, uint32(i)).Access(wasm.I32Store+nth, at)
		restore = restore.I32(0).Access(wasm.I32Load+nth, at).Op(wasm.GlobalSet, uint32(i))
		n++
	}
	return save, restore, nil
}

// wrapEntry makes the export named entry run prologue first.
func wrapEntry(m *wasm.Module, entry string, prologue wasm.Code) error {
	i := slices.IndexFunc(m.Exports, func(e wasm.Export) bool { return e.Name == entry && e.Kind == wasm.ExportFunc })
	if i < 0 {
		return fmt.Errorf("it exports no function %s", entry)
	}
	export := &m.Exports[i]
	signature, body := m.SignatureOf(export.Index), prologue
	for param := range signature.Params {
		body = body.Get(uint32(param))
	}
	export.Index = m.AddFunc(signature, nil, body.Op(wasm.Call, export.Index))
	return nil
}
