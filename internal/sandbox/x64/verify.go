package x64

import (
	"math"
	"slices"
	"unsafe"

	"meridian/internal/sandbox/meter"
)

// verify checks, from the machine code alone, that a module can't leave its sandbox. It trusts the routines and the fixed
// functions, which are the same for all modules, and nothing that the compiler has believed. In any other function:
//
//   - Nothing changes regMeters or regMemory. Only the first instruction, and one just before a return, change the stack pointer,
//     both by the frame's size. So no return address can be changed.
//   - Memory is reached only in the frame, among the meters' open fields, or from regMemory, with an index that the instruction
//     before has cut to 32 bits.
//   - A jump leads to an instruction of the function, and never into a sequence that must run whole. A call leads to the start of
//     a function or a routine. Those through a table follow a test of their index.
//   - A division follows the tests that keep it from faulting, which would end the process.
//
// It says nothing of results, marks or fuel, nor of reads of what another guest has left in a register or a frame.
// The tests of package rewrite compare all those with an interpreter.
func (m *module) verify() {
	v := verifier{module: m}
	for i, frame := range m.layout.Frames {
		if !m.fixed[uint32(i)] {
			v.function(m.layout.Starts[i], m.layout.Starts[i+1], frame)
		}
	}
	table := m.routines[routineTable]
	for entry := range slices.Chunk(m.out[table:][:8*m.TableSize], 8) {
		must(le.Uint32(entry[4:]) == 0 || v.startsFunction(table+int32(le.Uint32(entry))), "the table leads to no function")
	}
}

type verifier struct {
	*module

	// Of the function at hand:
	start, frame int32
	code         []byte // the module's, up to its end
	at           int32
	last         [3]instruction // the latest first
	landings     []bool         // by offset from its start
	targets      []int32
	starts       []int32 // of its instructions so far
}

func (v *verifier) startsFunction(at int32) bool {
	_, found := slices.BinarySearch(v.layout.Starts[:len(v.layout.Frames)], at)
	return found
}

// next decodes an instruction, to which no jump may lead unless the caller says so.
func (v *verifier) next() *instruction {
	v.last[2], v.last[1], v.last[0] = v.last[1], v.last[0], decode(v.code, v.at)
	v.at, v.starts = v.last[0].end, append(v.starts, v.at)
	return &v.last[0]
}

// join makes the latest instructions one sequence, which can be entered only at its start.
func (v *verifier) join(instructions int) {
	for _, in := range v.last[:instructions-1] {
		v.landings[in.at-v.start] = false
	}
}

func (v *verifier) function(start, end, frame int32) {
	must(frame >= 0 && frame < guardBytes/2, "a frame could reach over the stack's guard")
	v.start, v.at, v.frame, v.code, v.last, v.targets = start, start, frame, v.out[:end], [3]instruction{}, v.targets[:0]
	v.landings, v.starts = append(v.landings[:0], make([]bool, end-start)...), v.starts[:0]
	must(frame == 0 || v.next().is(sub, rsp, frame), "a function doesn't open its frame")
	for goesOn := true; goesOn || v.at < end; {
		if in := v.next(); in.opcode != codePadding {
			v.landings[in.at-start] = true
			goesOn = v.instruction(in)
		} else {
			must(!goesOn, "a function runs over its end")
		}
	}
	for _, to := range v.targets {
		must(to >= start && to < end && v.landings[to-start], "a jump leads astray")
	}
}

// is reports whether the instruction is that operation on all of a register, with that number.
func (in *instruction) is(op arithmetic, r reg, n int32) bool {
	return in.withNumber(op) && in.wide && !in.place.memory && in.place.base == r && in.number == int64(n)
}

func (in *instruction) withNumber(op arithmetic) bool {
	return (in.opcode == codeWithByte || in.opcode == codeWithWord) && in.reg == reg(op)
}

func (in *instruction) jumpsIf(c condition) bool {
	return in.opcode == codeJumpIf|uint32(c) || in.opcode == codeShortJumpIf|uint32(c)
}

// target returns where a jump or a call leads. One that is too far wraps around, below 0.
func (in *instruction) target() int32 { return in.end + int32(in.number) }

// instruction reports whether the one after it can follow.
func (v *verifier) instruction(in *instruction) (goesOn bool) {
	switch op := in.opcode; {
	case op == codeJump, op == codeShortJump, op&^15 == codeJumpIf, op&^15 == codeShortJumpIf:
		v.targets = append(v.targets, in.target())
		return op != codeJump && op != codeShortJump
	case op == codeCall:
		return v.call(in.target())
	case op == codeReturn:
		must(v.frame == 0, "a function doesn't close its frame")
		return false
	case v.frame > 0 && in.is(add, rsp, v.frame):
		must(v.next().opcode == codeReturn, "a function goes on without its frame")
		return false
	case in.relative:
		return v.throughTable(in)
	case op == codeDivide:
		v.division(in)
		return true
	}
	must(in.opcode != codeIndirect, "a jump or a call goes through no table")
	keeps := func(r reg) bool { return r != rsp && r != regMeters && r != regMemory }
	must((!in.writesReg || keeps(in.reg)) && (!in.writesPlace || in.place.memory || keeps(in.place.base)), "a reserved register is changed")
	if in.place.memory && in.opcode != codeAddress {
		must(v.confined(in), "an access is not confined")
	}
	return true
}

