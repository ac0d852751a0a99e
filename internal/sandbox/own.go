package sandbox

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/sandbox/x64"
)

// An ownOutline is what is kept beside the code of package x64.
type ownOutline struct {
	Layout  x64.Layout
	Imports []wasm.Import
	Exports map[string]uint32 // the functions
	Memory  wasm.Limits
	Globals []uint64    // the first values of the mutable ones
	Data    []wasm.Data // unless there is a snapshot
}

// maxTrace is how many functions of a trap's stack are logged.
const maxTrace = 30

// buildOwn is the compiler of package x64.
func buildOwn(m *wasm.Module, a *artifact, initialise func(executable) error) ([]byte, error) {
	machineCode, layout, err := x64.Compile(m)
	if err != nil {
		return nil, compilerError{err}
	}
	o := &ownOutline{Layout: layout, Imports: m.Imports, Exports: map[string]uint32{}, Memory: m.Memory, Data: m.Data}
	for _, e := range m.Exports {
		if e.Kind == wasm.ExportFunc {
			o.Exports[e.Name] = e.Index
		}
	}
	for i, g := range m.Globals[:len(m.Globals)-meter.Globals] {
		if g.Mutable {
			o.Globals = append(o.Globals, m.InitialValue(uint32(i)))
		}
	}
	code, err := native.CopyOf(machineCode)
	if err != nil {
		return nil, err
	}
	defer code.Close()
	if err := initialise(o.open(code)); err != nil {
		return nil, err
	}
	o.Memory, o.Data = m.Memory, m.Data
	a.Own, a.ModuleHeap, a.InstanceHeap = o, heapPerOwnModule+8*len(layout.Starts)+dataBytes(m), heapPerInstance
	return machineCode, nil
}

const heapPerOwnModule = 16 << 10

// ownCode is an executable.
type ownCode struct {
	*ownOutline
	code    []byte
	imports []hostFunc
	handle  uint32
}

func (o *ownOutline) open(code *native.Code) *ownCode {
	c := &ownCode{ownOutline: o, code: code.Bytes(), handle: o.Exports[exportHandle]}
	for _, i := range o.Imports {
		c.imports = append(c.imports, imports[i.Module][i.Name])
	}
	return c
}

// An ownRunner has a workspace only while it runs.
type ownRunner struct {
	*ownCode
	p         *instance
	guest     x64.Guest
	workspace *x64.Workspace
}

func (c *ownCode) exports(function string) bool {
	_, found := c.Exports[function]
	return found
}

func (c *ownCode) instantiate(p *instance) (runner, func(), error) {
	memory, err := x64.NewMemory()
	if err != nil {
		return nil, nil, err
	}
	if err := memory.Resize(int(c.Memory.Min-meter.BasePages) * wasm.PageSize); err != nil {
		memory.Close()
		return nil, nil, err
	}
	p.memory.guest = memory.Bytes()
	for _, d := range c.Data {
		copy(p.memory.guest[d.Offset-meter.Base:], d.Bytes)
	}
	r := &ownRunner{ownCode: c, p: p}
	r.guest = x64.Guest{Code: c.code, Layout: &c.Layout, Memory: memory, Host: r}
	return r, memory.Close, nil
}

func (r *ownRunner) begin(fuel, credit int64) (err error) {
	if r.workspace, err = x64.Take(&r.guest); err != nil {
		return err
	}
	*r.workspace.Fuel(), *r.workspace.Credit() = fuel, credit
	m := &r.p.memory
	m.meters, m.marked = r.workspace.Meters(), r.workspace.Marked()
	if m.image == nil { // it is yet to be initialised
		for i, bits := range r.Globals {
			*r.workspace.Global(i) = bits
		}
		clear(m.savedGlobals())
	}
	return nil
}

func (r *ownRunner) end() {
	r.workspace.Release()
	r.workspace, r.p.memory.meters, r.p.memory.marked = nil, nil, nil
}

func (r *ownRunner) call(export string) (h *halt) {
	w, function := r.workspace, r.handle
	if export != exportHandle {
		var found bool
		if function, found = r.Exports[export]; !found {
			return nil
		}
	}
	defer func() {
		if r.p.aborted { // any other panic is this replica's trouble, and must never become a service's outcome
			recover()
			h = &halt{stack: w.Trace(maxTrace)}
		}
	}()
	*w.Stack(), w.Args()[0] = meter.MaxStack, r.p.args[0]
	if err := w.Call(function); err != nil {
		if h = (&halt{err.Error(), *w.Stack() < 0, err == x64.StackOverflow, w.Trace(maxTrace)}); h.tooDeep || h.overflowed {
			w.FreeStack()
		}
		return h
	}
	r.p.args[0] = w.Args()[0]
	return nil
}

// Import implements x64.Host.
func (r *ownRunner) Import(nth int, args []uint64) { r.p.serve(&r.imports[nth], args) }

// Resize implements x64.Host.
func (r *ownRunner) Resize(size int) {
	if r.p.trouble = r.resize(size); r.p.trouble != nil {
		r.p.abort(r.p.trouble)
	}
}

func (r *ownRunner) resize(size int) error {
	err := r.guest.Memory.Resize(size)
	r.p.memory.guest = r.guest.Memory.Bytes()
	return err
}

func (r *ownRunner) shrink(size int) error { return r.resize(size) }
func (r *ownRunner) fuel() int64           { return *r.workspace.Fuel() }
func (r *ownRunner) setFuel(fuel int64)    { *r.workspace.Fuel() = fuel }
func (r *ownRunner) credit() int64         { return *r.workspace.Credit() }
func (r *ownRunner) bytes() int            { return 0 }
