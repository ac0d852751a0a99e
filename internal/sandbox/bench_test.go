package sandbox

import (
	"strings"
	"testing"
)

// idle is a Host that costs nothing, so that benchmarks show the sandbox alone.
type idle struct {
	Host
	value [8]byte
}

func (h *idle) Get([]byte) ([]byte, bool) { return h.value[:], true }
func (h *idle) Put(_, _ []byte) error     { return nil }
func (h *idle) Reply([]byte) error        { return nil }

func benchmarkRun(b *testing.B, p Program, m *Message) {
	h := new(idle)
	var used int64
	b.ReportAllocs()
	for b.Loop() {
		used, _ = p.Run(h, m, initFuel)
	}
	b.ReportMetric(float64(used), "fuel/op")
	b.ReportMetric(float64(used)*float64(b.N)/float64(b.Elapsed().Microseconds()), "fuel/µs")
}

func BenchmarkGoGuest(b *testing.B) {
	p := probe(b)
	for _, method := range []string{"empty", "typical", "allocate", "reject", "panic", "compute", "churn"} {
		b.Run(method, func(b *testing.B) { benchmarkRun(b, p, callOf(method, strings.Repeat("x", 64))) })
	}
}

func BenchmarkLoad(b *testing.B) {
	probe(b)
	code, _ := probeCode()
	newProcess := func(dir string) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				e, _ := NewEngine(dir)
				if err := e.Check(code); err != nil {
					b.Fatal(err)
				}
			}
		}
	}
	dir := b.TempDir()
	if e, _ := NewEngine(dir); e.Check(code) != nil {
		b.Fatal("the cache wasn't filled")
	}
	b.Run("compile", newProcess(""))
	b.Run("from disk", newProcess(dir))
	b.Run("another instance", func(b *testing.B) {
		for b.Loop() {
			load(b, code)
		}
	})
}

func BenchmarkCGuest(b *testing.B) { benchmarkRun(b, load(b, greeterCode(b)), callOf("greet", "Ann")) }
