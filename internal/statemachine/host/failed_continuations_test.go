package host

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/timers"
)

// A timer or an outcome continues what an earlier handler has committed, so it stays if its handler is stopped.

// passSeconds lets time pass with an entry in each second.
func (g *bench) passSeconds(d time.Duration) {
	for end := g.now.Add(d); g.now < end; {
		g.wait(time.Second)
	}
}

// outcomeFromFar is what far says of one of a's calls.
func outcomeFromFar(number uint64, status grid.Status, body []byte) []byte {
	return (&grid.Message{Kind: grid.KindOutcome, To: a, Epoch: 1, From: far, Number: number, Status: status, Body: body}).Append(nil)
}

// reportNames says whether the group's report for operators names a service as being in any kind of trouble.
func (g *bench) reportNames(address string) bool {
	g.host.Sample(time.Second, 0)
	g.host.Sample(time.Second, 0) // a service that has had a turn in the period doesn't count as blocked
	load := g.host.describeLoad(new(control.LoadQuestion))
	return slices.ContainsFunc(load.Blocked, func(b *control.BlockedService) bool { return b.Address == address }) ||
		slices.ContainsFunc(load.Stuck, func(line string) bool { return slices.Contains(strings.Fields(line), address) })
}

func TestATimerWhoseHandlerTrapsIsReportedAndRunsOnceTheHandlerIsMended(t *testing.T) {
	g, broken, fired := newBench(t), true, 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch {
		case m.Kind == sandbox.KindCall:
			return h.SetTimer([]byte("payday"), m.Now+int64(time.Second), []byte("pay"), nil)
		case broken:
			return sandbox.ErrTrap
		}
		fired++
		return nil
	}
	g.expect(g.client(1, g.now, "arm"), "1 replied")
	g.passSeconds(10 * time.Second)
	if !g.reportNames("a") {
		t.Error("nothing in the group's report says that a timer of the service has failed")
	}
	g.restart()
	broken = false // as after an upgrade
	if g.passSeconds(10 * time.Minute); fired != 1 {
		t.Errorf("the timer has run %d times, and the service has %d timers", fired, g.host.rows[a].service.timers.Len())
	}
}

// The service does nothing wrong: each of its timers sets itself again, so it never holds more than it was allowed.
func TestNeighboursThatFillTheRecordsDoNotEndAServicesRepeatingTimers(t *testing.T) {
	const timers, others = 600, 100
	for _, crowded := range []bool{false, true} {
		g, body := newBench(t), make([]byte, 3000)
		first := g.addServices(others)
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			switch {
			case m.Self == "a" && m.Kind == sandbox.KindTimer:
				return h.SetTimer(m.Method, m.Now+int64(time.Minute), m.Method, m.Body)
			case m.Self == "a":
				for i := range timers {
					if err := h.SetTimer(fmt.Append(nil, i), m.Now+int64(time.Minute), fmt.Append(nil, i), body); err != nil {
						return err
					}
				}
			case m.Kind == sandbox.KindCall:
				for i := 0; i < 1000 && h.SetTimer(fmt.Append(nil, i), m.Now+int64(90*time.Second), nil, body) == nil; i++ {
				}
			}
			return nil
		}
		g.expect(g.client(1, g.now, "arm"), "1 replied")
		for id := first; crowded && id < first+others; id++ {
			g.clientOf(id, 1, 1, nil)
		}
		for range 300 {
			g.wait(time.Second)
			for range 20 {
				g.wait(time.Millisecond)
			}
		}
		if left := g.host.rows[a].service.timers.Len(); left != timers {
			t.Errorf("crowded=%v: minutes after its neighbours' timers have ended, the service has %d of its %d", crowded, left, timers)
		}
	}
}

