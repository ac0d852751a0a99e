package sandbox

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/tetratelabs/wazero"

	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/x64"
)

// The limits of package rewrite are a guess at what the compiler will need, and fuel is a guess at time. So before any
// replica is given a module, a child loads it, and refuses it for what that really takes.
// A Go module of 9 MB takes about a quarter of the memory, a sixth of the time, and a tenth of that for initialising.
var checkAllowance = allowance{Bytes: 1 << 30, Total: time.Minute, Initialise: time.Second}

// loadAllowance is wider, since a replica must take what a check has passed on a faster machine, or with the other compiler.
var loadAllowance = allowance{Bytes: 2 << 30, Total: 10 * time.Minute}

const maxAccepted = 1024

// LoadApart is Load with the compiler in a child process, which ends with ctx.
func (e *Engine) LoadApart(ctx context.Context, code []byte) (Program, error) {
	return e.loadWithin(ctx, loadAllowance, code)
}

func (e *Engine) loadWithin(ctx context.Context, a allowance, code []byte) (Program, error) {
	c, err := e.compiledFor(code, func(hash [sha256.Size]byte, code []byte) (built *compiled, err error) {
		err = e.inChild(ctx, order{allowance: a}, code, func(c *child) (err error) {
			built, err = e.takeBuild(c, hash)
			return err
		})
		return built, err
	})
	if err != nil {
		return nil, err
	}
	return c.NewInstance()
}

// serveBuild adds a module to the cache. It then sends the same bytes to the parent, which reads them only if the cache fails it.
func (e *Engine) serveBuild(code []byte, parent io.Writer) error {
	a, machineCode, err := buildArtifact(code, e.compile, e.initialise)
	if err != nil {
		return err
	}
	hash := sha256.Sum256(code)
	e.cache.add(hash, a, machineCode)
	return writeEntry(parent, e.cache.path(hash), a, machineCode)
}

// takeBuild is the parent's side of serveBuild.
func (e *Engine) takeBuild(child *child, hash [sha256.Size]byte) (*compiled, error) {
	output := bufio.NewReader(child.output)
	if _, err := output.Peek(1); err == nil {
		if c := e.cache.open(hash); c != nil {
			_, _ = child.Process.Kill(), child.Wait() // its work is done, however it ends
			return c, nil
		}
	}
	entry, err := io.ReadAll(output)
	if err := cmp.Or(child.verdict(), err); err != nil {
		return nil, err
	}
	a := readArtifact(bytes.NewReader(entry), int64(len(entry)), e.cache.path(hash), new(bytes.Buffer))
	if a == nil {
		return nil, native.ErrDamaged
	}
	code, err := native.Copy(bytes.NewReader(entry), a.Code)
	if err != nil {
		return nil, err
	}
	return a.open(code)
}

// CheckApart is Check in a child process. It also refuses a module that takes too much memory or time to load, so its verdict
// may differ between machines. A module that would load, but has more bytes of machine code than given, gets ErrBloated.
// That limit must be the same each time.
func (e *Engine) CheckApart(code []byte, maxMachineCode int) error {
	return e.checkWithin(checkAllowance, code, maxMachineCode)
}

func (e *Engine) checkWithin(a allowance, code []byte, maxMachineCode int) error {
	hash := sha256.Sum256(code)
	_, err, _ := e.checking.Do(string(hash[:]), func() (any, error) {
		e.mu.Lock()
		known := e.accepted[hash]
		e.mu.Unlock()
		if known {
			return nil, nil
		}
		if err := e.inChild(context.Background(), order{allowance: a, Check: true, MaxMachineCode: maxMachineCode}, code, (*child).verdict); err != nil {
			return nil, err
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		if len(e.accepted) == maxAccepted {
			clear(e.accepted)
		}
		e.accepted[hash] = true
		return nil, nil
	})
	return err
}

func (e *Engine) serveCheck(o order, code []byte) error {
	e.initialise = o.timedInstance // so a module that is refused for that doesn't reach the cache
	c, err := e.compiledFor(code, e.build)
	if err != nil {
		return err
	}
	size, err := tryOtherCompiler(code, c)
	// Go makes about one byte of machine code for each of its own, and C and Rust under three, but calls with 64 arguments
	// and results make 800. Load has no such limit, since it must take whatever a grid has stored.
	if err == nil && size > o.MaxMachineCode {
		err = fmt.Errorf("%w: it compiles to %d bytes, and the limit for a module of its size is %d", ErrBloated, size, o.MaxMachineCode)
	}
	if err != nil {
		e.cache.remove(sha256.Sum256(code))
	}
	return err
}

// tryOtherCompiler sees to it that replicas with the other compiler can load a module too. wazero takes twice as long as ours,
// so it is tried only on code that could cost it far more. The size of machine code is that of ours, so all gateways agree.
func tryOtherCompiler(code []byte, c *compiled) (size int, err error) {
	_, own := c.executable.(*ownCode)
	if own && !c.intricate {
		return len(c.code.Bytes()), nil
	}
	m, err := rewritten(code)
	if err != nil {
		return 0, invalid(err)
	}
	if own {
		_, err := compileWithWazero(m.Encode(), wazero.NewRuntimeConfigCompiler())
		return len(c.code.Bytes()), err
	}
	machineCode, _, err := x64.Compile(m)
	if err != nil {
		return 0, compilerError{err}
	}
	return len(machineCode), nil
}

func (a allowance) timedInstance(c *compiled) (*instance, error) {
	runtime.GC() // or the compiler's garbage would count as the initialisation's time
	before := processorTime()
	p, err := newInstance(c)
	if took := processorTime() - before; err == nil && took > a.Initialise {
		return nil, invalid(fmt.Errorf("its initialisation takes %v, and the limit is %v", took.Round(time.Millisecond), a.Initialise))
	}
	return p, err
}

// A compilerError is a compiler's failure on a valid module. Another machine's may succeed, so it is no ErrInvalidModule.
type compilerError struct{ error }

// refusal is for a check, which comes before any replica has the module. There a compiler's failure is reason enough.
func refusal(err error) error {
	if errors.As(err, new(compilerError)) {
		return invalid(err)
	}
	return err
}
