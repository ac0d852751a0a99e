package sandbox

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"meridian/internal/sandbox/meter"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// In a module made by guest, these are the functions and the handler's locals.
const (
	funcPut = iota
	funcGet
	funcHandle

	localSize    = 0
	localScratch = 1
)

// guest returns a module with a page of memory, a mutable global and a handler
// that runs body and replies with the 8 bytes at address 0.
func guest(body Code, changes ...func(*Module)) []byte {
	m := &Module{Memory: Limits{Min: 1, Max: 1 << 16}}
	for _, name := range []string{"put", "get"} {
		m.Imports = append(m.Imports, Import{Module: "meridian1", Name: name, Signature: m.AddSignature(serviceImports[name].signature.parse())})
	}
	m.AddGlobal(Global{Type: I32, Mutable: true, Init: Code{}.I32(0)})
	m.Exports = []Export{
		{Name: exportHandle, Index: m.AddFunc(signature("i:I").parse(), []Type{I32}, slices.Clone(body).I64(8<<32))},
		{Name: exportInbox, Index: m.AddFunc(signature(":I").parse(), nil, Code{}.I64(1024<<32|1024))},
	}
	for _, change := range changes {
		change(m)
	}
	return m.Encode()
}

func forever(body Code) Code { return append(Code{}.Op(Loop), body...).Op(Br, 0).Op(End) }

func growBy(pages int32) Code { return Code{}.I32(pages).Op(MemoryGrow).Op(Drop) }

func storeAt(address int32, offset uint32) Code {
	return Code{}.I32(address).I64(-1).Access(I64Store, offset)
}

// scribble writes to a new block of all memory at each turn.
var scribble = slices.Concat(growBy(1023), forever(Code{}.
	Get(localScratch).I32(4099*meter.BlockSize).Op(I32Add).I32(MaxMemory-8).Op(I32And).Op(LocalTee, localScratch).
	I64(1).Access(I64Store, 0)))

// hugeFrame keeps thousands of values alive across a call to itself.
func hugeFrame() (c Code) {
	const values = 5000
	for i := range uint32(values) {
		c = c.I32(0).Access(I64Load, 8*i)
	}
	c = c.I32(0).Op(Call, funcHandle)
	for range values {
		c = c.Op(I64Add)
	}
	return c.Op(Return)
}

// callTree makes 2^40 calls, with no loop and little depth.
var callTree = Code{}.Get(localSize).I32(100).Op(I32LeU).Op(If).
	Get(localSize).I32(1).Op(I32Add).Op(Call, funcHandle).Op(Drop).
	Get(localSize).I32(1).Op(I32Add).Op(Call, funcHandle).Op(Drop).Op(End)

var hostile = []struct {
	name string
	body Code
	want error
}{
	{"an endless loop", forever(nil), ErrOutOfFuel},
	{"an endless switch", Code{}.Op(Loop).I32(0).Op(BrTable, 0, 0).Op(End), ErrOutOfFuel},
	{"a tree of calls", callTree, ErrOutOfFuel},
	{"endless puts", forever(Code{}.I32(0).I32(8).I32(0).I32(PageSize).Op(Call, funcPut)), ErrOutOfFuel},
	{"endless gets", forever(Code{}.I32(0).I32(8).I32(0).I32(8).Op(Call, funcGet).Op(Drop)), ErrOutOfFuel},
	{"endless fills", slices.Concat(growBy(1023), forever(Code{}.I32(0).I32(1).I32(MaxMemory).Op(MemoryFill))), ErrOutOfFuel},
	{"endless growth", forever(growBy(1)), ErrOutOfFuel},
	{"endless cache misses", scribble, ErrOutOfFuel},
	{"endless recursion", Code{}.I32(0).Op(Call, funcHandle).Op(Drop), ErrTooDeep},
	{"recursion with huge frames", hugeFrame(), ErrTooDeep},
	{"a store below 0", storeAt(-8, 0), ErrTrap},
	{"a store at the marks", storeAt(-meter.Base, 0), ErrTrap},
	{"an offset that wraps around", storeAt(0, 1<<32-meter.Base), ErrTrap},
	{"an address and offset that wrap around", storeAt(math.MinInt32, 1<<31-meter.Base), ErrTrap},
	{"a store past the end", storeAt(PageSize-7, 0), ErrTrap},
	{"a fill of the marks", Code{}.I32(-meter.Base).I32(0).I32(64).Op(MemoryFill), ErrTrap},
	{"a copy to the marks", Code{}.I32(-meter.Base).I32(0).I32(64).Op(MemoryCopy), ErrTrap},
	{"a copy from the marks", Code{}.I32(0).I32(-meter.Base).I32(64).Op(MemoryCopy), ErrTrap},
	{"a put from the marks", Code{}.I32(0).I32(8).I32(-meter.Base).I32(64).Op(Call, funcPut), ErrTrap},
	{"a get into the marks", Code{}.I32(0).I32(0).I32(-meter.Base).I32(64).Op(Call, funcGet).Op(Drop), ErrTrap},
	{"a long key", Code{}.I32(0).I32(MaxKey+1).I32(0).I32(0).Op(Call, funcPut), ErrTooLarge},
	{"a reply outside memory", Code{}.I64(-1).Op(Return), ErrTrap},
	{"a division by zero", Code{}.I32(1).I32(0).Op(I32DivS).Op(Drop), ErrTrap},
}