// relayToFar is a service that asks far, and replies with the outcome unless its handler is made to fail.
func (g *bench) relayToFar(allowed func(sandbox.Host) error) (heard *int) {
	heard = new(int)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindCall {
			ticket, _ := h.Defer()
			return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), wire.Uint(nil, ticket), 0)
		}
		if err := allowed(h); err != nil {
			return err
		}
		*heard++
		context := wire.Read(m.Context)
		_ = h.ReplyTo(context.Uint(), m.Body)
		return nil
	}
	return heard
}

func TestAnOutcomeWhoseHandlerTrapsIsReportedAndRunsOnceTheHandlerIsMended(t *testing.T) {
	g, failure := newBench(t), sandbox.ErrTrap
	heard := g.relayToFar(func(sandbox.Host) error { return failure })
	g.client(1, g.now, "relay")
	g.stream(1, outcomeFromFar(1, grid.Replied, []byte("sent")))
	g.passSeconds(10 * time.Second)
	if !g.reportNames("a") {
		t.Error("nothing in the group's report says that the handler of an outcome has failed")
	}
	g.restart()
	failure = nil // as after an upgrade
	g.passSeconds(10 * time.Minute)
	if told := g.told(); *heard != 1 || told != "1 replied sent" {
		t.Errorf("the service has heard the outcome %d times, and its client was told %q", *heard, told)
	}
}

// continueBoth has each of a's calls leave a timer and a call to far, whose handlers are then.
func (g *bench) continueBoth(then func(sandbox.Host, *sandbox.Message) error) {
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind != sandbox.KindCall {
			return then(h, m)
		}
		if err := h.SetTimer(m.Method, m.Now+int64(time.Second), m.Method, nil); err != nil {
			return err
		}
		return h.Call([]byte("far"), []byte("ask"), nil, m.Method, nil, 0)
	}
}

func (g *bench) stuck() string {
	return strings.Join(g.host.describeLoad(new(control.LoadQuestion)).Stuck, "; ")
}

func TestAFailedHandlerBacksOffHoldsUpNothingAndRunsAtAnUpgrade(t *testing.T) {
	g, broken, tries := newBench(t), true, 0
	var ran []string
	g.continueBoth(func(_ sandbox.Host, m *sandbox.Message) error {
		if broken && string(m.Method) == "bad" {
			tries++
			return sandbox.ErrOutOfFuel
		}
		ran = append(ran, string(m.Method)+":"+string(m.Body))
		return nil
	})
	g.expect(g.client(1, g.now, "bad")+g.client(2, g.now, "good"), "1 replied2 replied")
	g.stream(1, outcomeFromFar(1, grid.Replied, []byte("one")), outcomeFromFar(2, grid.Replied, []byte("two")))
	g.passSeconds(10 * time.Minute)
	g.expect(ran, "[good:two good:]")
	g.expect(tries, "30") // each after 0, 1, 3, 7, 15, 31 and 63 s, and then once a minute
	g.restart()
	g.expect(g.stuck(), `a has handlers that fail, and keeps 1 outcomes and 1 timers to try again: the timer handler "bad" has failed 15 times: "out of fuel"`)
	g.stream(1, outcomeFromFar(1, grid.Rejected, []byte("another")))

	broken = false
	hash := sha256.Sum256([]byte("code"))
	g.rows(&control.Row{Service: uint32(a), Address: "a", Epoch: 1, Module: hash[:]})
	slices.Sort(ran)
	g.expect(ran, "[bad: bad:one good: good:two]")
	s := g.host.rows[a].service
	g.expect(fmt.Sprint(g.stuck(), s.retries.BodyBytes(), s.account.Held(budgets.Retries), s.account.Held(budgets.Timers), s.timers.Failed()), "0 0 0 0")
	_, left := g.store.Get(s.space, timers.RetryID(1).BodyKey())
	g.expect(left, "false")
}

