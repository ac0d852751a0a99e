package x64

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/arch/x86/x86asm"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

const testFrame = 32

// verdict returns why a function with this body is refused, or "". It returns behind the body.
func verdict(body func(a *assembler)) (why string) {
	defer func() {
		if cause := recover(); cause != nil {
			why = "it is cut short"
			if f, ok := cause.(failure); ok {
				why = string(f)
			}
		}
	}()
	m, a := &module{Module: &wasm.Module{TableSize: 4}, routines: map[routine]int32{}}, new(assembler)
	m.emitRoutines(a)
	m.layout = Layout{Starts: []int32{int32(len(m.out))}, Frames: []int32{testFrame}}
	a.reset()
	a.link(link{kind: openFrame})
	body(a)
	a.link(link{kind: closeFrame})
	a.ret()
	a.finish(m, testFrame)
	m.layout.Starts = append(m.layout.Starts, int32(len(m.out)))
	m.emitTable()
	m.resolve()
	m.verify()
	return ""
}

func TestCodeThatCouldLeaveItsSandboxIsRefused(t *testing.T) {
	one := func(op opcode, r reg, p place) func(*assembler) { return func(a *assembler) { a.op(op, r, p) } }
	after := func(cut opcode, p place) func(*assembler) {
		return func(a *assembler) {
			a.op(cut, rax, rbx.place())
			a.op(wide|opMoveTo, rcx, p)
		}
	}
	byTable := func(size opcode, c condition, entries int32) func(*assembler) {
		return func(a *assembler) {
			table, done := a.newLabel(), a.newLabel()
			a.withNumber(size, compare, rcx.place(), entries)
			a.jumpIf(c, done)
			a.addressInto(rax)
			a.link(link{kind: labelDistance, target: table, size: 4})
			a.op(opSigned32, rcx, rax.indexed(rcx, 0).scaled(2))
			a.op(wide|add.opcode(), rax, rcx.place())
			a.jumpTo(rax.place())
			a.bind(table)
			a.link(link{kind: tableEntry, target: done, table: table, size: 4})
			a.bind(done)
		}
	}
	indirect := func(entries, empty int32) func(*assembler) {
		return func(a *assembler) {
			done, signature := a.newLabel(), rdx.indexed(rcx, 4).scaled(3)
			a.withNumber(wide, compare, rcx.place(), entries)
			a.jumpIf(aboveOrEqual, done)
			a.addressInto(rdx)
			a.distanceTo(routineTable)
			a.withNumber(0, compare, signature, empty)
			a.jumpIf(equal, done)
			a.withNumber(0, compare, signature, 1)
			a.jumpIf(notEqual, done)
			a.op(opSigned32, rcx, rdx.indexed(rcx, 0).scaled(3))
			a.op(wide|add.opcode(), rcx, rdx.place())
			a.callTo(rcx.place())
			a.bind(done)
		}
	}
	stamp := func(at int64) func(*assembler) {
		return func(a *assembler) {
			a.number(rdx, at)
			a.call(routineFetch)
		}
	}
	// division emits one, without the step that has this number. A step's size is wrong if the number is negative.
	division := func(size opcode, signed bool, spoilt int) func(*assembler) {
		return func(a *assembler) {
			done, safe := a.newLabel(), a.newLabel()
			least := map[opcode]int64{0: math.MinInt32, wide: math.MinInt64}
			steps := []func(size opcode){
				1: func(size opcode) { a.op(size|opTest, rcx, rcx.place()) },
				2: func(opcode) { a.jumpIf(equal, done) },
				3: func(opcode) { a.op(wide|opToSSE, xmm0, rdx.place()) },
				4: func(opcode) { a.op(xor.opcode(), rdx, rdx.place()) },
				5: func(size opcode) { a.op(size|0xf7, 6, rcx.place()) },
			}
			if signed {
				steps = append(steps[:4],
					func(size opcode) { a.withNumber(size, compare, rcx.place(), -1) },
					func(opcode) { a.jumpIf(notEqual, safe) },
					func(size opcode) { a.number(rdx, least[size]) },
					func(size opcode) { a.op(size|compare.opcode(), rax, rdx.place()) },
					func(opcode) { a.jumpIf(equal, done) },
					func(size opcode) { a.bind(safe); a.bytes(map[opcode]byte{0: 0x40, wide: 0x48}[size], 0x99) },
					func(size opcode) { a.op(size|0xf7, 7, rcx.place()) })
			}
			if spoilt == len(steps) { // it is whole, but entered halfway
				a.jumpIf(equal, safe)
			}
			for i, step := range steps[1:] {
				if i+1 == -spoilt {
					step(size ^ wide)
				} else if i+1 != spoilt {
					step(size)
				}
			}
			a.bind(done)
		}
	}
	for name, c := range map[string]struct {
		body func(*assembler)
		want string
	}{
		"a store":                 {after(opMove, regMemory.indexed(rax, meter.MaxMemory)), ""},
		"the frame's last slot":   {one(wide|opMoveTo, rax, rsp.at(testFrame-8)), ""},
		"a global":                {one(wide|opMoveTo, rax, globalPlace(0)), ""},
		"a jump through a table":  {byTable(wide, aboveOrEqual, 1), ""},
		"a call through a table":  {indirect(4, 0), ""},
		"a function's last stamp": {stamp(meter.Base - 8), ""},
		"a division":              {division(0, false, 0), ""},
		"a signed division":       {division(0, true, 0), ""},
		"a wide signed division":  {division(wide, true, 0), ""},

		"a bare division":                {one(0xf7, 6, rcx.place()), "not tested"},
		"no test of a divisor":           {division(wide, false, 1), "not tested"},
		"no jump after that test":        {division(wide, true, 2), "not tested"},
		"more than the divisor tested":   {division(0, false, -1), "not tested"},
		"a dividend's upper half":        {division(wide, false, 4), "not tested"},
		"more than half compared to -1":  {division(0, true, -4), "not tested"},
		"the wrong least number":         {division(wide, true, -6), "not tested"},
		"no jump for an overflow":        {division(wide, true, 8), "not tested"},
		"half a sign":                    {division(wide, true, -9), "not tested"},
		"a jump past a division's tests": {division(wide, true, 11), "astray"},
		"an index of 64 bits":            {after(wide|opMove, regMemory.indexed(rax, 0)), "not confined"},
		"another index":                  {after(opMove, regMemory.indexed(rbx, 0)), "not confined"},
		"a scaled index":                 {after(opMove, regMemory.indexed(rax, 0).scaled(1)), "not confined"},
		"an offset below the memory":     {after(opMove, regMemory.indexed(rax, -1)), "not confined"},
		"one beyond what is reserved":    {after(opMove, regMemory.indexed(rax, 2*meter.MaxMemory)), "not confined"},
		"an index into the meters":       {after(opMove, regMeters.indexed(rax, 0)), "not confined"},
		"another base":                   {one(opMove, rax, rbx.at(0)), "not confined"},
		"the return address":             {one(wide|opMoveTo, rax, rsp.at(testFrame-4)), "not confined"},
		"16 bytes in the last slot":      {one(opMoveSSETo, xmm0, rsp.at(testFrame-8)), "not confined"},
		"Go's stack pointer":             {one(wide|opMoveTo, rax, atGoSP), "not confined"},
		"the memory's size":              {one(wide|opMoveTo, rax, atSize), "not confined"},
		"a mark":                         {one(opMoveByteTo, rax, regMeters.at(0)), "not confined"},
		"a stamp beyond the meters":      {stamp(meter.Base), "out of place"},
		"moving the memory":              {one(wide|add.opcode(), regMemory, rax.place()), "reserved register"},
		"moving the meters":              {one(opMoveTo, rax, regMeters.place()), "reserved register"},
		"moving the stack":               {func(a *assembler) { a.withNumber(wide, add, rsp.place(), 8) }, "reserved register"},
		"a return in the frame":          {(*assembler).ret, "close its frame"},
		"closing the frame early":        {func(a *assembler) { a.link(link{kind: closeFrame}) }, "without its frame"},
		"a system call":                  {func(a *assembler) { a.bytes(0x0f, 0x05) }, "not known"},
		"a jump through a register":      {func(a *assembler) { a.jumpTo(rax.place()) }, "no table"},
		"a jump into an instruction":     {func(a *assembler) { a.bytes(0xeb, 1) }, "astray"},
		"a jump to another's code":       {func(a *assembler) { a.jumpToRoutine(routineMark) }, "astray"},
		"a call of no function":          {func(a *assembler) { a.bytes(0xe8, 0, 0, 0, 0) }, "astray"},
		"half an index tested":           {byTable(0, aboveOrEqual, 1), "not tested"},
		"a signed index":                 {byTable(wide, greaterOrEqual, 1), "not tested"},
		"a table that is too short":      {byTable(wide, aboveOrEqual, 2), "close its frame"},
		"a call beyond the table":        {indirect(5, 0), "elsewhere"},
		"a call of an empty entry":       {indirect(4, 2), "not tested"},
		"a jump past the cut": {func(a *assembler) {
			past := a.newLabel()
			a.jumpIf(equal, past)
			a.op(opMove, rax, rbx.place())
			a.bind(past)
			a.op(opMove, rcx, regMemory.indexed(rax, 0))
		}, "astray"},
	} {
		if got := verdict(c.body); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s gave %q, want %q", name, got, c.want)
		}
	}
}

