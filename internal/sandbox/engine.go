package sandbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"sync"
	"time"
	"weak"

	"golang.org/x/sync/singleflight"

	"meridian/internal/sandbox/native"
)

// An Engine compiles modules and makes Programs of them. It is safe for concurrent use.
//
// Compiled code lives as long as a Program uses it.
type Engine struct {
	// Demote, if it is set before any use, is given each child process that compiles, to lower its priority.
	Demote func(pid int)

	cache                        cache
	opening, compiling, checking singleflight.Group
	compile                      compiler
	patience                     time.Duration                      // of a child that has been demoted
	initialise                   func(*compiled) (*instance, error) // a module's first instance

	mu       sync.Mutex
	modules  map[[sha256.Size]byte]weak.Pointer[compiled] // nil once closed
	latest   *compiled                                    // kept, as a Load tends to follow a Check
	accepted map[[sha256.Size]byte]bool                   // by CheckApart
}

// largeModule is the size, in bytes, from which compiling leaves garbage worth returning to the system.
const largeModule = 256 << 10

var errClosed = errors.New("the sandbox is closed")

// NewEngine returns an Engine that keeps compiled code in cacheDir, unless that
// is "". Any number of processes may share the folder; one compiles a module and
// the others load it. Whoever can write there can run code in this process.
// The cache only saves time, so the Engine works even if there is an error.
func NewEngine(cacheDir string) (_ *Engine, err error) {
	if cacheDir != "" {
		if err = os.MkdirAll(cacheDir, 0o700); err != nil {
			err = fmt.Errorf("making the cache of compiled modules: %w", err)
		}
	}
	return &Engine{
		cache:      cache{dir: cacheDir, waitLimit: cacheTimeout},
		compile:    bestCompiler(),
		initialise: newInstance,
		patience:   childPatience,
		modules:    map[[sha256.Size]byte]weak.Pointer[compiled]{},
		accepted:   map[[sha256.Size]byte]bool{},
	}, err
}

// Load returns a new instance of a module, initialised. It takes seconds for a Go
// module that this machine has not seen before. That is for tools and tests: a node uses LoadApart.
func (e *Engine) Load(code []byte) (Program, error) {
	c, err := e.compiledFor(code, e.build)
	if err != nil {
		return nil, err
	}
	return c.NewInstance()
}

// Cached returns the module with this SHA-256, or nil if that would have to be compiled. It takes milliseconds.
func (e *Engine) Cached(hash [sha256.Size]byte) Template {
	found, _, _ := e.opening.Do(string(hash[:]), func() (any, error) { return e.find(hash) })
	if c := found.(*compiled); c != nil {
		return c
	}
	return nil
}

// Check reports whether Load accepts a module.
func (e *Engine) Check(code []byte) error {
	p, err := e.Load(code)
	if err == nil {
		p.(Resident).Close() // its memory is outside Go's heap, and brings no collection nearer
	}
	return refusal(err)
}

// Close makes Load fail. Programs go on working, and are freed once unreachable.
func (e *Engine) Close() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.modules, e.latest = nil, nil
	return nil
}

// compiledFor finds a module, or else has it built.
func (e *Engine) compiledFor(code []byte, build func([sha256.Size]byte, []byte) (*compiled, error)) (*compiled, error) {
	if len(code) > MaxModule {
		return nil, invalid(fmt.Errorf("it has %d bytes, and the limit is %d", len(code), MaxModule))
	}
	hash := sha256.Sum256(code)
	c, err, _ := e.compiling.Do(string(hash[:]), func() (any, error) {
		if c, err := e.find(hash); c != nil || err != nil {
			return c, err
		}
		defer e.cache.lock(hash)()
		if c, err := e.find(hash); c != nil || err != nil { // another process has built it meanwhile
			return c, err
		}
		c, err := build(hash, code)
		if err == nil {
			e.remember(hash, c)
		}
		return c, err
	})
	return c.(*compiled), err
}

// find looks for a module in memory, and then on the disk.
func (e *Engine) find(hash [sha256.Size]byte) (*compiled, error) {
	e.mu.Lock()
	c, closed := e.modules[hash].Value(), e.modules == nil
	e.mu.Unlock()
	if closed {
		return nil, errClosed
	}
	// A replica that has diverged loads its modules again, and a failing disk under their code may have been the cause.
	if c != nil && c.code.Intact() {
		return c, nil
	}
	if c = e.cache.open(hash); c != nil {
		e.remember(hash, c)
	}
	return c, nil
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
	if len(code) >= largeModule {
		defer debug.FreeOSMemory()
	}
	a, machineCode, err := buildArtifact(code, e.compile, e.initialise)
	if err != nil {
		return nil, err
	}
	e.cache.add(hash, a, machineCode)
	if c := e.cache.open(hash); c != nil {
		return c, nil
	}
	private, err := native.CopyOf(machineCode)
	if err != nil {
		return nil, err
	}
	return a.open(private)
}
