package sandbox

import (
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"

	"meridian/internal/sandbox/meter"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

func loadWith(t testing.TB, compile compiler, code []byte) Program {
	t.Helper()
	e, _ := NewEngine("")
	e.compile = compile
	p, err := e.Load(code)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// A tracer is a recorder that keeps the log too.
type tracer struct {
	*recorder
	log Output
}

func (h *tracer) Log(o *Output) { h.log = *o }

// Replicas of one group may use either.
func TestBothCompilersGiveTheSameOutcomesFuelAndLogs(t *testing.T) {
	compare := func(name string, both [2]Program, method string, fuels ...int64) {
		for _, fuel := range fuels {
			var got [2]string
			for i, p := range both {
				h := &tracer{recorder: newRecorder()}
				used, err := p.Run(h, callOf(method, "some words"), fuel)
				got[i] = fmt.Sprintf("%d fuel, %v, %q, %q, %q, %v", used, err, h.reply, h.effects, h.log.Text, h.log.Stack)
			}
			if got[0] != got[1] {
				t.Errorf("%s with %d fuel gave\n%.500s\nand with wazero\n%.500s", name, fuel, got[0], got[1])
			}
		}
	}
	loadBoth := func(code []byte) [2]Program {
		return [2]Program{loadWith(t, bestCompiler(), code), loadWith(t, buildWithWazero, code)}
	}
	code, _ := probeCode()
	probes := loadBoth(code)
	for _, method := range []string{"empty", "world", "reject", "panic", "recurse", "typical", "allocate", "churn", "compute", "store", "hoard"} {
		compare(method, probes, method, 500, 3_000, 9_000, 70_000, 1_500_000, initFuel)
	}
	for _, c := range hostile {
		compare(c.name, loadBoth(guest(c.body)), "m", 2_000, 1_000_000)
	}
}

// Package x64 tests no bounds, so the end of what faults must follow the size, up and down.
func TestMemoryEndsExactlyAtItsSize(t *testing.T) {
	for _, op := range []Op{I32Load16U, I64Load, I32Store8, I64Store} {
		width := map[Op]int32{I32Load16U: 2, I64Load: 8, I32Store8: 1, I64Store: 8}[op]
		// A message with a body has the memory grow by a page. Then comes an access that ends so many bytes past the old size.
		for _, past := range []int32{0, 1, PageSize, PageSize + 1, meter.MaxMemory, -1 << 31, -PageSize - 1 + width} {
			for _, offset := range []uint32{0, 200, PageSize - 8} {
				address := PageSize + past - width - int32(offset)
				access := Code{}.I32(0).Access(I32Load, 8).I32(address).Op(I32Add)
				if op.IsLoad() {
					access = access.Access(op, offset).Op(Drop)
				} else {
					access = map[int32]Code{1: access.I32(1), 8: slices.Clone(access).I64(1)}[width].Access(op, offset)
				}
				grow := slices.Concat(Code{}.I32(1024).Access(I32Load, headerSize-4).Op(If), growBy(1)).Op(End)
				p := load(t, guest(slices.Concat(grow, access)))
				for _, body := range []string{"", "grow", ""} {
					size := uint64(PageSize * (1 + min(1, len(body))))
					fits := uint64(uint32(address))+uint64(offset)+uint64(width) <= size
					if got := runCall(p, "m", body); fits && got.err != "" || !fits && got.err != errBadAddress.Error() {
						t.Errorf("%#x at %d+%d, with a size of %d, gave %q", op, uint32(address), offset, size, got.err)
					}
				}
				p.(Resident).Close()
			}
		}
	}
}

// A nosy Host has faults of its own, deep in a stack that must grow.
type nosy struct {
	idle
	recovered int
}

func (h *nosy) Get(key []byte) ([]byte, bool) {
	h.fault(1000)
	return h.idle.Get(key)
}

func (h *nosy) fault(depth int) {
	if depth > 0 {
		h.fault(depth - 1)
		return
	}
	defer func() {
		if recover() != nil {
			h.recovered++
		}
	}()
	runtime.GC()
	h.Host.Delete(nil) // which is nil
}

func TestAHostsFaultsAreStillGosOwn(t *testing.T) {
	get := Code{}.I32(0).I32(8).I32(0).I32(8).Op(Call, funcGet).Op(Drop)
	p, h := load(t, guest(slices.Concat(get, get, storeAt(-8, 0)))), new(nosy)
	if _, err := p.Run(h, callOf("m", ""), MaxFuel); h.recovered != 2 || err.Error() != errBadAddress.Error() {
		t.Errorf("the host recovered from %d faults, and the run gave %v", h.recovered, err)
	}
}

// Signals for preemption and for the profiler arrive while a guest has Go's registers and a stack of its own.
func TestGuestsRunAndFaultSideBySideWhileGoSignalsTheirThreads(t *testing.T) {
	if pprof.StartCPUProfile(io.Discard) == nil { // or it runs already
		defer pprof.StopCPUProfile()
	}
	get := Code{}.I32(0).I32(8).I32(0).I32(8).Op(Call, funcGet).Op(Drop)
	code, done := guest(slices.Concat(slices.Repeat(get, 20), growBy(1), storeAt(PageSize, 0), storeAt(2*PageSize, 0))), make(chan struct{})
	want := runCall(load(t, code), "m", "")
	var guests, collector sync.WaitGroup
	for range 8 {
		p := load(t, code)
		guests.Go(func() {
			for range 5000 {
				if got := runCall(p, "m", ""); got != want || got.err != errBadAddress.Error() {
					t.Errorf("got %+v, and at first %+v", got, want)
					return
				}
			}
		})
	}
	collector.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				runtime.GC()
			}
		}
	})
	guests.Wait()
	close(done)
	collector.Wait()
}

