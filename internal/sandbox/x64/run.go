package x64

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// A Host serves a Guest.
type Host interface {
	// Import is the module's nth. It takes its arguments from args, and leaves its result in args[0].
	// The upper half of an i32 is undefined. It may panic, which ends the guest's call.
	Import(nth int, args []uint64)
	// Resize must resize the guest's Memory. The rewritten module has seen to its limit.
	Resize(bytes int)
}

// A Guest is a module's code with a memory.
type Guest struct {
	Code   []byte // executable
	Layout *Layout
	Memory *Memory
	Host   Host
}

// Memory is a guest's. Whatever its code can name beyond that faults.
type Memory struct {
	reserved []byte
	size     int
}

// NewMemory returns an empty memory.
func NewMemory() (*Memory, error) {
	b, err := reserve(Reserved)
	if err != nil {
		return nil, fmt.Errorf("reserving a guest's memory: %w", err)
	}
	return &Memory{reserved: b}, nil
}

// Bytes returns the memory, with the capacity to be resized.
func (m *Memory) Bytes() []byte { return m.reserved[:m.size:meter.MaxMemory] }

// Resize takes a whole number of pages. Those that it takes away keep their contents.
func (m *Memory) Resize(size int) (err error) {
	if size > m.size {
		err = unix.Mprotect(m.Bytes()[m.size:size], unix.PROT_READ|unix.PROT_WRITE)
	} else if size < m.size {
		err = unix.Mprotect(m.Bytes()[size:], unix.PROT_NONE)
	}
	if err != nil {
		return fmt.Errorf("resizing a guest's memory: %w", err)
	}
	m.size = size
	return nil
}

// Close frees the memory.
func (m *Memory) Close() { _ = unix.Munmap(m.reserved) } // fails only if it isn't mapped

// A Workspace is what a guest needs only while it runs: its stack, its globals and its meters.
//
//	| guard | stack | control | meters |
type Workspace struct {
	*control
	meters     []byte
	stackPages []byte // the control too
	guest      *Guest
	room       room
	firstSize  int // of the guest's memory
	busy       atomic.Bool
	_          [64]byte // keeps two off one line of the cache
}

const (
	stackBytes = meter.MaxNativeStack + 1<<20 // with the control
	guardBytes = 2 * meter.MaxFrame
)

// workspaces are never freed. There are as many as guests have ever run at once.
var workspaces struct {
	nearby sync.Pool // those that a processor had last, which may be busy again
	mu     sync.Mutex
	all    []*Workspace
}

// Take returns a workspace for a guest. Its marks and tags are zero, and must be again at Release. Its globals are undefined.
func Take(g *Guest) (w *Workspace, err error) {
	if w, _ = workspaces.nearby.Get().(*Workspace); w == nil || !w.busy.CompareAndSwap(false, true) {
		if w, err = findWorkspace(); err != nil {
			return nil, err
		}
	}
	w.guest, w.memory, w.firstSize = g, address(g.Memory.reserved), g.Memory.size
	w.codeFrom = address(g.Code)
	w.codeTo, w.exit = w.codeFrom+uintptr(len(g.Code)), w.codeFrom+uintptr(g.Layout.Exit)
	w.below = 0 // so the model of code, whose stamps are other modules', is off until the entry has emptied it
	return w, nil
}

// Release gives a workspace back.
func (w *Workspace) Release() {
	w.guest = nil
	w.room.keep()
	w.busy.Store(false)
	workspaces.nearby.Put(w)
}

func findWorkspace() (*Workspace, error) {
	workspaces.mu.Lock()
	defer workspaces.mu.Unlock()
	for _, w := range workspaces.all {
		if w.busy.CompareAndSwap(false, true) {
			return w, nil
		}
	}
	if err := catchFaults(); err != nil {
		return nil, fmt.Errorf("installing the handler of guests' faults: %w", err)
	}
	b, err := reserve(guardBytes + stackBytes + meter.Base)
	if err == nil {
		if err = unix.Mprotect(b[guardBytes:], unix.PROT_READ|unix.PROT_WRITE); err != nil {
			_ = unix.Munmap(b) // fails only if it isn't mapped
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reserving a guest's stack: %w", err)
	}
	w := &Workspace{control: (*control)(unsafe.Pointer(&b[guardBytes+stackBytes-controlBytes])), meters: b[guardBytes+stackBytes:]}
	w.stackPages = b[guardBytes:][:stackBytes]
	w.seal = uint64(uintptr(unsafe.Pointer(w.control))) ^ sealMask
	w.busy.Store(true)
	workspaces.all = append(workspaces.all, w)
	return w, nil
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// FreeStack gives the system back the pages of a deep stack.
func (w *Workspace) FreeStack() {
	const kept = 1 << 20
	_ = unix.Madvise(w.stackPages[:len(w.stackPages)-int(controlBytes)-kept], unix.MADV_DONTNEED) // it only saves memory
}

// Meters returns what the module takes to be its memory below meter.Base.
func (w *Workspace) Meters() []byte { return w.meters }

// Marked lists the marks among those meters. Whoever sets or clears one must keep it up.
func (w *Workspace) Marked() *Marked { return &w.marked }

// Fuel is the global of that name.
func (w *Workspace) Fuel() *int64 { return &w.fuel }

// Credit is the global of that name.
func (w *Workspace) Credit() *int64 { return &w.credit }

// Stack is the global of that name.
func (w *Workspace) Stack() *int64 { return &w.stack }

// Global returns the nth of the module's own mutable globals.
func (w *Workspace) Global(nth int) *uint64 { return &w.globals[globalSlot(nth)] }

// Args holds a call's arguments, and then its results.
func (w *Workspace) Args() []uint64 { return w.args[:] }

// Call runs one of the guest's functions. Its error is a Trap.
func (w *Workspace) Call(function uint32) error {
	w.noteSize()
	if trap := Trap(-run(w.control, w, w.codeFrom+uintptr(w.guest.Layout.Starts[function]))); trap != returned {
		return trap
	}
	return nil
}

// serve is called by run.
//
//lint:ignore U1000 that is in assembly
func serve(w *Workspace, reason int32) {
	if reason != growReason {
		w.guest.Host.Import(int(reason), w.args[:])
		return
	}
	pages := w.size / wasm.PageSize
	size := int(pages+uint64(uint32(w.args[0]))) * wasm.PageSize
	if size-w.firstSize > smallGrowth {
		w.room.free()
	}
	w.guest.Host.Resize(size)
	w.args[0] = pages + meter.BasePages
	w.noteSize()
}

func (w *Workspace) noteSize() {
	w.size = uint64(w.guest.Memory.size)
	w.pages = w.size/wasm.PageSize + meter.BasePages
}

// Trace returns the innermost functions of a call that has trapped, or whose import has panicked.
func (w *Workspace) Trace(most int) (functions []uint32) {
	layout := w.guest.Layout
	stack := w.stackPages[:stackBytes-controlBytes]
	for at := w.guestSP - address(stack); len(functions) < most && at < uintptr(len(stack)); {
		pc := uintptr(le.Uint64(stack[at:])) - 1 - w.codeFrom
		if pc < uintptr(layout.Starts[0]) || pc >= uintptr(layout.Starts[len(layout.Frames)]) {
			break
		}
		next, _ := slices.BinarySearch(layout.Starts, int32(pc)+1)
		functions = append(functions, uint32(next-1))
		at += 8 + uintptr(layout.Frames[next-1])
	}
	return functions
}
