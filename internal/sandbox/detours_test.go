package sandbox

import (
	"math"
	"slices"
	"strings"
	"testing"

	"meridian/internal/sandbox/guestbuild"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// The engine's compiler took the wrong branch at `taken&(1<<seat) > 0`, on every replica alike.
func TestASeatIsSoldOnce(t *testing.T) {
	code, err := guestbuild.Dir(t.Context(), "testdata/seats")
	if err != nil {
		t.Fatal(err)
	}
	p, h := load(t, code), newRecorder()
	if got := runOn(p, h, callOf("book", "3")); got.reply != "booked" {
		t.Fatalf("the first booking gave %+v", got)
	}
	if got := runOn(p, h, callOf("book", "3")); !strings.Contains(got.err, "not available") {
		t.Errorf("the second booking gave %+v", got)
	}
}

// detourLinks has, for each instruction that the rewriter replaces, code that takes an i64 and gives one that depends on it.
var detourLinks = []struct {
	name   string
	link   Code
	cycles int64 // about what the link takes on an AMD EPYC: see BenchmarkDetours
}{
	{"i64.clz", Code{}.Op(I64Clz), 15},
	{"i32.clz", Code{}.Op(I32WrapI64).Op(I32Clz).Op(I64ExtendI32U), 16},
	{"i64.ctz", Code{}.Op(I64Ctz), 3},
	{"i32.ctz", Code{}.Op(I32WrapI64).Op(I32Ctz).Op(I64ExtendI32U), 4},
	{"i32.popcnt", Code{}.Op(I32WrapI64).Op(I32Popcnt).Op(I64ExtendI32U), 1},
	{"i64.lt_s", Code{}.I64(0).Op(I64LtS).Op(I64ExtendI32U), 3},
	{"i64.rem_s", Code{}.I64(math.MaxInt64 - 7).Op(I64Or).I64(7).Op(I64RemS), 24},
	{"f64.add", append(Code{}.Op(F64ReinterpretI64), slices.Repeat(Code{}.F64(1<<62).Op(F64Add), 4)...).Op(I64ReinterpretF64), 80},
	{"f64.select", Code{}.Op(F64ReinterpretI64).F64(1).Get(localSize).Op(Select).Op(I64ReinterpretF64), 18},
	{"f64.copysign", Code{}.Op(F64ReinterpretI64).F64(1).Op(F64Copysign).Op(I64ReinterpretF64), 19},
	{"f64.convert_i64_u", Code{}.Op(F64ConvertI64U).Op(I64ReinterpretF64), 16},
}

func chainOf(link Code, links int) Code {
	first := Code{}.Get(localScratch).Op(I64ExtendI32U)
	return slices.Concat(first, slices.Repeat(link, links)).Op(I32WrapI64).Op(LocalTee, localScratch).Op(GlobalSet, 0)
}

// A unit of fuel may stand for two cycles at worst. In a chain of multiplications, which has no detour, it stands for one and a half.
func TestDetoursPayForTheirTime(t *testing.T) {
	const links = 100
	none := runCall(load(t, guest(chainOf(nil, 0))), "m", "")
	for _, d := range detourLinks {
		if got := runCall(load(t, guest(chainOf(d.link, links))), "m", ""); got.err != "" || 2*(got.used-none.used) < links*d.cycles {
			t.Errorf("%d of %s gave %+v, and none %+v", links, d.name, got, none)
		}
	}
}

// Each run uses up one message's fuel.
func BenchmarkDetours(b *testing.B) {
	run := func(name string, link Code) {
		p := load(b, guest(forever(chainOf(link, 50))))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				p.Run(new(idle), callOf("m", ""), MaxFuel)
			}
		})
	}
	run("i64.mul", Code{}.I64(0x123456789).Op(I64Mul)) // has no detour
	for _, d := range detourLinks {
		run(d.name, d.link)
	}
}

// Each loop used 99% of a message's fuel in format 24, in which these instructions had no detours. The prices are that format's.
func TestACallThatFittedItsFuelWithoutDetoursStillFits(t *testing.T) {
	prices := map[string]int32{
		"i64.clz": 1, "i32.clz": 3, "i64.ctz": 1, "i32.ctz": 3, "i32.popcnt": 3, "i64.lt_s": 3, "i64.rem_s": 33,
		"f64.add": 46, "f64.select": 5, "f64.copysign": 4, "f64.convert_i64_u": 11,
	}
	const links, hashPrice, loopPrice = 10, 4, 14
	for _, d := range detourLinks {
		turns := MaxFuel / 100 * 99 / (links*(prices[d.name]+hashPrice) + loopPrice)
		link := slices.Clone(d.link).I64(31).Op(I64Mul).I64(7).Op(I64Add)
		body := append(Code{}.I32(turns).Op(LocalSet, localSize).Op(Loop), chainOf(link, links)...).
			Get(localSize).I32(1).Op(I32Sub).Op(LocalTee, localSize).Op(BrIf, 0).Op(End)
		if used, err := load(t, guest(body)).Run(new(idle), callOf("m", ""), MaxFuel); err != nil || used < MaxFuel/100*95 {
			t.Errorf("%d turns of %s used %d, and gave %v", turns, d.name, used, err)
		}
	}
}

func TestDetoursTakeFuelOnceTheirCreditIsUsedUp(t *testing.T) {
	const fuel, each = 100_000, 16
	most := int32((1 + creditPerFuel) * fuel / each / 100)
	for turns, want := range map[int32]error{most * 9 / 10: nil, most: ErrOutOfFuel} {
		body := append(Code{}.I32(turns).Op(LocalSet, localSize).Op(Loop), chainOf(Code{}.Op(I64Clz), 100)...).
			Get(localSize).I32(1).Op(I32Sub).Op(LocalTee, localSize).Op(BrIf, 0).Op(End)
		if _, err := load(t, guest(body)).Run(new(idle), callOf("m", ""), fuel); err != want {
			t.Errorf("%d turns gave %v, want %v", turns, err, want)
		}
	}
}
