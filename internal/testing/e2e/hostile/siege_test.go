//go:build slow

package hostile

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/wasm"
)

// toleratedWait is what a neighbour may wait in the cases that judge time. It is far above docs/overload.md's 0.8 s.
const toleratedWait = 2 * time.Second

// besiege starts a grid of two groups, with the calm service "calm" on group 0 and "far" on group 1. Unlike try, it
// leaves the rest to its caller.
func besiege(t *testing.T) *trial {
	r := &trial{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 2, Replicas: *replicas})}
	r.operator = r.dial(r.grid.Token(), waitLimit)
	r.hostile = r.token("attackers")
	r.deployAll(slices.Concat(placed(0, "calm"), placed(1, "far")))
	var stop context.CancelFunc
	r.load, stop = context.WithCancel(t.Context())
	t.Cleanup(func() {
		stop()
		r.loads.Wait()
	})
	r.atRate(10, func(int) { r.spareTheMachine() })
	return r
}

// crowd leaves group 0 room for 96 small modules.
func (r *trial) crowd() {
	set := &apiv1.SetModuleBudgetRequest{Group: new(uint32(0)), Bytes: 192 << 20}
	_, err := r.operator.Grid().SetModuleBudget(r.Context(), connect.NewRequest(set))
	r.must(err)
}

func (r *trial) deployCode(code []byte, services []*apiv1.NewService) error {
	_, err := r.operator.Grid().Deploy(r.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: services}))
	return err
}

// A probe calls a calm service ten times a second, each call when the one before has ended.
type probe struct {
	mu      sync.Mutex
	since   time.Time // when the open call was made; zero if none is
	longest time.Duration
	waited  time.Duration // in calls that took over a second
	replies int
}

func (r *trial) probe(address string) *probe {
	p, c := new(probe), r.dial(r.token("probes"), 10*waitLimit)
	r.loads.Go(func() {
		for ; r.load.Err() == nil; time.Sleep(100 * time.Millisecond) {
			p.mu.Lock()
			p.since = time.Now()
			p.mu.Unlock()
			_, err := c.Call(r.load, address, "count", nil)
			p.mu.Lock()
			if p.account(); err == nil {
				p.replies++
			}
			p.since = time.Time{}
			p.mu.Unlock()
		}
	})
	return p
}

func (p *probe) account() {
	if wait := time.Since(p.since); !p.since.IsZero() {
		if p.longest = max(p.longest, wait); wait > time.Second {
			p.waited += wait
		}
	}
}

// take returns the longest wait since it was last called, the open call's included, and a line for the log.
func (p *probe) take() (time.Duration, string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.account()
	longest, text := p.longest, fmt.Sprintf("%d replies; the longest wait was %.1f s; %.0f s went by in waits of over a second", p.replies, p.longest.Seconds(), p.waited.Seconds())
	p.longest, p.waited, p.replies = 0, 0, 0
	return longest, text
}

// judge fails the test if the probe has waited too long since it was last judged.
func (r *trial) judge(p *probe, when string) {
	r.Helper()
	if longest, text := p.take(); longest > toleratedWait {
		r.Errorf("%s: %s", when, text)
	} else {
		r.Logf("%s: %s", when, text)
	}
}

func (r *trial) healths(group grid.GroupID) (all []*control.Health) {
	for _, n := range r.grid.Group(group) {
		ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
		if health, err := n.Health(ctx); err == nil {
			all = append(all, health)
		}
		cancel()
	}
	return all
}

func (r *trial) term(group grid.GroupID) (term uint64) {
	for _, health := range r.healths(group) {
		term = max(term, health.Term)
	}
	return term
}

// The functions that a bare module imports.
const (
	importSetTimer = iota
	importCall
	importClock
)

// bareModule returns a module with no inbox. Each of its functions has four i32 locals after its parameters.
func bareModule(memoryBytes int, data string, initialize, handle wasm.Code) []byte {
	m := &wasm.Module{Memory: wasm.Limits{Min: uint32(memoryBytes / wasm.PageSize), Max: 1 << 16}, Data: []wasm.Data{{Bytes: []byte(data)}}}
	ints, long := func(n int) []wasm.Type { return slices.Repeat([]wasm.Type{wasm.I32}, n) }, []wasm.Type{wasm.I64}
	for _, i := range []struct {
		name      string
		signature wasm.Signature
	}{
		{"set_timer", wasm.Signature{Params: slices.Concat(ints(2), long, ints(4))}},
		{"call", wasm.Signature{Params: ints(10), Results: ints(1)}},
		{"clock_time_get", wasm.Signature{Params: slices.Concat(ints(1), long, ints(1)), Results: ints(1)}},
	} {
		m.Imports = append(m.Imports, wasm.Import{Module: "meridian1", Name: i.name, Signature: m.AddSignature(i.signature)})
	}
	m.Imports[importClock].Module = "wasi_snapshot_preview1"
	m.Exports = []wasm.Export{
		{Name: "meridian1_handle", Index: m.AddFunc(wasm.Signature{Params: ints(1), Results: long}, ints(4), slices.Clone(handle).I64(0))},
		{Name: "meridian1_inbox", Index: m.AddFunc(wasm.Signature{Results: long}, nil, wasm.Code{}.I64(0))},
		{Name: "_initialize", Index: m.AddFunc(wasm.Signature{}, ints(4), initialize)},
	}
	return m.Encode()
}

// repeat runs some code so many times, and counts in local 3.
func repeat(times int, each wasm.Code) wasm.Code {
	c := append(wasm.Code{}.I32(int32(times)).Op(wasm.LocalSet, 3).Op(wasm.Loop), each...)
	return c.Get(3).I32(1).Op(wasm.I32Sub).Op(wasm.LocalTee, 3).Op(wasm.BrIf, 0).Op(wasm.End)
}

// timerAtOnce sets a timer that is due already.
var timerAtOnce = wasm.Code{}.I32(0).I32(1).I64(0).I32(0).I32(1).I32(0).I32(0).Op(wasm.Call, importSetTimer)

// callItself calls the service whose address is the first bytes of the module's data.
func callItself(address string) wasm.Code {
	return wasm.Code{}.I32(0).I32(int32(len(address))).I32(0).I32(1).I32(0).I32(0).I32(0).I32(0).I32(0).I32(0).Op(wasm.Call, importCall).Op(wasm.Drop)
}
