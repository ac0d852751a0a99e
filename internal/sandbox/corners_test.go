package sandbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian/internal/sandbox/meter"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// onBoth runs a module on each compiler, and returns the outcome, which must be the same.
func onBoth(t *testing.T, code []byte) result {
	t.Helper()
	var got [2]result
	var stacks [2][]uint32
	for i, compile := range []compiler{bestCompiler(), buildWithWazero} {
		p, h := loadWith(t, compile, code), &tracer{recorder: newRecorder()}
		used, err := p.Run(h, callOf("m", ""), initFuel)
		got[i], stacks[i] = result{string(h.reply), fmt.Sprint(err), used}, h.log.Stack
		p.(Resident).Close()
	}
	if got[0] != got[1] || !slices.Equal(stacks[0], stacks[1]) {
		t.Errorf("got %+v in %v, and with wazero %+v in %v", got[0], stacks[0], got[1], stacks[1])
	}
	return got[0]
}

// A deep stack takes milliseconds to fault in and to free. The largest frames also need all of the real stack, since the last
// is opened before the meter is tested.
func TestARunThatIsTooDeepTakesAllItsFuelEvenIfItHasRejected(t *testing.T) {
	withReject := func(m *Module) {
		m.Imports[funcPut].Name, m.Imports[funcPut].Signature = "reject", m.AddSignature(serviceImports["reject"].signature.parse())
	}
	for _, operands := range []int{500, meter.MaxFrame/8 - 1000} {
		t.Run(fmt.Sprint(operands), func(t *testing.T) {
			recurse := slices.Concat(Code{}.I32(0).I32(0).Op(Call, funcPut), slices.Repeat(Code{}.Get(localSize), operands)).Op(Call, funcHandle).Op(Return)
			if got := onBoth(t, guest(recurse, withReject)); got.err != ErrTooDeep.Error() || got.used != initFuel {
				t.Errorf("got %+v", got)
			}
		})
	}
}

// Earlier releases have accepted such a module, and grids have it (S4123).
func TestAFunctionWithMoreOperandsThanAFrameHoldsIsTooDeepOnlyIfItIsCalled(t *testing.T) {
	const operands, deep = meter.MaxFrame/8 + 1, funcHandle + 2
	add := func(m *Module) {
		m.AddFunc(signature("i:").parse(), nil, slices.Concat(slices.Repeat(Code{}.Get(0), operands), slices.Repeat(Code{}.Op(Drop), operands)))
	}
	if got := onBoth(t, guest(nil, add)); got.err != "<nil>" {
		t.Errorf("without a call of it: %+v", got)
	}
	if got := onBoth(t, guest(Code{}.I32(0).Op(Call, deep), add)); got.err != ErrTooDeep.Error() {
		t.Errorf("with one: %+v", got)
	}
}

func TestCallsThroughTheTable(t *testing.T) {
	const typeOfGet, typeOfInbox, sameAsInbox = 1, 3, 4
	table := func(m *Module) {
		m.AddSignature(m.Signatures[typeOfInbox])
		m.TableSize, m.Elements = 4, []Elements{{Funcs: []uint32{funcGet, funcGet}}, {Offset: 1, Funcs: []uint32{funcHandle + 1}}, {Offset: 4}}
	}
	inbox := func(index Code, signature uint32) Code {
		return slices.Concat(Code{}.I32(0), index).Op(CallIndirect, signature).Access(I64Store, 0)
	}
	wrapped := Code{}.Get(localSize).Op(I64ExtendI32U).I64(32).Op(I64ShrU).I64(1<<32 + 1).Op(I64Or).Op(I32WrapI64)
	const address = "\x00\x04\x00\x00\x00\x04\x00\x00"
	for name, c := range map[string]struct {
		body Code
		want string
	}{
		"an import":                   {slices.Repeat(Code{}.I32(0), 6).Op(CallIndirect, typeOfGet).Access(I32Store, 0), "\xff\xff\xff\xff\x00"},
		"an import that aborts":       {slices.Repeat(Code{}.I32(-1), 4).I32(0).Op(CallIndirect, typeOfGet).Op(Drop), "out of bounds"},
		"an entry that is set twice":  {inbox(Code{}.I32(1), typeOfInbox), address},
		"an equal signature":          {inbox(Code{}.I32(1), sameAsInbox), address},
		"an index with an upper half": {inbox(wrapped, typeOfInbox), address},
		"another signature":           {inbox(Code{}.I32(0), typeOfInbox), "type mismatch"},
		"an empty entry":              {inbox(Code{}.I32(3), typeOfInbox), "invalid table access"},
		"the table's end":             {inbox(Code{}.I32(4), typeOfInbox), "invalid table access"},
		"a negative index":            {inbox(Code{}.I32(-1), typeOfInbox), "invalid table access"},
		"an index whose offset wraps": {inbox(Code{}.I32(1<<29+1), typeOfInbox), "invalid table access"},
	} {
		if got := onBoth(t, guest(c.body, table)); !strings.Contains(got.reply+got.err, c.want) {
			t.Errorf("%s gave %+v", name, got)
		}
	}
	if got := onBoth(t, guest(inbox(Code{}.I32(0), typeOfInbox))); !strings.Contains(got.err, "invalid table access") {
		t.Errorf("an empty table gave %+v", got)
	}
}
