package sandbox

import (
	"errors"
	"fmt"
	"runtime"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
	"meridian/internal/sandbox/wasm"
)

// A module is built once on a machine: rewritten, compiled and initialised. The result is an artifact, which any process
// can open in milliseconds.

// An artifact is all that is kept of a module, beside its machine code.
type artifact struct {
	Code     native.Sum
	Own      *ownOutline // one of these two, by the compiler
	Wazero   *wazeroOutline
	Snapshot *snapshot // nil if that is too large: the outline then has the module's data, and each instance initialises itself

	Intricate                bool // see rewrite.IsIntricate
	GlobalsBytes             int
	ModuleBytes              int // as it was deployed
	ModuleHeap, InstanceHeap int // about the bytes that are allocated for each
}

// compiled is a module as machine code.
type compiled struct {
	executable
	code         *native.Code
	start        *snapshot // if not nil, instances begin there, with this image
	image        *image
	intricate    bool
	globalsBytes int // of those that are saved
	own, bytes   int // about the memory of an instance, beside its guest's, and of the module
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
func buildArtifact(code []byte, compile compiler, initialise func(*compiled) (*instance, error)) (*artifact, []byte, error) {
	m, err := rewritten(code)
	if err == nil {
		err = validate(m.Encode())
	}
	if err != nil {
		return nil, nil, invalid(err)
	}
	a := &artifact{ModuleBytes: len(code), Intricate: rewrite.IsIntricate(m)}
	for _, g := range m.Globals[:len(m.Globals)-meter.Globals] {
		if g.Mutable {
			a.GlobalsBytes += 8
		}
	}
	machineCode, err := compile(m, a, func(e executable) error {
		p, err := initialise(&compiled{executable: e, globalsBytes: a.GlobalsBytes})
		if err != nil {
			return err
		}
		defer p.Close()
		s := p.snapshot()
		if from, to := extent(s.guest); to-from <= maxImage(len(code)) {
			a.Snapshot, m.Data, m.Memory.Min = s.clone(), nil, uint32((meter.Base+s.Size)/wasm.PageSize)
		}
		return nil
	})
	a.Code = native.SumOf(machineCode)
	return a, machineCode, err
}

// maxImage is the largest image that is kept for a module of some size. A few bytes of code can fill 64 MiB.
func maxImage(codeBytes int) int { return 7*codeBytes/2 + 256<<10 }

// usualCodePerByte is the machine code, for each byte of a module, that is not counted even where it has to be copied.
// Such a machine then needs more memory, and doesn't take honest modules for hogs.
const usualCodePerByte = 8

// What is allocated, in bytes, at most.
const (
	heapPerSegment  = 128
	heapPerInstance = 64 << 10 // with its page tables
)

func dataBytes(m *wasm.Module) (bytes int) {
	for _, d := range m.Data {
		bytes += heapPerSegment + len(d.Bytes)
	}
	return bytes
}

// open makes a module of an artifact and its code, which it takes over closing.
func (a *artifact) open(code *native.Code) (_ *compiled, err error) {
	c := &compiled{code: code, intricate: a.Intricate, globalsBytes: a.GlobalsBytes, own: a.InstanceHeap, bytes: a.ModuleHeap + max(0, code.PrivateBytes()-usualCodePerByte*a.ModuleBytes)}
	free := code.Close
	if a.Own != nil {
		c.executable = a.Own.open(code)
	} else if c.executable, free, err = a.Wazero.open(code); err != nil {
		code.Close()
		return nil, err
	}
	runtime.AddCleanup(c, func(free func()) { free() }, free)
	if a.Snapshot != nil {
		if c.image, err = newSharedImage(a.Snapshot.guest); err != nil {
			return nil, err
		}
		c.start = new(*a.Snapshot)
		c.start.guest, c.bytes = nil, c.bytes+c.image.resident
		runtime.AddCleanup(c, (*image).close, c.image)
	}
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

func invalid(why error) error { return fmt.Errorf("%w: %w", ErrInvalidModule, why) }
