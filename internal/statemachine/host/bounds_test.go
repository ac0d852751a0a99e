package host

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

func lower[T int | int64 | time.Duration](t *testing.T, limit *limits.Limit[T], to T) {
	before := limit.Get()
	t.Cleanup(func() { limit.Set(before) })
	limit.Set(to)
}

// This group plays each of the 47 that hold calls for one which is down, and then that one, whose callee runs nothing.
func TestWhatAllGroupsHoldThroughAnOutageIsNotShed(t *testing.T) {
	const groups = 48
	for _, size := range []int{1 << 10, 64 << 10, grid.MaxBodyBytes / 2} {
		g := newBench(t)
		for group := range uint32(groups - 2) {
			g.rows(&control.Row{Service: 4 + group, Address: fmt.Sprint("other", group), Owner: 2 + group, Epoch: 1})
		}
		g.restart()
		body := make([]byte, size)
		g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
			for h.Call([]byte("far"), []byte("set"), body, nil, nil, 0) == nil {
			}
			return nil
		}
		for n := range uint64(40) {
			g.client(n+1, g.now, "spray")
			g.wait(100 * time.Millisecond)
		}
		held := g.host.rows[a].service.outgoing.Unanswered().Calls

		g.host.rows[b].service.restUntil = grid.Never
		m := grid.Message{Kind: grid.KindCall, To: b, Epoch: 1, From: far, Method: []byte("set"), Body: body}
		for range (groups - 1) * held {
			m.Number, m.After = m.Number+1, m.Number
			g.host.Deliver(m.Append(nil))
			if last := g.host.rows[b].service.mail.Services.At(int(m.After)); len(last) < size {
				t.Fatalf("each group held %d calls of %d bytes, and call %d was shed", held, size, m.Number)
			}
		}
	}
}

func TestACallThatWaitsDoesNotKeepItsEntryInMemory(t *testing.T) {
	const entries = 64
	g := newBench(t)
	g.handler = func(sandbox.Host, *sandbox.Message) error { return nil }
	g.host.rows[b].service.restUntil = grid.Never
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	for n := range uint64(entries) {
		large := grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n + 1, After: n, Method: []byte("set"), Body: make([]byte, 1<<20)}
		g.stream(1, call(b, n+1, n, "set"), large.Append(nil))
	}
	if grown := heap() - before; grown > entries<<20/4 {
		t.Errorf("%d small calls hold %d MiB", g.host.rows[b].service.mail.Queued(), grown>>20)
	}
}

// Each service sets timers until it is refused.
func TestTheReservesOfManyServicesAreBounded(t *testing.T) {
	const services = 1000
	lower(t, &defaults.Host.RecordBytes, 1<<20)
	lower(t, &defaults.Host.ReservedServices, 64)
	g := newBench(t)
	var rows []*control.Row
	for id := range uint32(services) {
		rows = append(rows, &control.Row{Service: 4 + id, Address: fmt.Sprint("s", id), Epoch: 1, Module: g.host.rows[a].service.module[:]})
	}
	g.rows(rows...)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		for n := 0; h.SetTimer(fmt.Append(nil, n), m.Now+int64(time.Hour), []byte("set"), make([]byte, 256)) == nil; n++ {
		}
		return nil
	}
	for _, row := range rows {
		c := grid.ClientCall{To: grid.ServiceID(row.Service), Epoch: 1, Number: 1, FirstSent: g.now, Method: []byte("arm")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	}
	if pool := g.host.recordPool(); len(g.answers) != services || pool.Used > 3*pool.Size {
		t.Errorf("%d services hold %d KiB of a pool of %d", len(g.answers), pool.Used>>10, pool.Size>>10)
	}
}

// One subject takes all that it can, with a session for each call. A restart must not change what it is taken to hold.
func TestOneSubjectLeavesRoomInAServiceForAnother(t *testing.T) {
	lower(t, &defaults.Host.RecordBytes, 1<<20)
	lower(t, &defaults.Host.MaxSavedBytes, 4<<20)
	for _, method := range []string{"set", "large"} {
		g := newBench(t)
		runs := func(subject, session uint64) bool {
			c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{subject << 32, session}, Number: 1, FirstSent: g.now, Method: []byte(method)}
			g.answers = nil
			g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
			return g.answers[0].Status == grid.Replied
		}
		session := uint64(0)
		for runs(1, session) {
			session++
		}
		if !runs(2, 0) || runs(1, session) {
			t.Errorf("%s: after %d calls of one subject, the wrong one is refused", method, session)
		}
		for _, wait := range []time.Duration{0, 6 * time.Minute, time.Hour} {
			g.wait(wait)
			g.settle()
			kept := fmt.Sprint(g.host.rows[a].service.sessions.Holdings())
			g.restart()
			g.expect(fmt.Sprint(g.host.rows[a].service.sessions.Holdings()), kept)
		}
		g.expect(fmt.Sprint(g.host.rows[a].service.sessions.Holdings()), "map[] {0 0}")
	}
}

// K55.
func TestATenantsManySubjectsLeaveRoomInAServiceForAnotherTenant(t *testing.T) {
	lower(t, &defaults.Host.RecordBytes, 1<<20)
	lower(t, &defaults.Host.MaxSavedBytes, 4<<20)
	for _, method := range []string{"set", "large"} {
		g := newBench(t)
		g.rows(&control.Row{Service: 10, Address: "shop", Epoch: 1, Module: g.host.rows[a].service.module[:], Access: &control.Access{OpenToAll: true}})
		runs := func(tenant string, subject uint64) bool {
			c := grid.ClientCall{To: 10, Epoch: 1, Caller: grid.NewCaller(tenant, "ann", false), Session: grid.SessionID{subject << 32}, Number: 1, FirstSent: g.now, Method: []byte(method)}
			g.answers = nil
			g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
			return g.answers[0].Status == grid.Replied
		}
		subject := uint64(1)
		for runs("acme", subject) {
			subject++
		}
		if g.restart(); runs("acme", subject) || !runs("zeta", 0) {
			t.Errorf("%s: after calls of %d subjects, the wrong tenant is refused", method, subject)
		}
	}
}