func TestHostileHandlers(t *testing.T) {
	for _, c := range hostile {
		t.Run(c.name, func(t *testing.T) {
			p := load(t, guest(c.body))
			var results [2]result
			for i := range results {
				used, err := p.Run(new(idle), callOf("m", ""), initFuel/4)
				if !errors.Is(err, c.want) {
					t.Fatalf("got %v, want %v", err, c.want)
				}
				results[i] = result{err: err.Error(), used: used}
				checkReset(t, p)
			}
			if results[0] != results[1] || strings.Contains(results[0].err, "\n") {
				t.Errorf("two runs gave %+v", results)
			}
		})
	}
}

func TestAMemoryBombStopsAtTheLimit(t *testing.T) {
	// It grows until that fails, and replies with its size.
	bomb := Code{}.Op(Loop).I32(1).Op(MemoryGrow).I32(1).Op(I32Add).Op(BrIf, 0).Op(End).
		I32(0).Op(MemorySize).Access(I32Store, 0)
	p := load(t, guest(bomb))
	for range 2 {
		if got := runCall(p, "m", ""); got.reply != "\x00\x04\x00\x00\x00\x00\x00\x00" {
			t.Fatalf("got %+v, want 1024 pages", got)
		}
	}
}

func TestNothingIsLeftOver(t *testing.T) {
	// Each reads a place into the reply, and then writes all ones there.
	readThenWrite := func(address int32, write Code) Code {
		return slices.Concat(Code{}.I32(0).I32(address).Access(I64Load, 0).Access(I64Store, 0), write)
	}
	here := Code{}.Get(localScratch).I64(-1).Access(I64Store, 8000)
	for name, body := range map[string]Code{
		"a store across two blocks": readThenWrite(8*meter.BlockSize, storeAt(8*meter.BlockSize-1, 0)),
		"a loop that moves its address": readThenWrite(16_000, slices.Concat(here, Code{}.Op(Loop), here).
			Get(localScratch).I32(1000).Op(I32Add).Op(LocalTee, localScratch).I32(20_000).Op(I32LeU).Op(BrIf, 0).Op(End)),
		"a distant offset":      readThenWrite(40_000, storeAt(8, 39_992)),
		"a fill":                readThenWrite(30_000, Code{}.I32(9000).I32(-1).I32(21_001).Op(MemoryFill)),
		"a value from the host": readThenWrite(20_000, Code{}.I32(0).I32(0).I32(20_000).I32(8).Op(Call, funcGet).Op(Drop)),
		"the end of the inbox":  readThenWrite(1500, nil),
		"grown memory":          slices.Concat(growBy(1023), readThenWrite(MaxMemory-8, storeAt(MaxMemory-8, 0))),
		"the size of memory":    Code{}.I32(0).I32(1).Op(MemoryGrow).I32(1).Op(I32Sub).Access(I32Store, 0),
		"a global":              Code{}.I32(0).Op(GlobalGet, 0).Access(I32Store, 0).I32(-1).Op(GlobalSet, 0),
	} {
		p, h := load(t, guest(body)), newRecorder()
		h.store[""] = []byte("a secret")
		runOn(p, h, callOf("m", strings.Repeat("a secret", 100)))
		if got := runOn(p, h, callOf("m", "")); got.reply != string(make([]byte, 8)) {
			t.Errorf("%s: the next message got %+v", name, got)
		}
	}
}

