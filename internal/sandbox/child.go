package sandbox

import (
	"bytes"
	"context"
	"encoding/json"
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
)

// A node never compiles in its own process. A compiler takes a second and up to a gigabyte, can't be made to give way
// to calls, and ends its process if it is refused memory. So a child does that, within an allowance.

// An allowance is what a child may use. Times are of the processor, so a busy machine refuses nothing more.
type allowance struct {
	Bytes             uint64
	Total, Initialise time.Duration
}

// An order tells a child what to do with the module on its input.
type order struct {
	allowance
	Cache string
	// Check asks for a verdict: see CheckApart. Otherwise the child builds the module for its parent.
	Check          bool
	MaxMachineCode int
	// A child that has been demoted gives up if it starves, once this much time has passed since it began. Until then it leaves some of the machine idle. Others have no Patience.
	Patience time.Duration
	Began    time.Time
}

const (
	orderVariable = "MERIDIAN_COMPILE"
	exitInvalid   = 3
	exitBloated   = 4
	exitStarved   = 5
	watchEvery    = 10 * time.Millisecond
)

// On a machine with no time to spare, a demoted child could outlast the minute that a deploy or a move waits for it. So one that
// has had less than an eighth of a core for this long is begun again with its parent's priority.
const (
	childPatience = 15 * time.Second
	starvedShare  = 8
)

var errStarved = errors.New("the compiler gets too little time")

// This is here, and not in a main function, so that any program that can start a child can also be one.
func init() {
	if text, ok := os.LookupEnv(orderVariable); ok {
		var o order
		if err := json.Unmarshal([]byte(text), &o); err != nil {
			o.end(err)
		}
		o.end(o.serve())
	}
}

// A child is the parent's side of such a process.
type child struct {
	*exec.Cmd
	output io.Reader
	said   bytes.Buffer
}

// inChild has an order carried out. take must end with the child's end.
func (e *Engine) inChild(ctx context.Context, o order, code []byte, take func(*child) error) error {
	if o.Cache, o.Began = e.cache.dir, time.Now(); e.Demote != nil {
		o.Patience = e.patience
	}
	for ; ; o.Patience = 0 {
		c, err := startChild(ctx, o, code)
		if err != nil {
			return err
		}
		if o.Patience > 0 {
			e.Demote(c.Process.Pid)
		}
		if err := take(c); err != errStarved {
			return err
		}
	}
}

func startChild(ctx context.Context, o order, code []byte) (_ *child, err error) {
	self := "/proc/self/exe" // which is still this build if its file has been replaced
	if runtime.GOOS != "linux" {
		if self, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	text, _ := json.Marshal(o) // this type always encodes
	c := &child{Cmd: exec.CommandContext(ctx, self)}
	c.Args, c.Stdin, c.Stderr = []string{"meridian-compile"}, bytes.NewReader(code), &c.said
	// Each further thread would take another share of a busy machine. And its memory must not depend on how the node is tuned.
	c.Env = append(os.Environ(), orderVariable+"="+string(text), "GOMAXPROCS=1", "GOGC=100")
	if c.output, err = c.StdoutPipe(); err == nil {
		err = c.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the compiler: %w", err)
	}
	return c, nil
}

// verdict waits for the child's end, and returns the error that it has ended with.
func (c *child) verdict() error {
	err := c.Wait()
	line, _, _ := strings.Cut(c.said.String(), "\n")
	switch {
	case err == nil:
		return nil
	case c.ProcessState.ExitCode() == exitStarved:
		return errStarved
	case c.ProcessState.ExitCode() == exitInvalid:
		return invalid(errors.New(strings.TrimPrefix(line, ErrInvalidModule.Error()+": ")))
	case c.ProcessState.ExitCode() == exitBloated:
		return fmt.Errorf("%w%s", ErrBloated, strings.TrimPrefix(line, ErrBloated.Error()))
	}
	return fmt.Errorf("compiling the module: %w: %s", err, line)
}

// end is the child's side of verdict.
func (o order) end(err error) {
	if err == nil {
		os.Exit(0)
	} else if err == errStarved {
		os.Exit(exitStarved)
	} else if o.Check {
		err = refusal(err)
	}
	if fmt.Fprintln(os.Stderr, err); errors.Is(err, ErrBloated) {
		os.Exit(exitBloated)
	} else if errors.Is(err, ErrInvalidModule) {
		os.Exit(exitInvalid)
	}
	os.Exit(1)
}

func (o order) serve() error {
	parent := os.Getppid()
	go func() { o.end(o.watch(parent)) }()
	code, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	e, _ := NewEngine(o.Cache) // which works without its cache
	if o.Check {
		return e.serveCheck(o, code)
	}
	return e.serveBuild(code, os.Stdout)
}

// watch returns when the process has used more than it may, or starves, or its parent has gone. It also has the process rest.
func (o order) watch(parent int) error {
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	began, held := time.Now(), restraint{cores: runtime.NumCPU(), readIdle: machinesIdleTime}
	for ; os.Getppid() == parent; time.Sleep(watchEvery) {
		if metrics.Read(memory); memory[0].Value.Uint64()-memory[1].Value.Uint64() > o.Bytes {
			return compilerError{fmt.Errorf("it takes more than %d MiB to compile", o.Bytes>>20)}
		}
		if processorTime() > o.Total {
			return compilerError{fmt.Errorf("it takes more than %v to compile", o.Total)}
		}
		if waited := time.Since(o.Began); waited <= o.Patience {
			holdProcessor(held.rest(time.Since(began), processorTime()))
		} else if o.Patience > 0 && starvedShare*processorTime() < waited {
			return errStarved
		}
	}
	return errors.New("nobody waits for the compiler")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
