package sandbox

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The models of the caches are in the instance's memory, and replicas give one message to instances with different pasts.
func TestARunIsTheSameHoweverEarlierOnesEnded(t *testing.T) {
	type trial struct {
		method string
		fuel   int64
		want   string
	}
	run := func(p Program, c trial) string {
		h := newRecorder()
		used, err := p.Run(h, callOf(c.method, "some words"), c.fuel)
		return fmt.Sprintf("%d fuel, %v, %q, %q", used, err, h.reply, h.effects)
	}
	var trials []trial
	for _, method := range []string{"empty", "panic", "recurse", "typical", "allocate", "churn", "compute", "store"} {
		for _, fuel := range []int64{500, 9_000, 1_500_000, MaxFuel} {
			c, fresh := trial{method: method, fuel: fuel}, probe(t)
			c.want = run(fresh, c)
			fresh.(Resident).Close()
			trials = append(trials, c)
		}
	}
	p, random := probe(t), rand.New(rand.NewPCG(1, 1))
	for range 200 {
		c := trials[random.IntN(len(trials))]
		if got := run(p, c); got != c.want {
			t.Fatalf("%s with %d fuel gave %s, and on a fresh instance %s", c.method, c.fuel, got, c.want)
		}
	}
}