func TestInvalidModules(t *testing.T) {
	const firstAdded = funcHandle + 2
	start := func(body Code) func(*Module) {
		return func(m *Module) { m.Start = new(m.AddFunc(Signature{}, nil, body)) }
	}
	valid := guest(nil)
	for _, c := range []struct {
		name string
		code []byte
		want string
	}{
		{"text", []byte("#!/bin/sh"), "not WebAssembly"},
		{"half a module", valid[:len(valid)/2], "ends too soon"},
		{"a huge module", make([]byte, MaxModule+1), "the limit is"},
		{"a type error", guest(Code{}.Op(I32Add)), "invalid function"},
		{"setting the meter", guest(Code{}.I64(1<<60).Op(GlobalSet, 1)), "no global 1"},
		{"setting an added local", guest(Code{}.I64(1<<60).Op(LocalSet, 7)), "no local 7"},
		{"calling an added function", guest(Code{}.I32(0).I32(0).I32(0).Op(Call, firstAdded)), "no function 4"},
		{"an added function in the table", guest(nil, func(m *Module) {
			m.TableSize, m.Elements = 1, []Elements{{Funcs: []uint32{firstAdded}}}
		}), "no function 4"},
		{"data on the marks", guest(nil, func(m *Module) {
			m.Data = []Data{{Offset: 1<<32 - meter.Base, Bytes: []byte{1}}}
		}), "outside memory"},
		{"table.set", guest(Code{0x26, 0}), "not supported"},
		{"SIMD", guest(Code{0xfd, 0}), "not supported"},
		{"atomics", guest(Code{0xfe, 3, 0}), "not supported"},
		{"too much memory", guest(nil, func(m *Module) { m.Memory.Min = 1025 }), "the limit is 64"},
		{"a frame beyond measure", guest(slices.Repeat(Code{}.Op(Block).Op(End), 1000), func(m *Module) {
			m.Funcs[0].Locals = slices.Repeat([]Type{I64}, 4000)
		}), "too complex"},
		{"loops that take minutes to compile", guest(slices.Repeat(Code{}.Op(Loop).Get(0).Op(BrIf, 0).Op(End), 20_000)), "too complex"},
		{"an unknown import", guest(nil, func(m *Module) { m.Imports[0].Name = "launch" }), `"meridian1.launch"`},
		{"a mistyped import", guest(nil, func(m *Module) { m.Imports[0].Name = "get" }), "wrong signature"},
		{"no handler", guest(nil, func(m *Module) { m.Exports = m.Exports[1:] }), "doesn't export meridian1_handle"},
		{"an inbox outside memory", guest(nil, func(m *Module) { m.Memory.Min = 0 }), "inbox lies outside"},
		{"an endless start", guest(nil, start(forever(Code{}.I32(1).Op(MemoryGrow).Op(Drop)))), "initialisation failed: out of fuel"},
		{"a put at the start", guest(nil, start(Code{}.I32(0).I32(0).I32(0).I32(0).Op(Call, funcPut))), "only a handler"},
	} {
		if err := engine.Check(c.code); !errors.Is(err, ErrInvalidModule) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

// Whatever is accepted must stop, leave nothing behind, and do the same again.
func FuzzLoad(f *testing.F) {
	f.Add(greeterCode(f))
	for _, c := range hostile {
		if len(c.body) < 100 {
			f.Add(guest(c.body))
		}
	}
	f.Fuzz(func(t *testing.T, code []byte) {
		p, err := engine.Load(code)
		if err != nil {
			if !errors.Is(err, ErrInvalidModule) {
				t.Fatal(err)
			}
			return
		}
		var results [2]result
		for i := range results {
			h := newRecorder()
			used, err := p.Run(h, callOf("greet", "Ann"), initFuel/500)
			if results[i] = (result{reply: string(h.reply), used: used}); err != nil {
				results[i].err = err.Error()
			}
			checkReset(t, p)
		}
		if results[0] != results[1] {
			t.Errorf("two runs gave %+v", results)
		}
	})
}

// BenchmarkHostile shows how long initFuel, five times MaxFuel, lasts in the worst hands.
func BenchmarkHostile(b *testing.B) {
	for _, c := range hostile {
		if c.want == ErrOutOfFuel || c.want == ErrTooDeep {
			b.Run(c.name, func(b *testing.B) { benchmarkRun(b, load(b, guest(c.body)), callOf("m", "")) })
		}
	}
}

// A counter is a Host that counts its reads.
type counter struct {
	idle
	gets int
}

func (c *counter) Get(key []byte) ([]byte, bool) {
	c.gets++
	return c.idle.Get(key)
}

func TestKeysThatMayBeOnDiskCostMore(t *testing.T) {
	get := Code{}.I32(0).I32(8).I32(0).I32(8).Op(Call, funcGet).Op(Drop)
	h, m := new(counter), callOf("m", "")
	if _, err := load(t, guest(forever(get))).Run(h, m, MaxFuel); err != ErrOutOfFuel || h.gets > 4100 {
		t.Errorf("one handler read %d keys, and ended with %v", h.gets, err)
	}
	p := load(t, guest(get))
	cached, _ := p.Run(h, m, MaxFuel)
	m.Uncached = true
	if uncached, _ := p.Run(h, m, MaxFuel); uncached-cached != priceUncached-priceCached {
		t.Errorf("one read cost %d, and %d in a large service", cached, uncached)
	}
}

func TestAnInstanceCountsTheMemoryThatItKeeps(t *testing.T) {
	deep := Code{}.Get(localSize).I32(20_000).Op(I32LeU).Op(If).Get(localSize).I32(1).Op(I32Add).Op(Call, funcHandle).Op(Drop).Op(End)
	for name, body := range map[string]Code{"grown memory": growBy(100), "a grown stack": deep} {
		p := load(t, guest(body)).(Resident)
		if name == "a grown stack" { // package x64 has one for each thread, and not for each instance
			p = loadWith(t, buildWithWazero, guest(body)).(Resident)
		}
		before, _ := p.Bytes()
		got := runCall(p, "m", "")
		if after, _ := p.Bytes(); got.err != "" || after < before+256<<10 {
			t.Errorf("%s: %d bytes before, and %d after %+v", name, before, after, got)
		}
		p.Close()
	}
}

// This guest rejects with its body, and so can do what the SDK once did. Any other reason is a handler's own, and so is any that the SDK passes on.
func TestAnOlderModulesUnknownTimerOrOutcomeTraps(t *testing.T) {
	const inbox = 1024
	reject := Code{}.I32(inbox+headerSize+int32(len("gone"))).I32(inbox).Access(I32Load, headerSize-4).Op(Call, 0)
	older := load(t, guest(reject, func(m *Module) {
		m.Imports[0].Name, m.Imports[0].Signature = "reject", m.AddSignature(serviceImports["reject"].signature.parse())
	}))
	for _, kind := range []Kind{KindCall, KindOutcome, KindTimer} {
		for reason, unknown := range map[string]bool{"unknown method gone": true, "unknown method": true, "unknown method other": false, "no": false} {
			_, err := older.Run(newRecorder(), &Message{Kind: kind, Method: []byte("gone"), Body: []byte(reason)}, MaxFuel)
			if traps := unknown && kind != KindCall; errors.Is(err, ErrTrap) != traps || errors.As(err, new(Reject)) == traps {
				t.Errorf("kind %d, rejected with %q: %v", kind, reason, err)
			}
		}
	}
	_, err := probe(t).Run(newRecorder(), &Message{Kind: KindOutcome, Method: []byte("refuse"), Body: []byte("unknown method refuse")}, MaxFuel)
	if !errors.As(err, new(Reject)) {
		t.Errorf("a handler's own error became %v", err)
	}
}