func (v *verifier) confined(in *instruction) bool {
	p := in.place
	within := func(from, to int32) bool { return p.offset >= from && p.offset <= to-in.bytes }
	switch {
	case p.index != rsp:
		before := &v.last[1]
		cuts := (before.opcode == codeMove || before.opcode == codeAddress) && !before.wide && before.reg == p.index
		v.join(2)
		return cuts && p.scale == 0 && p.base == regMemory && within(0, Reserved-1<<32)
	case p.base == regMemory:
		return within(0, Reserved-1<<32)
	case p.base == regMeters:
		return within(controlAt(unsafe.Offsetof(control{}.args)).offset, 0) || within(meter.SavedGlobals, meter.Tags)
	}
	return p.base == rsp && within(0, v.frame)
}

// call reports whether it returns.
func (v *verifier) call(to int32) bool {
	switch to {
	case v.routines[routineLookUp], v.routines[routineMark], v.routines[routineExit]:
		return true
	case v.routines[routineFetch]:
		stamp := &v.last[1]
		must(stamp.opcode&^7 == codeNumber && stamp.reg == rdx && stamp.number >= meter.Stamps && stamp.number <= meter.Base-8, "a stamp is out of place")
		v.join(2)
		return true
	}
	if v.startsFunction(to) {
		return true
	}
	for t := unreachable; t < StackOverflow; t++ {
		if to == v.routines[routineTraps-routine(t)] {
			return false
		}
	}
	panic(failure("a call leads astray"))
}

// throughTable checks the sequence that has the only relative address, and reports whether the next instruction can follow it:
//
//	cmp rcx, entries; jae; lea rax, table; movsxd rcx, [rax+4*rcx]; add rax, rcx; jmp rax; table
//	cmp rcx, entries; jae; lea rdx, table; cmp [rdx+8*rcx+4], 0; je; cmp [rdx+8*rcx+4], signature; jne; movsxd rcx, [rdx+8*rcx]; add rcx, rdx; call rcx
func (v *verifier) throughTable(address *instruction) bool {
	table, base, entries := address.end+address.place.offset, address.reg, int32(v.last[2].number)
	must(address.opcode == codeAddress && address.wide && v.last[1].jumpsIf(aboveOrEqual) && v.last[2].is(compare, rcx, entries) && entries >= 0, "an index is not tested")
	v.join(3)
	expect := func(code string) {
		must(string(v.code[v.at:][:len(code)]) == code, "a table is used in another way")
		v.at, v.last = v.at+int32(len(code)), [3]instruction{}
	}
	if base == rax {
		expect("\x48\x63\x0c\x88\x48\x03\xc1\xff\xe0")
		must(table == v.at, "a jump's table is elsewhere")
		for ; entries > 0; entries, v.at = entries-1, v.at+4 {
			v.targets = append(v.targets, table+int32(le.Uint32(v.code[v.at:])))
		}
		return false
	}
	must(base == rdx && table == v.routines[routineTable] && entries == int32(v.TableSize), "a call's table is elsewhere")
	for _, c := range []condition{equal, notEqual} {
		test := *v.next()
		must(test.withNumber(compare) && !test.wide && !test.relative && test.place == rdx.indexed(rcx, 4).scaled(3) && (c != equal || test.number == 0) &&
			v.next().jumpsIf(c), "an entry is not tested")
		v.targets = append(v.targets, v.last[0].target())
	}
	expect("\x48\x63\x0c\xca\x48\x03\xca\xff\xd1")
	return true
}

// division checks the sequence that ends with a division, in which all but the movq have one size:
//
//	test rcx, rcx; je; movq xmm0, rdx; xor edx, edx; div rcx
//	test rcx, rcx; je; movq xmm0, rdx; cmp rcx, -1; jne on; mov rdx, least; cmp rax, rdx; je; on: cdq; idiv rcx
func (v *verifier) division(divide *instruction) {
	const signedKind, why = 7, "a division is not tested"
	length := 5
	if divide.reg == signedKind {
		length = 10
	}
	must(len(v.starts) >= length, why)
	var s []instruction
	for i, at := range v.starts[len(v.starts)-length:] {
		s = append(s, decode(v.code, at))
		must(i == 0 || at == s[i-1].end, why)
		v.landings[at-v.start] = v.landings[at-v.start] && i == 0
	}
	// has reports whether an instruction is of the division's size, and has that register for its place.
	has := func(in instruction, r reg) bool {
		return in.wide == divide.wide && !in.place.memory && in.place.base == r
	}
	must(has(*divide, rcx) && s[0].opcode == codeTest && s[0].reg == rcx && has(s[0], rcx) && s[1].jumpsIf(equal) && s[2].opcode == codeToSSE && !s[2].place.memory, why)
	if divide.reg != signedKind {
		must(s[3].opcode == codeXor && s[3].reg == rdx && !s[3].place.memory && s[3].place.base == rdx, why)
		return
	}
	least := divide.wide && s[5].number == math.MinInt64 || !divide.wide && int32(s[5].number) == math.MinInt32
	must(s[3].withNumber(compare) && has(s[3], rcx) && s[3].number == -1 && s[4].jumpsIf(notEqual) && s[4].target() == s[8].at, why)
	must(least && (s[5].opcode&^7 == codeNumber && s[5].reg == rdx || s[5].opcode == codeNumberTo && !s[5].place.memory && s[5].place.base == rdx), why)
	must(s[6].opcode == codeCompare && s[6].reg == rax && has(s[6], rdx) && s[7].jumpsIf(equal) && s[8].opcode == codeExtendSign && s[8].wide == divide.wide, why)
	v.targets = slices.Delete(v.targets, len(v.targets)-2, len(v.targets)-1) // the jne, which alone may land inside
}
