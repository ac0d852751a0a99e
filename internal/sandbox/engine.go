package sandbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"sync"
	"syscall"
	"weak"

	"github.com/tetratelabs/wazero"
	"golang.org/x/sync/singleflight"

	"meridian/internal/sandbox/rewrite"
	"meridian/internal/sandbox/wasm"
)

// An Engine compiles modules and makes Programs of them. It is safe for concurrent use.
//
// Compiled code lives as long as a Program uses it.
type Engine struct {
	cache               cache
	compiling, checking singleflight.Group

	mu       sync.Mutex
	modules  map[[sha256.Size]byte]weak.Pointer[compiled] // nil once closed
	latest   *compiled                                    // kept, as a Load tends to follow a Check
	accepted map[[sha256.Size]byte]bool                   // by CheckApart
}

// compiled is a module as machine code. Each has a runtime of its own, so that
// the garbage collector can free it, and so that it has its own cache folder.
type compiled struct {
	runtime wazero.Runtime
	module  wazero.CompiledModule
	bytes   int // about
}

// compiledPerByte is about the memory that a compiled module takes, for each byte of its rewritten form.
const compiledPerByte = 5

// largeModule is the size, in bytes, from which loading leaves garbage worth returning to the system.
const largeModule = 256 << 10

var errClosed = errors.New("the sandbox is closed")

// NewEngine returns an Engine that keeps compiled code in cacheDir, unless that
// is "". Any number of processes may share the folder; one compiles a module and
// the others load it. Whoever can write there can run code in this process.
func NewEngine(cacheDir string) (*Engine, error) {
	if cacheDir != "" {
		if err := os.MkdirAll(cacheDir, 0o700); err != nil && !errors.Is(err, syscall.ENOSPC) { // the cache only saves time
			return nil, fmt.Errorf("making the cache of compiled modules: %w", err)
		}
	}
	return &Engine{
		cache:    cache{dir: cacheDir, patience: cachePatience},
		modules:  map[[sha256.Size]byte]weak.Pointer[compiled]{},
		accepted: map[[sha256.Size]byte]bool{},
	}, nil
}

// Load returns a new instance of a module, initialised. It takes seconds for a Go
// module that this machine has not seen before.
func (e *Engine) Load(code []byte) (Program, error) {
	c, err := e.compiledFor(code)
	if err != nil {
		return nil, err
	}
	p, err := newInstance(c)
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Check reports whether Load accepts a module. As that is deterministic, every
// replica will accept it too.
func (e *Engine) Check(code []byte) error {
	p, err := e.Load(code)
	if err == nil {
		p.(Resident).Close() // its memory is outside Go's heap, and brings no collection nearer
	}
	return err
}

// Close makes Load fail. Programs go on working, and are freed once unreachable.
func (e *Engine) Close() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.modules, e.latest = nil, nil
	return nil
}

func (e *Engine) compiledFor(code []byte) (*compiled, error) {
	if len(code) > MaxModule {
		return nil, invalid(fmt.Errorf("it has %d bytes, and the limit is %d", len(code), MaxModule))
	}
	hash := sha256.Sum256(code)
	c, err, _ := e.compiling.Do(string(hash[:]), func() (any, error) {
		if c, err := e.find(hash); c != nil || err != nil {
			return c, err
		}
		c, err := e.build(hash, code)
		if len(code) >= largeModule {
			debug.FreeOSMemory()
		}
		if err == nil {
			e.remember(hash, c)
		}
		return c, err
	})
	return c.(*compiled), err
}

func (e *Engine) find(hash [sha256.Size]byte) (*compiled, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.modules == nil {
		return nil, errClosed
	}
	return e.modules[hash].Value(), nil
}

func (e *Engine) remember(hash [sha256.Size]byte, c *compiled) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.modules != nil {
		maps.DeleteFunc(e.modules, func(_ [sha256.Size]byte, p weak.Pointer[compiled]) bool { return p.Value() == nil })
		e.modules[hash], e.latest = weak.Make(c), c
	}
}

func (e *Engine) build(hash [sha256.Size]byte, code []byte) (*compiled, error) {
	if c := e.cache.compile(hash, code); c != nil {
		return c, nil
	}
	code, err := prepare(code)
	if err != nil {
		return nil, invalid(err)
	}
	return compile(code, wazero.NewRuntimeConfigCompiler())
}

// prepare returns the rewritten module.
func prepare(code []byte) ([]byte, error) {
	m, err := wasm.Decode(code)
	if err != nil {
		return nil, err
	}
	if err := fitToABI(m); err != nil {
		return nil, err
	}
	if err := rewrite.Module(m, exportHandle); err != nil {
		return nil, err
	}
	return m.Encode(), nil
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
	r := wazero.NewRuntimeWithConfig(ctx, config.WithDebugInfoEnabled(false))
	if err := provideImports(ctx, r); err != nil {
		return nil, err
	}
	module, err := r.CompileModule(ctx, code)
	if err != nil {
		return nil, blame(err)
	}
	return &compiled{r, module, compiledPerByte * len(code)}, nil
}

// blame calls the engine's error the module's fault, unless the system has refused something.
func blame(err error) error {
	if errors.As(err, new(syscall.Errno)) {
		return fmt.Errorf("this machine can't map compiled code: %w", err)
	}
	return invalid(err)
}

func invalid(why error) error { return fmt.Errorf("%w: %w", ErrInvalidModule, why) }
