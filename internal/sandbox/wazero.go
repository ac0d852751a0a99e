package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
	"meridian/internal/sandbox/wasm"
)

// A wazeroOutline is what is kept beside wazero's machine code. To open that, wazero is given the module with an empty body
// for each function, and the real code is then put in place of the outline's.
type wazeroOutline struct {
	Offsets          []int // of each function in the code
	Module, Compiled []byte
}

// What wazero allocates, in bytes, at most.
const (
	heapPerOutlineByte = 64
	heapPerElement     = 64 // of an instance's table
	heapPerModule      = 256 << 10
)

// buildWithWazero is the compiler of wazero.
func buildWithWazero(m *wasm.Module, a *artifact, initialise func(executable) error) ([]byte, error) {
	c, err := compileWithWazero(m.Encode(), wazero.NewRuntimeConfigCompiler())
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(c)
	fields, err := native.FieldsOf(c.module)
	if err == nil {
		err = initialise(c)
	}
	if err != nil {
		return nil, err
	}
	for i, f := range m.Funcs {
		m.Funcs[i] = wasm.Func{Signature: f.Signature, Body: wasm.Code{}.Op(wasm.Unreachable).Op(wasm.End)}
	}
	a.Wazero = &wazeroOutline{Offsets: *fields.Offsets, Module: m.Encode()}
	a.ModuleHeap = heapPerModule + dataBytes(m)
	a.InstanceHeap = heapPerInstance + 8*(int(m.TableSize)+len(m.Funcs)) + 24*len(m.Data)
	for _, e := range m.Elements {
		a.InstanceHeap += heapPerElement * len(e.Funcs)
	}
	m.Data = nil
	a.ModuleHeap += heapPerOutlineByte * len(m.Encode())
	_, err = compileOutline(a.Wazero.Module, &a.Wazero.Compiled)
	return bytes.Clone(*fields.Code), err
}

// compileOutline runs the compiler only if *saved is empty, and then fills that.
func compileOutline(outline []byte, saved *[]byte) (*wazeroCode, error) {
	cache, err := native.CacheIn(saved)
	if err != nil {
		return nil, err
	}
	return compileWithWazero(outline, wazero.NewRuntimeConfigCompiler().WithCompilationCache(cache))
}

// open returns an executable, and a function that closes the code once nothing runs it.
func (o *wazeroOutline) open(code *native.Code) (*wazeroCode, func(), error) {
	saved := o.Compiled
	c, err := compileOutline(o.Module, &saved)
	saved = nil // the runtime keeps its address
	if err != nil {
		return nil, nil, err
	}
	fields, err := native.FieldsOf(c.module)
	if err != nil {
		return nil, nil, err
	}
	return c, fields.Replace(code, o.Offsets), nil
}

// wazeroCode is an executable. Each has a runtime of its own, so that the garbage collector can free it.
type wazeroCode struct {
	runtime wazero.Runtime
	module  wazero.CompiledModule
}

// compileWithWazero compiles a rewritten module. It does so on one goroutine,
// though several would be faster, so that a module that makes the compiler panic
// is refused and doesn't stop the process.
//
// The config must name the compiler. Left to choose, wazero falls back on its
// interpreter where it can't map code, and that gives other outcomes.
func compileWithWazero(code []byte, config wazero.RuntimeConfig) (_ *wazeroCode, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = blame(compilerFailed(cause))
		}
	}()
	ctx := context.Background()
	r := newRuntime(ctx, config.WithDebugInfoEnabled(false))
	if err := provideImports(ctx, r); err != nil {
		return nil, err
	}
	module, err := r.CompileModule(ctx, code)
	if err != nil {
		return nil, blame(err)
	}
	return &wazeroCode{r, module}, nil
}

// validate has wazero check a module, so that all machines accept the same ones. wazero has no way to do only that, but
// between checking a module and compiling it, it asks for listeners.
func validate(code []byte) (err error) {
	errValid := errors.New("valid")
	defer func() {
		if cause := recover(); cause != nil && cause != errValid {
			err = compilerFailed(cause)
		}
	}()
	stop := experimental.FunctionListenerFactoryFunc(func(api.FunctionDefinition) experimental.FunctionListener { panic(errValid) })
	ctx := experimental.WithFunctionListenerFactory(context.Background(), stop)
	_, err = wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter().WithDebugInfoEnabled(false)).CompileModule(ctx, code)
	return err
}

