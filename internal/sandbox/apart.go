package sandbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"strings"
	"syscall"
	"time"

	"meridian/internal/sandbox/x64"
)

// The limits of package rewrite are a guess at what the compiler will need, and fuel is a guess at time. So before any
// replica is given a module, a process of its own loads it, and refuses it for what that really takes.

// An allowance is what such a process may use. Times are of the processor, so a busy machine refuses nothing more.
type allowance struct {
	bytes             uint64
	total, initialise time.Duration
}

// A Go module of 9 MB takes about a quarter of the memory, a sixth of the time, and a tenth of that for initialising.
var checkAllowance = allowance{bytes: 1 << 30, total: time.Minute, initialise: time.Second}

const (
	checkVariable = "MERIDIAN_CHECK_MODULE" // makes a process check the module on its input: its limits, and a cache
	exitInvalid   = 3
	exitBloated   = 4
	checkPoll     = 10 * time.Millisecond
	maxAccepted   = 1024
)

// This is here, and not in a main function, so that any program that can call CheckApart can also answer it.
func init() {
	if order, ok := os.LookupEnv(checkVariable); ok {
		endCheck(serveCheck(order))
	}
}

// CheckApart is Check in a child process, which can neither take this one's memory nor hold up its collections. It also
// refuses a module that takes too much memory or time to load. Unlike Check's, that verdict may differ between machines.
// A module that would load, but has more bytes of machine code than given, gets ErrBloated. That limit must be the same each time.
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
		if err := runCheck(a, e.cache.dir, code, maxMachineCode); err != nil {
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

func runCheck(a allowance, cacheDir string, code []byte, maxMachineCode int) (err error) {
	self := "/proc/self/exe" // which is still this build if its file has been replaced
	if runtime.GOOS != "linux" {
		if self, err = os.Executable(); err != nil {
			return err
		}
	}
	child := exec.Command(self)
	child.Args = []string{"meridian-check"}
	child.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d %d %d %q", checkVariable, a.bytes, a.total, a.initialise, maxMachineCode, cacheDir))
	child.Stdin = bytes.NewReader(code)
	said, err := child.CombinedOutput()
	line, _, _ := strings.Cut(string(said), "\n")
	switch {
	case err == nil:
		return nil
	case child.ProcessState.ExitCode() == exitInvalid:
		return invalid(errors.New(strings.TrimPrefix(line, ErrInvalidModule.Error()+": ")))
	case child.ProcessState.ExitCode() == exitBloated:
		return fmt.Errorf("%w%s", ErrBloated, strings.TrimPrefix(line, ErrBloated.Error()))
	}
	return fmt.Errorf("checking the module: %w: %s", err, line)
}

func endCheck(err error) {
	if err == nil {
		os.Exit(0)
	}
	if fmt.Println(err); errors.Is(err, ErrBloated) {
		os.Exit(exitBloated)
	} else if errors.Is(err, ErrInvalidModule) {
		os.Exit(exitInvalid)
	}
	os.Exit(1)
}

func serveCheck(order string) error {
	var a allowance
	var maxMachineCode int
	var cacheDir string
	if _, err := fmt.Sscanf(order, "%d %d %d %d %q", &a.bytes, &a.total, &a.initialise, &maxMachineCode, &cacheDir); err != nil {
		return err
	}
	parent := os.Getppid()
	go func() { endCheck(a.watch(parent)) }()
	code, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	e, _ := NewEngine(cacheDir)    // which works without its cache
	e.initialise = a.timedInstance // so a module that is refused for that doesn't reach the cache
	c, err := e.compiledFor(code)
	if err != nil {
		return err
	}
	if err = checkMachineCode(code, c, maxMachineCode); err != nil {
		e.cache.remove(sha256.Sum256(code))
	}
	return err
}

// checkMachineCode holds a module to what it counts for in its group's budget. Go makes about one byte of machine code for
// each of its own, and C and Rust under three, but calls with 64 arguments and results make 800. It goes by package x64 on
// every processor, so all gateways agree. Load has no such limit, since it must take whatever a grid has stored.
func checkMachineCode(code []byte, c *compiled, limit int) error {
	size := len(c.code.Bytes())
	if _, own := c.executable.(*ownCode); !own {
		m, err := rewritten(code)
		if err != nil {
			return invalid(err)
		}
		machineCode, _, err := x64.Compile(m)
		if err != nil {
			return invalid(err)
		}
		size = len(machineCode)
	}
	if size > limit {
		return fmt.Errorf("%w: it compiles to %d bytes, and the limit for a module of its size is %d", ErrBloated, size, limit)
	}
	return nil
}

func (a allowance) timedInstance(c *compiled) (*instance, error) {
	runtime.GC() // or the compiler's garbage would count as the initialisation's time
	before := processorTime()
	p, err := newInstance(c)
	if took := processorTime() - before; err == nil && took > a.initialise {
		return nil, invalid(fmt.Errorf("its initialisation takes %v, and the limit is %v", took.Round(time.Millisecond), a.initialise))
	}
	return p, err
}

// watch returns when the process has used more than it may, or its parent has gone.
func (a allowance) watch(parent int) error {
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for ; os.Getppid() == parent; time.Sleep(checkPoll) {
		if metrics.Read(memory); memory[0].Value.Uint64()-memory[1].Value.Uint64() > a.bytes {
			return invalid(fmt.Errorf("it takes more than %d MiB to compile", a.bytes>>20))
		}
		if processorTime() > a.total {
			return invalid(fmt.Errorf("it takes more than %v to compile", a.total))
		}
	}
	return errors.New("nobody waits for the check")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
