package host

import (
	"fmt"
	"testing"
	"time"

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