var firstRuntime sync.Once

// newRuntime makes a process's first runtime with a compiler alone, because that stores wazero's version in a global that has no lock.
func newRuntime(ctx context.Context, config wazero.RuntimeConfig) (r wazero.Runtime) {
	create := func() { r = wazero.NewRuntimeWithConfig(ctx, config) }
	if firstRuntime.Do(create); r == nil {
		create()
	}
	return r
}

func compilerFailed(cause any) error {
	if err, ok := cause.(error); ok {
		return fmt.Errorf("the compiler failed on it: %w", err)
	}
	return fmt.Errorf("the compiler failed on it: %v", cause)
}

// blame calls wazero's error on a valid module its own failure, unless the system has refused something.
func blame(err error) error {
	if errors.As(err, new(syscall.Errno)) {
		return fmt.Errorf("this machine can't map compiled code: %w", err)
	}
	return compilerError{err}
}

// provideImports makes the imports available to the modules of r.
func provideImports(ctx context.Context, r wazero.Runtime) error {
	for module, funcs := range imports {
		b := r.NewHostModuleBuilder(module)
		for name, f := range funcs {
			s := f.signature.parse()
			call := api.GoFunc(func(ctx context.Context, args []uint64) {
				r := ctx.(*wazeroRunner)
				r.noteSize()
				r.p.serve(&f, args)
			})
			b.NewFunctionBuilder().WithGoFunction(call, engineTypes(s.Params), engineTypes(s.Results)).Export(name)
		}
		if _, err := b.Instantiate(ctx); err != nil {
			return err
		}
	}
	return nil
}

func engineTypes(types []wasm.Type) (converted []api.ValueType) {
	for _, t := range types {
		converted = append(converted, api.ValueType(t))
	}
	return converted
}

// A wazeroRunner is also the context of its calls, which wazero hands to each import.
type wazeroRunner struct {
	context.Context
	p                               *instance
	module                          api.Module
	memory                          *wazeroMemory
	handle                          api.Function
	nativeStack                     reflect.Value
	fuelLeft, stackLeft, creditLeft api.MutableGlobal
}

// A wazeroMemory is mapped at its largest size, with the meters before it. So growing neither moves nor fails.
type wazeroMemory struct {
	mapping  []byte
	size     int // of the guest's part
	shrinkTo int // or -1
}

// Allocate implements experimental.MemoryAllocator.
func (m *wazeroMemory) Allocate(_, _ uint64) experimental.LinearMemory { return m }

// Reallocate implements experimental.LinearMemory.
func (m *wazeroMemory) Reallocate(size uint64) []byte {
	if m.size = int(size - meter.Base); m.shrinkTo >= 0 {
		m.size = m.shrinkTo
	}
	return m.mapping[:meter.Base+m.size]
}

// Free implements experimental.LinearMemory. The mapping outlives wazero's use of it.
func (m *wazeroMemory) Free() {}

func (c *wazeroCode) exports(function string) bool {
	return c.module.ExportedFunctions()[function] != nil
}

func (c *wazeroCode) instantiate(p *instance) (runner, func(), error) {
	mapping, err := reserve(meter.Base + MaxMemory)
	if err != nil {
		return nil, nil, err
	}
	memory := &wazeroMemory{mapping: mapping, shrinkTo: -1}
	ctx := experimental.WithMemoryAllocator(context.Background(), memory)
	module, err := c.runtime.InstantiateModule(ctx, c.module, wazero.NewModuleConfig().WithName("").WithStartFunctions())
	if err != nil {
		_ = unix.Munmap(mapping) // fails only if it isn't mapped
		return nil, nil, blame(err)
	}
	free := func() {
		_ = module.Close(ctx) // it has no files to fail on
		_ = unix.Munmap(mapping)
	}
	r := &wazeroRunner{
		Context: context.Background(), p: p, module: module, memory: memory,
		fuelLeft:   module.ExportedGlobal(rewrite.Fuel).(api.MutableGlobal),
		creditLeft: module.ExportedGlobal(rewrite.Credit).(api.MutableGlobal),
		stackLeft:  module.ExportedGlobal(rewrite.Stack).(api.MutableGlobal),
	}
	p.memory.meters = mapping[:meter.Base]
	r.renewHandle()
	r.noteSize()
	return r, free, nil
}

