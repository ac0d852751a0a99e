package host

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/arrival"
	"meridian/internal/statemachine/host/modules"
)

// withOwnModule gives the group a module and a service "other" that has it.
func (g *bench) withOwnModule(id uint32) []byte {
	code := []byte("other")
	hash := sha256.Sum256(code)
	g.host.modules.Add(&control.Module{Hash: hash[:], Code: code}, g.host.lastUses)
	g.rows(&control.Row{Service: id, Address: "other", Epoch: 1, Module: hash[:]})
	g.finishLoading()
	return hash[:]
}

func (g *bench) finishLoading() {
	g.observations = new(control.Observations)
	for _, hash := range g.host.modules.Compiling() {
		g.observations.Compiled = append(g.observations.Compiled, hash[:])
	}
	g.wait(time.Second)
}

func TestOnlyItsOwnServicesWaitForAModuleThatMustBeCompiledAgain(t *testing.T) {
	g := newBench(t)
	hash := g.withOwnModule(10)
	g.observations = &control.Observations{Uncompiled: [][]byte{hash}}
	g.stream(1, call(10, 1, 0, "set"), call(a, 1, 0, "set"))
	g.expect(fmt.Sprint(len(g.ran), g.host.describeModules().Waiting), "1 1")
	g.finishLoading()
	g.expect(fmt.Sprint(len(g.ran), g.host.describeModules().Waiting), "2 0")
}

func TestAnArrivalsModuleIsLoadedAndStaysSoUntilTheMoveEnds(t *testing.T) {
	g := newBench(t)
	hash := g.withOwnModule(10)
	state := func() string {
		return fmt.Sprint(g.host.modules.MayRun(modules.Hash(hash)), g.host.modules.HoldsUp(7))
	}
	g.host.modules.SetBudget(1, g.host.lastUses)
	g.host.onExpect(&control.Expect{Move: 7, Service: 11, Source: 1, Module: hash})
	g.host.arrivals.OnMirror(1, &control.Mirror{Move: 7})
	g.host.arrivals.Advance(&control.Observations{Copied: []uint64{7}})
	g.expect(fmt.Sprint(state(), " ", g.host.Tasks().Checks[0].NoModule), "false true true")
	g.wait(time.Second)
	g.finishLoading()
	g.restart()
	g.expect(g.host.modules.Budget(), "1")
	g.host.modules.SetBudget(1, g.host.lastUses)
	g.expect(state(), "true false")
	g.host.arrivals.Abort(7)
	g.host.modules.SetBudget(1, g.host.lastUses)
	g.expect(state(), "false false")
}

func TestAmongManyModulesTheFirstServicesOfEachShareAShard(t *testing.T) {
	g, together := newBench(t), defaults.Host.ServicesTogether.Get()
	var hash modules.Hash
	for i := range defaults.Host.ManyModules.Get() {
		hash = sha256.Sum256(fmt.Append(nil, i))
		g.host.modules.Add(&control.Module{Hash: hash[:], Code: fmt.Append(nil, i)}, g.host.lastUses)
	}
	shards := map[int]bool{}
	for move := range uint64(4) {
		g.host.onExpect(&control.Expect{Move: move + 1, Service: 1, Source: 1, Module: hash[:]})
	}
	g.wait(time.Second)
	g.restart()
	for move := range grid.MoveID(4) {
		g.expect(g.host.arrivals.All()[move+1].Space == arrival.CopyFor(&control.Expect{Move: uint64(move + 1)}).Space, "true")
	}
	for id := uint32(10); id < 100; id++ {
		g.rows(&control.Row{Service: id, Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
		if shards[g.host.rows[id].service.space.Part()] = true; int(id-10) < together {
			g.expect(len(shards), "1")
		}
	}
	g.expect(len(shards), "7")
}