// A handler that passes on ErrNoRoom has decided nothing.
func TestOnlyAHandlersOwnErrorEndsItsTimerOrOutcome(t *testing.T) {
	for refused, want := range map[bool]string{false: "0 0", true: "1 1"} {
		g := newBench(t)
		g.continueBoth(func(h sandbox.Host, _ *sandbox.Message) (err error) {
			for refused && err == nil {
				err = h.Call([]byte("far"), []byte("ask"), nil, nil, nil, 0)
			}
			return sandbox.Reject(fmt.Sprint(err))
		})
		g.client(1, g.now, "both")
		g.stream(1, outcomeFromFar(1, grid.Replied, nil))
		g.wait(2 * time.Second)
		s := g.host.rows[a].service
		g.expect(fmt.Sprint(s.retries.Len(), s.timers.Len()), want)
	}
}

// Each handler, once it is mended, needs room for a call, which its service's other kept outcomes must not deny it.
func TestKeptOutcomesCountAgainstTheirServiceAndStillDrain(t *testing.T) {
	g, broken, made, heard := newBench(t), true, uint64(0), uint64(0)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch {
		case m.Self == "a" && m.Kind == sandbox.KindCall:
			for i := 0; i < 1000 && h.Call([]byte("b"), []byte("x"), nil, []byte("heard"), make([]byte, 3000), 0) == nil; i++ {
				made++
			}
		case m.Kind == sandbox.KindOutcome && broken:
			return sandbox.ErrTrap
		case m.Kind == sandbox.KindOutcome:
			if err := h.Call([]byte("b"), []byte("x"), make([]byte, 4000), nil, nil, 0); err != nil {
				return sandbox.Reject(err.Error())
			}
			heard++
		}
		return nil
	}
	for n := range uint64(50) {
		g.client(n+1, g.now, "flood")
		for range 10 {
			g.wait(time.Millisecond)
		}
	}
	g.atMost("bytes of records", g.host.recordPool().Used, defaults.Host.RecordBytes.Get()/4)
	broken = false
	for range 100 {
		g.wait(time.Second)
		for range 20 {
			g.wait(time.Millisecond)
		}
	}
	g.expect(heard, fmt.Sprint(made))
}

func TestADeletedServiceKeepsNoFailures(t *testing.T) {
	g := newBench(t)
	g.continueBoth(func(sandbox.Host, *sandbox.Message) error { return sandbox.ErrTrap })
	g.client(1, g.now, "bad")
	g.stream(1, outcomeFromFar(1, grid.Replied, make([]byte, 1000)))
	g.wait(time.Second)
	g.rows(&control.Row{Service: uint32(a), Address: "a", Epoch: 1, Deleted: true})
	for range 2 {
		s := g.host.rows[a].service
		g.expect(fmt.Sprint(s.retries.Len(), s.timers.Len(), s.retries.BodyBytes(), s.account.Total()), fmt.Sprint(0, 0, 0, budgets.SessionBytes))
		g.restart()
	}
}

func TestAnExportCountsTheOutcomesAndTimersThatAreKept(t *testing.T) {
	g := newBench(t)
	g.continueBoth(func(sandbox.Host, *sandbox.Message) error { return sandbox.ErrTrap })
	leftOut := func() string {
		g.checkpoint()
		image, err := g.store.Pin()
		if err != nil {
			t.Fatal(err)
		}
		defer image.Close()
		page, err := Export(image, g.host.rows[a].service.space, nil, 1) // so that the count takes several pages
		if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprintf("%d calls, %d timers", page.Calls, page.Timers)
	}
	g.expect(g.client(1, g.now, "one")+g.client(2, g.now, "two")+g.client(3, g.now, "three"), "1 replied2 replied3 replied")
	g.expect(leftOut(), "3 calls, 3 timers")
	g.stream(1, outcomeFromFar(1, grid.Replied, []byte("one")), outcomeFromFar(2, grid.Replied, nil))
	g.passSeconds(10 * time.Second)
	g.expect(g.host.rows[a].service.retries.Len(), "2")
	g.expect(leftOut(), "3 calls, 3 timers")
}
