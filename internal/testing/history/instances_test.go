package history

import (
	"testing"

	"meridian/internal/testing/workload"
)

const withInstances = `
seed = 3
duration = "1s"
grid.groups = 2
services = [
	{name = "filled", count = 3, instances = 40, state = "200B", value = "50B"},
	{name = "fresh", count = 8, instances = 300, value = "200B"},
	{name = "plain", count = 2, state = "1KiB"},
]
traffic = [
	{from = "client", to = "fresh", rate = 400, skew = 0.9, writes = 1, depth = 2},
	{from = "fresh", to = "filled", rate = 400, writes = 0},
	{from = "plain", to = "filled", rate = 400, writes = 2},
	{from = "filled", to = "plain", rate = 200, writes = 1},
]`

func rigWithInstances(t *testing.T) *rig {
	w, err := workload.Parse([]byte(withInstances))
	if err != nil {
		t.Fatal(err)
	}
	return newRig(t, workload.NewPlan(w))
}

func TestHonestInstancesPass(t *testing.T) {
	for _, generators := range []int{1, 3} {
		r, answered := rigWithInstances(t), int64(0)
		d := r.play(generators, nil)
		for _, a := range d.Services {
			answered += int64(a.Answered)
		}
		if lines := d.Violations.Lines(); len(lines) > 0 || answered != r.plan.Calls() {
			t.Errorf("%d of %d calls were answered: %v", answered, r.plan.Calls(), lines)
		}
	}
}

func TestALeakBetweenInstancesIsFound(t *testing.T) {
	pair := func(r *rig) (a, b string) {
		s := &r.plan.Services[0]
		return s.AddressOf(s.Instances[0]), s.AddressOf(s.Instances[1])
	}
	r := rigWithInstances(t)
	a, b := pair(r)
	r.stores[a] = r.stores[b]
	if d := r.play(1, nil); len(d.Violations.Counts) == 0 {
		t.Error("two instances have shared their keys")
	}
	r = rigWithInstances(t)
	if d := r.play(1, func() { r.stores[a], r.stores[b] = r.stores[b], r.stores[a] }); len(d.Violations.Counts) == 0 {
		t.Error("two instances have ended with each other's keys")
	}
}
