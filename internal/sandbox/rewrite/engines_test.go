package rewrite

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/sandbox/x64"
)

// An engine instantiates a module, whose one import, if it calls any, is mix.
type engine func(*wasm.Module) (_ api.Module, free func(), _ error)

var interpreter = wazeroEngine(wazero.NewRuntimeConfigInterpreter())

// compilers are those that a replica may use on this machine.
var compilers = func() map[string]engine {
	all := map[string]engine{"wazero": wazeroEngine(wazero.NewRuntimeConfigCompiler())}
	if x64.Supported() {
		all["x64"] = instantiateOwn
	}
	return all
}()

func mix(args []uint64) { args[0] = uint64(uint32(args[0]))*31 + args[1] }

func wazeroEngine(config wazero.RuntimeConfig) engine {
	return func(m *wasm.Module) (api.Module, func(), error) {
		ctx := context.Background()
		r := wazero.NewRuntimeWithConfig(ctx, config)
		ints := []api.ValueType{api.ValueTypeI32, api.ValueTypeI64}
		call := api.GoFunc(func(_ context.Context, args []uint64) { mix(args) })
		if _, err := r.NewHostModuleBuilder("host").NewFunctionBuilder().WithGoFunction(call, ints, ints[1:]).Export("mix").Instantiate(ctx); err != nil {
			return nil, nil, err
		}
		instance, err := r.Instantiate(ctx, m.Encode())
		return instance, func() { r.Close(ctx) }, err
	}
}

// An ownModule makes one of package x64 look like one of wazero's, as far as these tests look.
type ownModule struct {
	api.Module
	source    *wasm.Module
	guest     x64.Guest
	workspace *x64.Workspace
}

func instantiateOwn(source *wasm.Module) (api.Module, func(), error) {
	compiled, layout, err := x64.Compile(source)
	if err != nil {
		return nil, nil, err
	}
	code, codeErr := native.CopyOf(compiled)
	memory, err := x64.NewMemory()
	if err := errors.Join(codeErr, err); err != nil {
		return nil, nil, err
	}
	m := &ownModule{source: source}
	m.guest = x64.Guest{Code: code.Bytes(), Layout: &layout, Memory: memory, Host: m}
	if m.workspace, err = x64.Take(&m.guest); err != nil {
		return nil, nil, err
	}
	m.Resize(int(source.Memory.Min-meter.BasePages) * wasm.PageSize)
	for _, d := range source.Data {
		copy(memory.Bytes()[d.Offset-meter.Base:], d.Bytes)
	}
	for i, g := range source.Globals[:len(source.Globals)-meter.Globals] {
		if g.Mutable {
			m.global(uint32(i)).Set(source.InitialValue(uint32(i)))
		}
	}
	return m, func() {
		clear(m.workspace.Meters()[:meter.Stamps])
		m.workspace.Marked().Count = 0
		m.workspace.Release()
		memory.Close()
		code.Close()
	}, nil
}

func (m *ownModule) Import(_ int, args []uint64) {
	mix(args)
	poison(args[1:])
}

// poisonedSlots are the top of the stack, which ends where the list of marks begins.
const poisonedSlots = 4096

// poison stands for what another tenant has left in a workspace. A guest that reads any of it differs from the interpreter.
func poison(words []uint64) {
	garbage := rand.Uint64() | 0x0101010101010101
	for i := range words {
		words[i] = garbage
	}
}

func (m *ownModule) Resize(size int) {
	if err := m.guest.Memory.Resize(size); err != nil {
		panic(err)
	}
}

func (m *ownModule) export(name string) (index uint32, ok bool) {
	if i := slices.IndexFunc(m.source.Exports, func(e wasm.Export) bool { return e.Name == name }); i >= 0 {
		return m.source.Exports[i].Index, true
	}
	return 0, false
}

type ownFunction struct {
	api.Function
	m     *ownModule
	index uint32
}

func (m *ownModule) ExportedFunction(name string) api.Function {
	if index, ok := m.export(name); ok {
		return ownFunction{m: m, index: index}
	}
	return nil
}

func (f ownFunction) Call(_ context.Context, params ...uint64) ([]uint64, error) {
	w := f.m.workspace
	poison(unsafe.Slice((*uint64)(unsafe.Add(unsafe.Pointer(w.Marked()), -8*poisonedSlots)), poisonedSlots))
	poison(w.Args())
	copy(w.Args(), params)
	if err := w.Call(f.index); err != nil {
		return nil, errors.New("wasm error: " + err.Error())
	}
	results := slices.Clone(w.Args()[:len(f.m.source.SignatureOf(f.index).Results)])
	for i, t := range f.m.source.SignatureOf(f.index).Results {
		results[i] = significant(t, results[i])
	}
	return results, nil
}

type ownGlobal struct {
	api.MutableGlobal
	get func() uint64
	set func(uint64)
}

func (g ownGlobal) Get() uint64  { return g.get() }
func (g ownGlobal) Set(v uint64) { g.set(v) }

func globalAt[T int64 | uint64](t wasm.Type, p *T) ownGlobal {
	return ownGlobal{get: func() uint64 { return significant(t, uint64(*p)) }, set: func(v uint64) { *p = T(v) }}
}

func (m *ownModule) ExportedGlobal(name string) api.Global {
	index, _ := m.export(name)
	return m.global(index)
}

func (m *ownModule) global(index uint32) ownGlobal {
	all := m.source.Globals
	switch added := int(index) - (len(all) - meter.Globals); {
	case added == meter.Fuel:
		return globalAt(wasm.I64, m.workspace.Fuel())
	case added == meter.Credit:
		return globalAt(wasm.I64, m.workspace.Credit())
	case added == meter.Stack:
		return globalAt(wasm.I64, m.workspace.Stack())
	case !all[index].Mutable:
		return globalAt(all[index].Type, new(m.source.InitialValue(index)))
	}
	before := slices.DeleteFunc(slices.Clone(all[:index]), func(g wasm.Global) bool { return !g.Mutable })
	return globalAt(all[index].Type, m.workspace.Global(len(before)))
}

// clearMarks does what the host does between runs.
func clearMarks(m api.Module, meters []byte) {
	clear(meters[:meter.SavedGlobals])
	if own, ok := m.(*ownModule); ok {
		own.workspace.Marked().Count = 0
	}
}

// memoryOf returns a rewritten module's meters, without the stamps, and a guest's memory. An original has no meters.
func memoryOf(m api.Module, rewritten bool) (meters, guest []byte) {
	if own, ok := m.(*ownModule); ok {
		meters = own.workspace.Meters()[:meter.Stamps]
		list := own.workspace.Marked()
		listed := slices.Compact(slices.Sorted(slices.Values(list.Blocks[:list.Count])))
		if len(listed) != int(list.Count) || len(listed) != bytes.Count(meters[:meter.SavedGlobals], []byte{1}) ||
			slices.ContainsFunc(listed, func(block uint32) bool { return meters[block] != 1 }) {
			panic("the list of marks differs from the marks")
		}
		return meters, own.guest.Memory.Bytes()
	}
	b, _ := m.Memory().Read(0, m.Memory().Size())
	if !rewritten {
		return nil, b
	}
	return b[:meter.Stamps], b[meter.Base:]
}
