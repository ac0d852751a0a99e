package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"syscall"

	"github.com/tetratelabs/wazero"

	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
	"meridian/internal/sandbox/wasm"
)

// A module is built once on a machine: rewritten, compiled and initialised, which takes seconds. The result is an
// artifact, which any process can open in milliseconds. For that the engine is given only the module's outline, with
// an empty body for each function, and the real machine code is then put in place of the outline's.

// An artifact is all that is kept of a module, beside its machine code.
type artifact struct {
	Code                     native.Sum
	Offsets                  []int // of each function in the code
	Outline, CompiledOutline []byte
	Snapshot                 *snapshot // nil if that is too large: the outline then has the module's data, and each instance initialises itself

	ModuleBytes              int // as it was deployed
	ModuleHeap, InstanceHeap int // about the bytes that the engine allocates for each
}

// compiled is a module as machine code. Each has a runtime of its own, so that the garbage collector can free it.
type compiled struct {
	runtime wazero.Runtime
	module  wazero.CompiledModule

	code       *native.Code
	offsets    []int     // of its functions
	start      *snapshot // if not nil, instances begin there, with this image
	image      *image
	own, bytes int // about the memory of an instance, beside its guest's, and of the module
}

// NewInstance implements Template.
func (c *compiled) NewInstance() (Program, error) {
	p, err := newInstance(c)
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Bytes implements Template.
func (c *compiled) Bytes() int { return c.bytes }

// buildArtifact returns a module's artifact and its machine code. It makes one instance, with initialise.
func buildArtifact(code []byte, initialise func(*compiled) (*instance, error)) (*artifact, []byte, error) {
	m, err := rewritten(code)
	if err != nil {
		return nil, nil, invalid(err)
	}
	c, err := compile(m.Encode(), wazero.NewRuntimeConfigCompiler())
	if err != nil {
		return nil, nil, err
	}
	fields, err := native.FieldsOf(c.module)
	if err != nil {
		return nil, nil, err
	}
	p, err := initialise(c)
	if err != nil {
		return nil, nil, err
	}
	defer runtime.KeepAlive(c)
	defer p.Close()
	machineCode, offsets, err := native.Compact(*fields.Code, *fields.Offsets)
	if err != nil { // it only saves time
		machineCode, offsets = bytes.Clone(*fields.Code), *fields.Offsets
	}
	a := &artifact{Code: native.SumOf(machineCode), Offsets: offsets, ModuleBytes: len(code)}
	s := p.snapshot()
	if from, to := extent(s.guest); to-from <= maxImage(len(code)) {
		a.Snapshot, m.Data, m.Memory.Min = s.clone(), nil, uint32((rewrite.Base+s.Size)/wasm.PageSize)
	}
	a.setOutline(m)
	_, err = compileOutline(a.Outline, &a.CompiledOutline)
	return a, machineCode, err
}

// maxImage is the largest image that is kept for a module of some size. A few bytes of code can fill 64 MiB.
func maxImage(codeBytes int) int { return 7*codeBytes/2 + 256<<10 }

// usualCodePerByte is the machine code, for each byte of a module, that is not counted even where it has to be copied.
// Such a machine then needs more memory, and doesn't take honest modules for hogs.
const usualCodePerByte = 8

// What the engine allocates, in bytes, at most.
const (
	heapPerOutlineByte = 64
	heapPerSegment     = 128
	heapPerElement     = 64 // of an instance's table
	heapPerModule      = 256 << 10
	heapPerInstance    = 64 << 10 // with its page tables
)

// setOutline takes the bodies out of m.
func (a *artifact) setOutline(m *wasm.Module) {
	for i, f := range m.Funcs {
		m.Funcs[i] = wasm.Func{Signature: f.Signature, Body: wasm.Code{}.Op(wasm.Unreachable).Op(wasm.End)}
	}
	var data, elements int
	for _, d := range m.Data {
		data += len(d.Bytes)
	}
	for _, e := range m.Elements {
		elements += len(e.Funcs)
	}
	a.Outline = m.Encode()
	a.ModuleHeap = heapPerModule + heapPerSegment*len(m.Data) + data
	a.InstanceHeap = heapPerInstance + heapPerElement*elements + 8*(int(m.TableSize)+len(m.Funcs)) + 24*len(m.Data)
	m.Data = nil
	a.ModuleHeap += heapPerOutlineByte * len(m.Encode())
}

// compileOutline runs the compiler only if *saved is empty, and then fills that.
func compileOutline(outline []byte, saved *[]byte) (*compiled, error) {
	cache, err := native.CacheIn(saved)
	if err != nil {
		return nil, err
	}
	return compile(outline, wazero.NewRuntimeConfigCompiler().WithCompilationCache(cache))
}

// open makes a module of an artifact and its code, which it takes over closing.
func (a *artifact) open(code *native.Code) (*compiled, error) {
	saved := a.CompiledOutline
	c, err := compileOutline(a.Outline, &saved)
	saved = nil // the runtime keeps its address
	var fields native.Fields
	if err == nil {
		fields, err = native.FieldsOf(c.module)
	}
	if err == nil && a.Snapshot != nil {
		c.image, err = newSharedImage(a.Snapshot.guest)
		c.start = new(*a.Snapshot)
		c.start.guest = nil
	}
	if err != nil {
		code.Close()
		return nil, err
	}
	c.code, c.offsets = code, a.Offsets
	c.own, c.bytes = a.InstanceHeap, a.ModuleHeap+max(0, code.PrivateBytes()-usualCodePerByte*a.ModuleBytes)
	if c.image != nil {
		c.bytes += c.image.resident
		runtime.AddCleanup(c, (*image).close, c.image)
	}
	runtime.AddCleanup(c, func(free func()) { free() }, fields.Replace(code, a.Offsets))
	return c, nil
}

// rewritten returns the module as it is compiled.
func rewritten(code []byte) (*wasm.Module, error) {
	m, err := wasm.Decode(code)
	if err != nil {
		return nil, err
	}
	if err := fitToABI(m); err != nil {
		return nil, err
	}
	err = rewrite.Module(m, exportHandle)
	if refused, ok := errors.AsType[rewrite.FuncError](err); ok {
		if names, _ := wasm.FuncNames(code); refused.Index < len(names) {
			err = fmt.Errorf("%.200q: %w", names[refused.Index], refused.Cause)
		}
	}
	return m, err
}

// compile validates and compiles a rewritten module. It does so on one goroutine,
// though several would be faster, so that a module that makes the compiler panic
// is refused and doesn't stop the process.
//
// The config must name the compiler. Left to choose, the engine falls back on its
// interpreter where it can't map code, and that gives other outcomes.
func compile(code []byte, config wazero.RuntimeConfig) (_ *compiled, err error) {
	defer func() {
		r := recover()
		if cause, ok := r.(error); ok {
			err = blame(fmt.Errorf("the compiler failed on it: %w", cause))
		} else if r != nil {
			err = invalid(fmt.Errorf("the compiler failed on it: %v", r))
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
	return &compiled{runtime: r, module: module}, nil
}

var firstRuntime sync.Once

// newRuntime makes a process's first runtime alone, because wazero then stores its version in a global that has no lock.
func newRuntime(ctx context.Context, config wazero.RuntimeConfig) (r wazero.Runtime) {
	create := func() { r = wazero.NewRuntimeWithConfig(ctx, config) }
	if firstRuntime.Do(create); r == nil {
		create()
	}
	return r
}

// blame calls the engine's error the module's fault, unless the system has refused something.
func blame(err error) error {
	if errors.As(err, new(syscall.Errno)) {
		return fmt.Errorf("this machine can't map compiled code: %w", err)
	}
	return invalid(err)
}

func invalid(why error) error { return fmt.Errorf("%w: %w", ErrInvalidModule, why) }
