package sandbox

import (
	"bytes"
	"slices"
	"testing"

	"meridian/internal/sandbox/meter"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// Here the meter allows a thousand times the stack, as if it counted frames that much too small. Whether the engine's
// stack is then full depends on how it has grown before, and the outcome must not.
func TestAStackThatIsMiscountedIsTooDeepWhateverRanBefore(t *testing.T) {
	// The handler keeps 500 values alive while it calls itself, as many times as its message has bytes.
	const values = 500
	body := Code{}.Get(localSize).Op(If)
	for i := range uint32(values) {
		body = body.I32(0).Access(I64Load, 8*i)
	}
	body = slices.Concat(body.Get(localSize).I32(1).Op(I32Sub).Op(Call, funcHandle), slices.Repeat(Code{}.Op(I64Add), values)).Op(Return).Op(End)
	m, err := rewritten(guest(body))
	if err != nil {
		t.Fatal(err)
	}
	entry := &m.Funcs[len(m.Funcs)-2]
	entry.Body = bytes.Replace(entry.Body, Code{}.I64(meter.MaxStack), Code{}.I64(1000*meter.MaxStack), 1)
	_, err = engine.compile(m, new(artifact), func(e executable) error {
		checkMiscounted(t, &compiled{executable: e})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func checkMiscounted(t *testing.T, c *compiled) {
	run := func(p Program, depth int) result {
		used, err := p.Run(new(idle), callOf("m", string(make([]byte, depth))), initFuel)
		if err != nil {
			return result{err: err.Error(), used: used}
		}
		return result{used: used}
	}
	var outcomes []string
	for _, depth := range []int{8_000, 9_500, 12_000, 18_000, 40_000} { // of 4 KB each
		var first result
		for i, earlier := range []int{0, 9_000, 20_000} {
			p, err := newInstance(c)
			if err != nil {
				t.Fatal(err)
			}
			run(p, earlier)
			if got := run(p, depth); i == 0 {
				first = got
			} else if got != first {
				t.Errorf("%d calls deep gave %+v, and %+v after a run of %d", depth, first, got, earlier)
			}
			p.Close()
		}
		outcomes = append(outcomes, first.err)
	}
	if tooDeep := ErrTooDeep.Error(); outcomes[0] != "" || slices.ContainsFunc(outcomes[2:], func(err string) bool { return err != tooDeep }) {
		t.Errorf("the outcomes were %q", outcomes)
	}
}

// chaser returns a module whose handler follows so many links, each in another line of a large ring.
func chaser(links int) []byte {
	return guest(slices.Concat(Code{}.I32(0), slices.Repeat(Code{}.Access(I32Load, 60), links)).Op(LocalSet, localScratch), withRing)
}

func withRing(m *Module) {
	const ringBytes = 16 << 20
	link := Code{}.Op(Loop).Get(0).Get(0).I32(1664525).Op(I32Mul).I32(12345*64).Op(I32Add).I32(ringBytes-1).Op(I32And).
		Op(LocalTee, 0).Access(I32Store, 60).Get(0).Op(BrIf, 0).Op(End)
	m.Memory.Min = ringBytes / PageSize
	m.Start = new(m.AddFunc(Signature{}, []Type{I32}, link))
}

// Even a short run pays, since an entry may have thousands of them. And it pays the same each time.
func TestALoadThatMissesTheCacheCostsWhatItTakes(t *testing.T) {
	const links, leastPerLink = 100, FuelPerMicrosecond / 25
	none, p := runCall(load(t, chaser(0)), "m", ""), load(t, chaser(links))
	first, second := runCall(p, "m", ""), runCall(p, "m", "")
	if first.err != "" || first != second || first.used-none.used < (links-1)*leastPerLink {
		t.Errorf("%d links gave %+v, and then %+v; none gave %+v", links, first, second, none)
	}
}

// An album is a Host with a pair after every key.
type album struct {
	idle
	seeks int
}

func (a *album) Next(from, _ []byte) (key, value []byte, ok bool) {
	a.seeks++
	return append(bytes.Clone(from), 1), nil, true
}

func TestSeeksBesideLargeValuesCostMoreThanSteps(t *testing.T) {
	const funcNext = funcGet
	withNext := func(m *Module) {
		m.Imports[funcNext].Name, m.Imports[funcNext].Signature = "next", m.AddSignature(serviceImports["next"].signature.parse())
	}
	// The key that was found is at 8, after its size, and a zero follows it.
	next := Code{}.I32(8).Get(localScratch).I32(0).I32(0).I32(4).I32(1024).Op(Call, funcNext)
	for name, c := range map[string]struct {
		body        Code
		least, most int
	}{
		"seeks": {forever(slices.Clone(next).Op(Drop)), 100, 200},
		"steps": {forever(slices.Clone(next).I32(3).Op(I32Sub).Op(LocalSet, localScratch)), 250, 260}, // until the key is too long
	} {
		h, m := new(album), callOf("m", "")
		m.Largest = MaxValue
		if _, err := load(t, guest(c.body, withNext)).Run(h, m, MaxFuel); h.seeks < c.least || h.seeks > c.most {
			t.Errorf("%s: there were %d, and then: %v", name, h.seeks, err)
		}
	}
}

func TestALoopOverTwoAlignedBuffersMissesOnlyOnceForEachLine(t *testing.T) {
	const size = 1 << 20
	body := Code{}.Op(Loop).Get(localScratch).Access(I32Load, 0).Get(localScratch).Access(I32Load, size).Op(I32Add).Op(Drop).
		Get(localScratch).I32(1).Op(I32Add).Op(LocalTee, localScratch).I32(size-1).Op(I32LeU).Op(BrIf, 0).Op(End)
	p := load(t, guest(body, func(m *Module) { m.Memory.Min = 2*size/PageSize + 1 }))
	if got := runCall(p, "m", ""); got.err != "" || got.used > 40*size {
		t.Errorf("got %+v", got)
	}
}

// Each module calls its functions in turn, four times over. Those of the first fit the model of the cache.
func TestCodeThatOverflowsTheCacheCostsMoreAndTheSameEachTime(t *testing.T) {
	var each []int64
	for _, functions := range []uint32{100, 500} {
		var calls Code
		for i := range functions {
			calls = calls.Op(Call, funcHandle+2+i)
		}
		p := load(t, guest(slices.Repeat(calls, 4), func(m *Module) {
			for range functions {
				m.AddFunc(Signature{}, nil, slices.Repeat(Code{}.I32(0).Access(I32Load, 0).Op(Drop), 300))
			}
		}))
		first, second := runCall(p, "m", ""), runCall(p, "m", "")
		if first.err != "" || first != second {
			t.Fatalf("two runs gave %+v and %+v", first, second)
		}
		each = append(each, first.used/int64(4*functions))
	}
	if each[0] > 1600 || each[1] < 3*each[0] {
		t.Errorf("a call cost %d among few functions, and %d among many", each[0], each[1])
	}
}

// An empty function has hundreds of bytes of machine code, so a thousand of them overflow a real cache.
func TestManyEmptyFunctionsOverflowTheCache(t *testing.T) {
	var each []int64
	for _, functions := range []uint32{500, 1000} {
		var calls Code
		for i := range functions {
			calls = calls.Op(Call, funcHandle+2+i)
		}
		body := Code{}.Op(Loop)
		body = append(body, calls...).Get(localScratch).I32(1).Op(I32Add).Op(LocalTee, localScratch).I32(9).Op(I32LeU).Op(BrIf, 0).Op(End)
		got := runCall(load(t, guest(body, func(m *Module) {
			for range functions {
				m.AddFunc(Signature{}, nil, nil)
			}
		})), "m", "")
		if got.err != "" {
			t.Fatal(got.err)
		}
		each = append(each, got.used/int64(10*functions))
	}
	if each[0] > 50 || each[1] < FuelPerMicrosecond/10 {
		t.Errorf("a call cost %d among few functions, and %d among many", each[0], each[1])
	}
}
