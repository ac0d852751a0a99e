package host

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/layout"
)

func TestModulesThatDoNotFitTakeTurnsAndNoHandlerWaitsForALoad(t *testing.T) {
	const count, first, entries, budget = 24, 10, 400, 112 << 20
	g := newBench(t)
	g.host.modules.SetBudget(budget, g.host.lastUses)
	loadedInAnEntry := 0
	g.expectServed()
	g.compile = func([]byte) (sandbox.Program, error) {
		loadedInAnEntry++
		return g, nil
	}
	ran := map[string]int{}
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		ran[m.Self]++
		return h.Reply(nil)
	}
	// The replicas load what they are asked to, and the next entry says so.
	load := func() {
		g.observations = new(control.Observations)
		for _, hash := range g.host.modules.Compiling() {
			g.host.programs.Warm(hash, g)
			g.observations.Compiled = append(g.observations.Compiled, hash[:])
		}
	}
	for id := range uint32(count) {
		code := fmt.Append(make([]byte, 2<<20), id)
		hash := sha256.Sum256(code)
		g.now = g.now.Add(time.Millisecond)
		g.host.modules.Add(&control.Module{Hash: hash[:], Code: code}, g.host.lastUses)
		load()
		g.rows(&control.Row{Service: first + id, Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
	}
	for n := range uint64(entries) {
		calls := [][]byte{call(a, n+1, n, "set")}
		for id := range grid.ServiceID(count) {
			calls = append(calls, call(first+id, n+1, n, "set"))
		}
		g.now = g.now.Add(10 * time.Millisecond)
		g.stream(1, calls...)
		g.expect(ran["a"], fmt.Sprint(n+1))
		load()
	}
	g.expect(fmt.Sprint(loadedInAnEntry, len(ran)), fmt.Sprint(0, count+1))
	inMemory := 0
	for _, hash := range g.host.ModulesInUse() {
		if g.host.programs.Has(hash) {
			inMemory++
		}
	}
	g.atMost("modules in memory", inMemory, budget/grid.ModuleMemory(2<<20)+1)
	saved := func() []byte {
		var message layout.Host
		g.host.modules.Save(&message)
		return control.Append(nil, &message)
	}
	before := saved()
	g.restart()
	g.expect(saved(), fmt.Sprint(before))
}

func TestAModuleThatWasOnlyIdleKeepsItsRankAndSmallOnesAreLoadedTogether(t *testing.T) {
	const count, first = 400, 10
	g, ran := newBench(t), map[string]int{}
	g.host.modules.SetBudget(192<<20, g.host.lastUses)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		ran[m.Self]++
		return h.Reply(nil)
	}
	pass := func(d time.Duration) {
		for range d / (20 * time.Millisecond) {
			g.observations = new(control.Observations)
			for _, hash := range g.host.modules.Compiling() {
				g.observations.Compiled = append(g.observations.Compiled, hash[:])
			}
			g.wait(20 * time.Millisecond)
		}
	}
	pass(defaults.Host.ModuleIdle.Get() + time.Second)
	for id := range uint32(count) {
		hash := sha256.Sum256(fmt.Append(nil, id))
		g.now = g.now.Add(time.Millisecond)
		g.host.modules.Add(&control.Module{Hash: hash[:], Code: fmt.Append(nil, id)}, g.host.lastUses)
		g.rows(&control.Row{Service: first + id, Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
	}
	for n := range uint64(8) {
		calls := [][]byte{call(a, n+1, n, "set")}
		for id := range grid.ServiceID(count) {
			calls = append(calls, call(first+id, n+1, n, "set"))
		}
		g.stream(1, calls...)
		pass(500 * time.Millisecond)
		g.expect(ran["a"], fmt.Sprint(n+1))
	}
	g.expect(len(ran), fmt.Sprint(count+1))
}

// P819. A gateway would refuse calls, which shortens no such wait.
func TestAWaitForAModuleIsNoBacklog(t *testing.T) {
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
	g.observations = &control.Observations{Compiled: [][]byte{hash[:]}}
	g.wait(time.Millisecond)
	g.observations = &control.Observations{Uncompiled: [][]byte{hash[:]}}
	g.wait(time.Millisecond)
	g.observations = nil
	for n := range uint64(50) {
		g.now = g.now.Add(50 * time.Millisecond)
		g.stream(1, call(a, n+1, n, "slow"))
		g.client(n+1, g.now, "slow")
	}
	s := g.host.rows[a].service
	g.expect(fmt.Sprint(s.mail.Queued(), s.clientsWait(), s.longWait()), "100 0s 0s")
	g.observations = &control.Observations{Compiled: [][]byte{hash[:]}}
	g.wait(time.Millisecond)
	g.expect(fmt.Sprint(s.mail.Queued() < 100, s.mail.Queued() > 50, s.clientsWait(), s.longWait()), "true true 0s 0s")
}
