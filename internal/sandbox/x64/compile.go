// Package x64 compiles a rewritten module for amd64, and runs it on Linux.
//
// It computes exactly what wazero does with the same module, fuel and traps included, so replicas on other systems agree.
// It is several times as quick because it knows the sandbox (journal/own-back-end.md):
//
//   - No load or store tests its bounds. Whatever 32 bits can name is reserved, and a fault there is the trap (fault_linux_amd64.s).
//   - The fuel, the guest's memory and the meters each have a register, and the meters' idioms have code of their own.
//   - An import is an ordinary call of a Go function.
//   - The meters and the stack belong to a Workspace, which all modules use in turn, so they stay in the processor's caches.
//
// A function is compiled in three passes: steps.go reads it, locals.go gives its busiest locals a register each for the whole
// function, and function.go emits each step. The module must be valid. Even so each operand's type is checked again, and the
// instructions that the rewriter replaces by detours are refused.
//
// A fault in those passes can give a wrong result, but can't let a guest out: verify.go reads the finished code again, and refuses
// a module unless each instruction is seen to stay in the guest's memory, its frame or its function.
package x64

import (
	"fmt"
	"slices"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// The use of the registers. A call may change all that are not named here. Its first argument and its first result are in
// rax, and the others in control.args. Floats are kept as bits, and visit the SSE registers only for one instruction.
const (
	regFuel   = r13
	regMeters = r14 // the Workspace: the meters lie above it, and its control below
	regMemory = r15 // the guest's address 0
)

// allocatable are for locals and operands. rax and rcx are scratch within one step.
var allocatable = [...]reg{rbx, rsi, rdi, rbp, r8, r9, r10, r11, r12, rdx}

// A routine is a function of the module, by its index, or one of these.
type routine int32

const (
	routineExit routine = -1 - iota
	routineLookUp
	routineMark
	routineFetch
	routineTable // not code: see emitTable
	routineTraps // and one further down for each Trap
)

// A Layout says where things are in a module's code, which runs at any address.
type Layout struct {
	Starts []int32 // of each function, the imports first, and then the end of the last
	Frames []int32 // the bytes of each, without the return address
	Exit   int32
}

const (
	functionAlignment = 16
	// maxCode keeps all distances within 32 bits. Only hostile code comes near: a call with 64 arguments and results takes 1.7 KB.
	maxCode = 1 << 30
)

// A module is the state of one compilation.
type module struct {
	*wasm.Module
	out        []byte
	layout     Layout
	routines   map[routine]int32
	references []reference
	signatures []int32         // a number for each, which is the same for equal ones and never 0
	globals    []place         // of the mutable ones
	fixed      map[uint32]bool // the functions whose code no module has a say in
	added      uint32          // the index of the first global that the rewriter has added
}

// A reference is a distance of four bytes.
type reference struct {
	end int32
	to  routine
}

type failure string

func must(ok bool, otherwise failure) {
	if !ok {
		panic(otherwise)
	}
}

// Compile returns the machine code of a valid module that package rewrite has rewritten.
func Compile(source *wasm.Module) (code []byte, _ Layout, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the compiler failed on it: %v", cause)
		}
	}()
	m := &module{Module: source, routines: map[routine]int32{}, fixed: map[uint32]bool{}, added: uint32(len(source.Globals) - meter.Globals)}
	m.numberSignatures()
	m.placeGlobals()
	f := &function{module: m}
	m.emitRoutines(&f.assembler)
	for i := range m.NumFuncs() {
		m.align()
		m.layout.Starts = append(m.layout.Starts, int32(len(m.out)))
		frame := f.compile(i)
		f.finish(m, frame)
		m.layout.Frames = append(m.layout.Frames, frame)
		must(len(m.out) < maxCode, "its machine code is too large")
	}
	m.layout.Starts, m.layout.Exit = append(m.layout.Starts, int32(len(m.out))), m.routines[routineExit]
	m.emitTable()
	m.resolve()
	m.verify()
	return m.out, m.layout, nil
}

// resolve fills in the references.
func (m *module) resolve() {
	for _, r := range m.references {
		to := m.routines[r.to]
		if r.to >= 0 {
			to = m.layout.Starts[r.to]
		}
		le.PutUint32(m.out[r.end-4:], uint32(to-r.end))
	}
}

func (m *module) align() {
	const breakpoint = 0xcc
	for len(m.out)%functionAlignment != 0 {
		m.out = append(m.out, breakpoint)
	}
}

func (m *module) numberSignatures() {
	numbers := map[string]int32{}
	for i, s := range m.Signatures {
		name := fmt.Sprint(s)
		if numbers[name] == 0 {
			numbers[name] = int32(i + 1)
		}
		m.signatures = append(m.signatures, numbers[name])
	}
}

func (m *module) placeGlobals() {
	m.globals = make([]place, len(m.Globals))
	var mutable int
	for i, g := range m.Globals[:m.added] {
		if g.Mutable {
			must(mutable < meter.MaxMutableGlobals, "it has too many globals")
			m.globals[i] = globalPlace(mutable)
			mutable++
		}
	}
	added := m.globals[m.added:]
	added[meter.Fuel], added[meter.Stack], added[meter.Below] = regFuel.place(), atStack, atBelow
	added[meter.Clock], added[meter.FreeUntil], added[meter.Credit] = atClock, atFreeUntil, atCredit
}

// emitTable appends the module's table. An entry is the function's distance from the table, and its signature's number.
func (m *module) emitTable() {
	m.align()
	start := len(m.out)
	m.routines[routineTable] = int32(start)
	m.out = slices.Concat(m.out, make([]byte, 8*m.TableSize))
	for _, e := range m.Elements {
		for i, f := range e.Funcs {
			entry := m.out[start+8*(int(e.Offset)+i):]
			le.PutUint32(entry, uint32(m.layout.Starts[f]-int32(start)))
			le.PutUint32(entry[4:], uint32(m.signatures[m.signatureIndex(f)]))
		}
	}
}

func (m *module) signatureIndex(f uint32) uint32 {
	if int(f) < len(m.Imports) {
		return m.Imports[f].Signature
	}
	return m.Funcs[int(f)-len(m.Imports)].Signature
}