// The checker is only as good as its idea of where an instruction ends, and of what it touches.
func TestTheDecoderAgreesWithAnother(t *testing.T) {
	random, code, known := rand.NewChaCha8([32]byte{}), make([]byte, 20), map[uint32]bool{}
	starts := []string{"", "\x0f", "\x48", "\x45", "\x4b\x0f", "\x66", "\x66\x0f", "\x66\x49\x0f", "\xf2\x0f", "\xf2\x48\x0f", "\xf3\x0f", "\xf3\x4c\x0f", "\x66\x0f\x3a"}
	for i := range 1_000_000 {
		random.Read(code)
		copy(code, starts[i%len(starts)])
		var ours instruction
		func() {
			defer func() { recover() }()
			ours = decode(code, 0)
		}()
		theirs, err := x86asm.Decode(code, 64)
		if !ours.known || err != nil || theirs.Op == 0 { // the processor refuses those too
			continue
		}
		known[ours.opcode] = true
		same := int(ours.end) == theirs.Len
		for _, arg := range theirs.Args {
			if m, ok := arg.(x86asm.Mem); ok && ours.opcode != codeIndirect {
				index := x86asm.RAX + x86asm.Reg(ours.place.index)
				same = same && ours.place.memory && int32(m.Disp) == ours.place.offset && theirs.MemBytes <= int(ours.bytes) &&
					(m.Base == x86asm.RAX+x86asm.Reg(ours.place.base) || m.Base == x86asm.RIP && ours.relative) &&
					(m.Index == 0 && index == x86asm.RSP || m.Index == index && m.Scale == 1<<ours.place.scale)
			}
		}
		if written := generalRegister(theirs.Args[0]); written >= 0 && theirs.Op != x86asm.CMP && theirs.Op != x86asm.TEST && ours.opcode != codeIndirect {
			same = same && (ours.writesReg && int(ours.reg) == written || ours.writesPlace && !ours.place.memory && int(ours.place.base) == written)
		}
		if !same {
			t.Fatalf("%x is %v, and was decoded as %+v", code[:theirs.Len], theirs, ours)
		}
	}
	if len(known) < 120 {
		t.Errorf("only %d opcodes were compared", len(known))
	}
}

// generalRegister returns the number of one with 16 bits or more, or -1.
func generalRegister(arg x86asm.Arg) int {
	if r, ok := arg.(x86asm.Reg); ok && r >= x86asm.AX && r <= x86asm.R15 {
		return int(r-x86asm.AX) % 16
	}
	return -1
}
