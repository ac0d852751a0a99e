package host

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

// playTimers has the named instances begin, and then runs entries, each on a host that is loaded anew. It returns the timers that each has run.
func (g *classBench) playTimers(keys []string, entries int, handler func(h sandbox.Host, m *sandbox.Message, key, timer string) error) map[string][]string {
	ran := map[string][]string{}
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		key := grid.InstanceKey(m.Self)
		if m.Kind != sandbox.KindTimer {
			return handler(h, m, key, "")
		}
		ran[key] = append(ran[key], string(m.Method))
		return handler(h, m, key, string(m.Method))
	}
	g.sessions++
	g.calls(len(keys), func(i uint64, c *grid.ClientCall) {
		c.To, c.Instance, c.Session, c.Method = partition, []byte(keys[i]), grid.SessionID{g.sessions, i}, []byte("m")
	})
	for range entries {
		g.restart()
		g.wait(time.Millisecond)
	}
	return ran
}

// L4018.
func TestANeighboursBacklogLeavesAnInstancesTimersInOrder(t *testing.T) {
	g := newClassBench(t)
	handler := func(h sandbox.Host, m *sandbox.Message, key, timer string) (err error) {
		if timer == "" && key != "busy" {
			return errors.Join(setTimer(h, "earlier", m.Now-int64(time.Minute)), setTimer(h, "later", m.Now))
		}
		for i := 0; i < 100 && timer == ""; i++ {
			err = errors.Join(err, setTimer(h, strconv.Itoa(i), m.Now-int64(time.Second)))
		}
		return err
	}
	g.playTimers([]string{"busy"}, 0, handler)
	g.now = g.now.Add(time.Millisecond)
	ran := g.playTimers([]string{"ann", "bob"}, 10, handler)
	if got := fmt.Sprint(ran["ann"], ran["bob"], len(ran["busy"])); got != "[earlier later] [earlier later] 100" {
		t.Errorf("these have run: %s", got)
	}
}

// The orders are those that a plain service has in past_timer_test.go.
func TestEachInstancesNamesPassItsOwnTimersOnce(t *testing.T) {
	keys := []string{"ann", "bob", "cy"}
	ran := newClassBench(t).playTimers(keys, 4, func(h sandbox.Host, m *sandbox.Message, _, timer string) error {
		if timer == "" {
			return errors.Join(setTimer(h, "a", m.Now+1), setTimer(h, "b", m.Now+2))
		} else if next := map[string]string{"a": "x", "x": "y", "y": "x"}[timer]; next != "" {
			return setTimer(h, next, 0)
		}
		return nil
	})
	for _, key := range keys {
		if !slices.Equal(ran[key], []string{"a", "x", "y", "b", "x"}) {
			t.Errorf("%s has run %v", key, ran[key])
		}
	}
}

func TestAnInstanceThatPollsAtTheTime0DoesNotSlowItsNeighboursTimers(t *testing.T) {
	ran := newClassBench(t).playTimers([]string{"poller", "ann"}, 3, func(h sandbox.Host, m *sandbox.Message, key, timer string) (err error) {
		if key == "poller" {
			return setTimer(h, "poll", 0)
		}
		for i := 0; i < 50 && timer == ""; i++ {
			err = errors.Join(err, setTimer(h, strconv.Itoa(i), m.Now+1))
		}
		return err
	})
	if len(ran["ann"]) != 50 || len(ran["poller"]) != 3 {
		t.Errorf("in three entries, %d of 50 timers have run, and %d polls", len(ran["ann"]), len(ran["poller"]))
	}
}

// P4306.
func TestDestroyCostsTheSameAmongAnyNumberOfOthersTimers(t *testing.T) {
	cost := func(others int) time.Duration {
		g := newClassBench(t)
		expiry := func(h sandbox.Host, m *sandbox.Message) error { return setTimer(h, "expiry", m.Now+int64(time.Hour)) }
		for i := range 1 + others {
			g.do(strconv.Itoa(i), expiry)
		}
		before := g.host.Work()
		g.do("0", destroy)
		g.expect(g.host.rows[partition].service.timers.Len(), strconv.Itoa(others))
		return g.host.Work() - before
	}
	if alone, amid := cost(0), cost(1000); amid > alone+2*time.Microsecond {
		t.Errorf("it is charged %v alone, and %v amid 1,000 timers", alone, amid)
	}
}

// P4307.
func TestADrawAmongDueTimersCostsTheSameAmongAnyNumber(t *testing.T) {
	costOfEach := func(instances int) time.Duration {
		g, at := newClassBench(t), grid.Time(0)
		for i := range instances {
			g.do(strconv.Itoa(i), func(h sandbox.Host, m *sandbox.Message) error {
				if at = cmp.Or(at, grid.Time(m.Now).Add(time.Minute)); m.Kind == sandbox.KindTimer {
					return nil
				}
				return setTimer(h, "together", int64(at))
			})
		}
		before := g.host.Work()
		g.wait(2 * time.Minute)
		g.drain(nil)
		g.expect(g.host.rows[partition].service.timers.Len(), "0")
		return (g.host.Work() - before) / time.Duration(instances)
	}
	if few, many := costOfEach(100), costOfEach(3000); many > few*5/4 {
		t.Errorf("a timer is charged %v among 100, and %v among 3,000", few, many)
	}
}

// P5044.
func TestAnImportGoesOnErasingADestroyedInstance(t *testing.T) {
	g := newClassBench(t)
	g.put("x", 2000, 10)
	g.put("y", 1, 10)
	g.do("x", destroy)
	g.checkpoint()
	image, err := g.store.Pin()
	if err != nil {
		t.Fatal(err)
	}
	defer image.Close()
	page, err := Export(image, g.host.rows[partition].service.space, nil, 1<<20)
	if err != nil || page.Timers != 1 {
		t.Fatalf("the export has %d timers: %v", page.GetTimers(), err)
	}

	const imported = partition + 1
	g.rows(&control.Row{Service: uint32(imported), Address: "copy#0", Epoch: 1, Module: page.Module, Importing: true, Class: g.host.rows[partition].Class})
	send := func(number uint64, method string, body []byte) {
		g.calls(1, func(_ uint64, c *grid.ClientCall) {
			c.To, c.Session, c.Number, c.Method, c.Body = imported, grid.SessionID{0, 1}, number, []byte(method), body
		})
		g.drain(nil)
		g.expect(g.told(), fmt.Sprint(number, " replied"))
	}
	send(1, grid.MethodImport, page.Pairs)
	send(2, grid.MethodOpen, wire.Fixed(nil, page.Digest))
	for range 10 {
		g.wait(time.Millisecond)
	}
	g.expect(g.host.rows[imported].service.data.Keys, "2") // the other instance's head, and its key
}
