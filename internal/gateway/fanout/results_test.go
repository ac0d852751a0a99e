package fanout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/testing/knownbug"
)

// A stage is a hub's world, lane and router. The test ends its reads, and no timer goes off.
type stage struct {
	world.World
	Router
	hub   *Hub
	due   []func()
	reads []func(router.Outcome)
	heard []string // the tenant of each delivery
}

func (s *stage) NewLane(string, world.Work) world.Lane { return s }
func (s *stage) Do(f func())                           { s.due = append(s.due, f) }
func (*stage) After(time.Duration, func())             {}
func (*stage) Elapsed() time.Duration                  { return 0 }
func (*stage) PartitionOf(address string) string       { return address }

func (*stage) Ask(grid.GroupID, *control.Question, time.Duration, func(*control.Report, error)) {}

func (s *stage) Query(_ []router.Query, done func(router.Outcome)) { s.reads = append(s.reads, done) }

func (s *stage) run() {
	for ; len(s.due) > 0; s.due = s.due[1:] {
		s.due[0]()
	}
}

func (s *stage) listen(tenant string, topics int) {
	if s.hub == nil {
		s.hub = New(s, s, nil)
	}
	for i := range topics {
		s.hub.Join(Subscription{
			Address: fmt.Sprint(tenant, ":s", i), Request: events.Request{Topic: "t", AtEnd: true}, Caller: grid.NewCaller(tenant, "x", false),
		}, func(Delivery) { s.heard = append(s.heard, tenant) })
	}
	s.run()
}

// H4210.
func TestTenantsTakeTurnsAtTheLane(t *testing.T) {
	s := new(stage)
	s.listen("a", 100)
	s.listen("b", 1)
	for _, done := range s.reads {
		done(router.Outcome{Code: outcome.Replied, Body: new(events.Page).Append(nil)})
	}
	s.run()
	if place := slices.Index(s.heard, "b"); place < 0 || place > 1 {
		t.Errorf("the other tenant's page has had place %d", place)
	}
}

func TestATenantsReadsUnderWayAreBounded(t *testing.T) {
	if knownbug.Open(t, "H4210", `reads may bring \d+ MiB at once`) {
		return
	}
	s := new(stage)
	s.listen("a", 10_000)
	if mib := len(s.reads) * s.hub.limits.ReadBytes.Get() >> 20; mib > 256 {
		t.Errorf("one tenant's reads may bring %d MiB at once", mib)
	}
}
