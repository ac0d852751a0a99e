package testservice

import (
	"fmt"
	"testing"

	"meridian/internal/sandbox"
)

// oneValue is a Host in which every key has the same value.
type oneValue struct {
	blankHost
	value []byte
}

func (h *oneValue) Get([]byte) ([]byte, bool) { return h.value, true }

// BenchmarkHandlers runs the two handlers of a call between services. Modules take turns, so with many each finds
// the processor's caches cold.
func BenchmarkHandlers(b *testing.B) {
	code, err := Build(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	request := Request{ID: 1, Write: true, Keys: []uint32{7}}
	call := sandbox.Message{Method: []byte(MethodCall), Body: Pad(nil, request.Append(nil), 72)}
	outcome := sandbox.Message{Kind: sandbox.KindOutcome, Method: []byte(onGather), Body: make([]byte, 10), Context: make([]byte, 10)}
	head, record := &oneValue{value: appendWords(nil, 1, 2, 3, 64)}, &oneValue{value: []byte{0: 16, 200: 0}}
	cache := b.TempDir()
	for _, modules := range []int{1, 100} {
		var programs []sandbox.Program
		for range modules {
			engine, _ := sandbox.NewEngine(cache) // each maps the code at another address
			p, err := engine.Load(code)
			if err != nil {
				b.Fatal(err)
			}
			programs = append(programs, p)
		}
		b.Run(fmt.Sprint("modules=", modules), func(b *testing.B) {
			var fuel int64
			for i := 0; b.Loop(); i++ {
				first, callErr := programs[i%modules].Run(head, &call, sandbox.MaxFuel)
				second, err := programs[(i+modules/2)%modules].Run(record, &outcome, sandbox.MaxFuel)
				if fuel = first + second; callErr != nil || err != nil {
					b.Fatal(callErr, err)
				}
			}
			b.ReportMetric(float64(fuel), "fuel/op")
		})
	}
}