// noteSize follows each run of the guest's code, which may have grown its memory.
func (r *wazeroRunner) noteSize() { r.p.memory.guest = r.memory.mapping[meter.Base:][:r.memory.size] }

// renewHandle also lets go of the native stack, which wazero keeps at the largest that it has been. wazero has
// no way to ask for that size, so it is read from a field. A test fails if that stops working.
func (r *wazeroRunner) renewHandle() {
	r.handle = r.module.ExportedFunction(exportHandle)
	r.nativeStack = reflect.Indirect(reflect.ValueOf(r.handle)).FieldByName("stack")
}

func (r *wazeroRunner) begin(fuel, credit int64) error {
	r.setFuel(fuel)
	r.creditLeft.Set(uint64(credit))
	return nil
}

func (r *wazeroRunner) credit() int64      { return int64(r.creditLeft.Get()) }
func (r *wazeroRunner) end()               {}
func (r *wazeroRunner) fuel() int64        { return int64(r.fuelLeft.Get()) }
func (r *wazeroRunner) setFuel(fuel int64) { r.fuelLeft.Set(uint64(fuel)) }

func (r *wazeroRunner) bytes() int {
	own := meter.TagsBytes + r.memory.size/meter.BlockSize
	if r.nativeStack.Kind() == reflect.Slice {
		own += r.nativeStack.Len()
	}
	return own
}

func (r *wazeroRunner) call(export string) *halt {
	f := r.handle
	if export != exportHandle { // which fills Stack by itself
		if f = r.module.ExportedFunction(export); f == nil {
			return nil
		}
		r.stackLeft.Set(meter.MaxStack)
	}
	err := f.CallWithStack(r, r.p.args[:])
	r.noteSize()
	switch {
	case r.overflowed(err):
		return &halt{overflowed: true}
	case err == nil:
		return nil
	case r.p.aborted:
		return &halt{stack: stackOf(err)}
	case !strings.HasPrefix(err.Error(), "wasm error: "):
		// wazero also catches the panics of a Host. They are this replica's trouble, and must never become a service's outcome.
		panic(fmt.Errorf("sandbox: %w", err))
	}
	h := &halt{trap: errors.Unwrap(err).Error(), tooDeep: int64(r.stackLeft.Get()) < 0, stack: stackOf(err)}
	if h.tooDeep {
		r.renewHandle()
	}
	return h
}

// stackOf reads the frames in one of wazero's errors, which are lines such as "\t.$12(i32) i32".
func stackOf(err error) (stack []uint32) {
	_, frames, _ := strings.Cut(err.Error(), "wasm stack trace:")
	for _, frame := range strings.Split(frames, "\n\t.$")[1:] {
		number, _, _ := strings.Cut(frame, "(")
		if index, err := strconv.ParseUint(number, 10, 32); err == nil {
			stack = append(stack, uint32(index))
		}
	}
	return stack
}

// overflowed reports whether the guest has used more than MaxNativeStack. wazero's own error won't do: it comes between
// 50 and 100 MB, depending on how earlier runs have grown the stack. So the judge is what this run has written below the
// limit, even if wazero let it go on.
func (r *wazeroRunner) overflowed(err error) bool {
	full := err != nil && err.Error() == "stack overflow"
	if !full && (r.nativeStack.Kind() != reflect.Slice || r.nativeStack.Len() <= meter.MaxNativeStack) {
		return false
	}
	defer r.renewHandle() // so no run finds what another has written there
	if full {
		return true
	}
	stack := r.nativeStack.Bytes()
	beyond := stack[:(len(stack)-1)&^15-meter.MaxNativeStack] // it grows down, from an aligned top
	return bytes.Count(beyond, []byte{0}) < len(beyond)
}

// shrink has no operation of WebAssembly to use, but wazero takes a memory's size from whatever Reallocate returns.
func (r *wazeroRunner) shrink(size int) error {
	r.memory.shrinkTo = size
	r.module.Memory().Grow(1)
	r.memory.shrinkTo = -1
	if r.noteSize(); int(r.module.Memory().Size()) != meter.Base+size {
		return errors.New("wazero did not shrink a guest's memory")
	}
	return nil
}
