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
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
)

// P4311.
func TestAChainOfOutcomesLeavesRoomForOtherInstances(t *testing.T) {
	g, full := newClassBench(t), false
	g.farIsUp = true
	ask := func(h sandbox.Host, _ *sandbox.Message) error {
		return h.Call([]byte("far"), []byte("m"), nil, []byte("heard"), make([]byte, 3000), 0)
	}
	g.expect(g.do("job", ask), "replied")
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		for i := 0; i < 200 && !full; i++ {
			full = ask(h, m) != nil
		}
		return nil
	}
	for number := uint64(1); !full; number++ {
		g.atMost("outcomes", int(number), 100)
		g.acknowledgeAll(1)
		g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: partition, Epoch: 1, From: far, Number: number, Status: grid.Replied}).Append(nil))
		g.wait(time.Second)
	}
	g.acknowledgeAll(1)
	for i := range 3 {
		g.expect(g.do(fmt.Sprint("other", i), ask), "replied")
	}
}

func TestOutcomesWhoseFirstCallsAreLargerLeaveRoomForOtherInstances(t *testing.T) {
	if knownbug.Open(t, "P5423", `no room`) {
		return
	}
	g := newClassBench(t)
	g.farIsUp = true
	ask := func(h sandbox.Host, context int) error {
		return h.Call([]byte("far"), []byte("m"), nil, []byte("heard"), make([]byte, context), 0)
	}
	const batches, batch = 14, 500
	for range batches {
		g.expect(g.do("job", func(h sandbox.Host, _ *sandbox.Message) (err error) {
			for i := 0; i < batch && err == nil; i++ {
				err = ask(h, 0)
			}
			return err
		}), "replied")
		g.acknowledgeAll(1)
	}
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		ask(h, 3000)
		return nil
	}
	for number := uint64(1); number <= batches*batch; number++ {
		g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: partition, Epoch: 1, From: far, Number: number, Status: grid.Replied}).Append(nil))
		g.acknowledgeAll(1)
	}
	for i := range 3 {
		g.expect(g.do(fmt.Sprint("other", i), func(h sandbox.Host, _ *sandbox.Message) error { return ask(h, 3000) }), "replied")
	}
}

// S5460. Other services shrink the partition's share, until the outcomes that await a retry are more than that by themselves.
func TestOutcomesWhoseFirstCallsAreLargerDoNotKeepEachOtherWaiting(t *testing.T) {
	lower(t, &defaults.Host.RecordBytes, 4<<20)
	lower(t, &defaults.Host.ReserveBytes, 1<<10)
	g, lookups, handedOn := newClassBench(t), 0, 0
	g.farIsUp = true
	ask := func(h sandbox.Host, _ *sandbox.Message) error {
		return h.Call([]byte("far"), []byte("m"), nil, []byte("heard"), make([]byte, 3000), 0)
	}
	for i := range 30 {
		g.expect(g.do(fmt.Sprint("job", i), func(h sandbox.Host, m *sandbox.Message) error {
			for n := 0; n < 15 && ask(h, m) == nil; n++ {
				lookups++
			}
			return nil
		}), "replied")
		g.acknowledgeAll(1)
	}
	if lookups < 100 {
		t.Fatalf("only %d lookups had room", lookups)
	}
	g.handler = ask
	const others = 30
	hash := sha256.Sum256([]byte("code"))
	for id := partition + 1; id <= partition+others; id++ {
		g.rows(&control.Row{Service: uint32(id), Address: fmt.Sprint("other", id), Epoch: 1, Module: hash[:]})
		g.calls(250, func(_ uint64, c *grid.ClientCall) { c.To, c.Method = id, []byte("m") })
		g.acknowledgeAll(1)
	}
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if strings.HasPrefix(string(m.Self), "other") {
			return ask(h, m)
		} else if string(m.Method) != "heard" {
			return nil
		}
		err := h.Call([]byte("far"), []byte("m"), make([]byte, 20_000), []byte("done"), nil, 0)
		if err == nil {
			handedOn++
		}
		return err
	}
	for round := uint64(1); handedOn < lookups; round++ {
		if round == 300 {
			t.Fatalf("%d of %d outcomes have taken effect", handedOn, lookups)
		}
		g.sent = slices.DeleteFunc(g.sent, func(c grid.Message) bool { return c.From != partition })
		for id := partition + 1; id <= partition+others; id++ { // each ends its oldest call, or all would become overdue and cease to count
			g.sent = append(g.sent, grid.Message{Kind: grid.KindCall, From: id, Number: round})
		}
		g.answerCalls()
		g.acknowledgeAll(1)
	}
}

func TestDestroyedInstancesThatHavePublishedLeaveNoKeyEach(t *testing.T) {
	if knownbug.Open(t, "P4312", `keys of a partition with no instance: 100,`) {
		return
	}
	g := newClassBench(t)
	for i := range 100 {
		key := fmt.Sprint("room", i)
		g.expect(g.do(key, func(h sandbox.Host, _ *sandbox.Message) error { return h.(sandbox.Publisher).Publish([]byte("t"), nil) }), "replied")
		g.expect(g.do(key, destroy), "replied")
	}
	g.atMost("keys of a partition with no instance", int(g.inspect("c#0").Keys.Total), 1)
}