// Setting them to zero takes time, even if nothing reads them.
func TestManyLocalsCostFuel(t *testing.T) {
	const locals = 4000
	few, many := runCall(load(t, guest(nil)), "m", ""), runCall(load(t, guest(nil, func(m *Module) {
		m.Funcs[0].Locals = slices.Repeat([]Type{I32}, locals)
	})), "m", "")
	if many.err != "" || many.used-few.used < locals/5 {
		t.Errorf("few gave %+v, and many %+v", few, many)
	}
}

// Operands that a branch drops are no values of the function, and yet each may need a slot.
func TestADeepOperandStackCountsInItsFrame(t *testing.T) {
	body := slices.Repeat(Code{}.Get(localSize), 20_000).Op(Call, funcHandle).Op(Return)
	if got := runCall(load(t, guest(body)), "m", ""); got.err != ErrTooDeep.Error() {
		t.Errorf("got %+v", got)
	}
}

// A copy or a fill also marks the block in which its end lies, which here is beyond all memory.
func TestAllOfTheLargestMemoryCanBeFilledAndIsPutBack(t *testing.T) {
	const end, pages = meter.MaxMemory, meter.MaxMemory / PageSize
	fill := func(at, size int32) Code { return Code{}.I32(at).I32(-1).I32(size).Op(MemoryFill) }
	unlessBlank := Code{}.I32(end-8).Access(I32Load, 4).I32(end/2).Access(I32Load, 0).Op(I32Or).Op(If).Op(Unreachable).Op(End)
	for _, initial := range []uint32{1, pages} {
		body := slices.Concat(growBy(int32(pages-initial)), unlessBlank, fill(end, 0), fill(0, end), Code{}.I32(end).I32(end).I32(0).Op(MemoryCopy))
		for past, want := range []string{"", errBadAddress.Error()} {
			code := guest(slices.Concat(body, fill(end-1, int32(1+past))), func(m *Module) { m.Memory.Min = initial })
			var got []string
			for _, compile := range []compiler{bestCompiler(), buildWithWazero} {
				p := loadWith(t, compile, code)
				for range 2 {
					used, err := p.Run(newRecorder(), callOf("m", ""), initFuel)
					if got = append(got, fmt.Sprint(used, err)); (err == nil) != (want == "") || err != nil && err.Error() != want || got[len(got)-1] != got[0] {
						t.Errorf("from %d pages, with %d bytes too many: %q", initial, past, got)
					}
				}
				p.(Resident).Close()
			}
		}
	}
}
