package workload

import (
	"cmp"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const whole = `
seed = 1
duration = "10s"
[grid]
groups = 4
replicas = 7
cores = 1
[[services]]
name = "small"
count = 200
state = "4KiB..64KiB"
value = "256B"
[[services]]
name = "busy"
count = 40
state = "1MiB"
value = "1KiB"
on = [0]
[[traffic]]
from = "small"
to = "small"
rate = 40000
skew = 0.8
peers = 20
payload = "64B..1KiB"
writes = 1
key_skew = 0.9
work = "40us"
depth = 2
burst = 8
at = "0s"
for = "60s"
[[traffic]]
from = "client"
to = "busy"
rate = 10000
skew = 1
[[moves]]
at = "1s"
class = "busy"
count = 9
pick = "busiest"
from = 0
to = "spread"
every = "3s"
until = "7s"
cancel_after = "200ms"
[[moves]]
at = "1s"
class = "small"
count = 50
pick = "random"
to = "swap"
[[moves]]
at = "2s"
class = "small"
count = 5
pick = "largest"
to = 3
[[faults]]
at = "2s"
when = "frozen"
do = "cut"
group = "source"
apart_from = 2
who = "leader"
for = "5s"
every = "4s"
`

func plan(t *testing.T, text string) *Plan {
	t.Helper()
	w, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return NewPlan(w)
}

func TestExamplesParse(t *testing.T) {
	files, _ := filepath.Glob("../../../workloads/*.toml")
	if len(files) == 0 {
		t.Fatal("no examples")
	}
	for _, file := range files {
		w, err := Read(file)
		if err != nil {
			t.Fatal(err)
		}
		p := NewPlan(w)
		if orders := p.Orders(); len(orders) > 0 {
			if _, lacking := p.Choose(orders[0], p.Placement()); lacking != 0 {
				t.Errorf("%s: the first order lacks %d services", file, lacking)
			}
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"cores = 1", "colour = 1", "line 7: unknown key grid.colour"},
		{"peers = 20", "friends = 20", "unknown key traffic.friends"},
		{`"4KiB..64KiB"`, `"64KiB..4KiB"`, "lower size first"},
		{`"40us"`, `"soon"`, "not a length of time"},
		{"on = [0]", "on = [4]", "group 4"},
		{`to = "busy"`, `to = "idle"`, "not a class"},
		{`to = "swap"`, `to = "away"`, "spread, swap, back"},
		{`do = "cut"`, `do = "kill"`, "only for a cut"},
		{"skew = 1", "skew = nan", "skew must be"},
	} {
		if _, err := Parse([]byte(strings.Replace(whole, c.from, c.to, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.to, err, c.want)
		}
	}
}

func bursts(sources ...*Source) (all []Burst) {
	for _, s := range sources {
		for b := (Burst{}); s.Next(&b); b = (Burst{}) {
			all = append(all, b)
		}
	}
	return all
}

func TestTrafficIsAsDescribed(t *testing.T) {
	p := plan(t, whole)
	all := bursts(p.Sources(Whole, 1)...)
	if !reflect.DeepEqual(all, bursts(plan(t, whole).Sources(Whole, 1)...)) {
		t.Error("the same seed gave other traffic")
	}
	if !slices.IsSortedFunc(all, func(a, b Burst) int { return cmp.Compare(a.Due, b.Due) }) {
		t.Error("bursts are out of order")
	}
	got, calls, peers := make([]float64, len(p.Services)), int64(0), map[int]map[int]bool{}
	for _, b := range all {
		for i, c := range b.Calls {
			got[c.Callee]++
			calls++
			if caller := b.CallerOf(i); caller != Client {
				if p.Services[caller].Group == p.Services[c.Callee].Group {
					t.Fatalf("%d calls %d on its own group", caller, c.Callee)
				}
				if peers[caller] == nil {
					peers[caller] = map[int]bool{}
				}
				peers[caller][c.Callee] = true
			}
		}
	}
	if calls != 900_000 || calls != p.Calls() {
		t.Errorf("%d calls, and %d planned", calls, p.Calls())
	}
	for caller, callees := range peers {
		if len(callees) != 20 {
			t.Errorf("%d has %d peers", caller, len(callees))
		}
	}
	for s := range p.Services {
		rate, _ := p.Offered(s, 0)
		// Relayed calls come in lumps, so allow twice the spread of independent ones.
		if want := 10 * rate; math.Abs(got[s]-want) > 10*math.Sqrt(want) {
			t.Errorf("%s got %v calls, and was to get %v", p.Services[s].Address, got[s], want)
		}
	}
}

func TestSharesMakeUpTheWhole(t *testing.T) {
	p, seen := plan(t, whole), map[uint64]bool{}
	doors := map[int]*Source{}
	for i := range 3 {
		for _, source := range p.Sources(Share{i, 3}, 2) {
			for _, b := range bursts(source) {
				if seen[b.ID] || cmp.Or(doors[b.Door()], source) != source || int(b.Calls[0].Keys[0])%3 != i {
					t.Fatalf("share %d has a burst that is not its own: %+v", i, b)
				}
				seen[b.ID], doors[b.Door()] = true, source
			}
		}
	}
	if want := len(bursts(p.Sources(Whole, 1)...)); len(seen) != want {
		t.Errorf("%d bursts of %d", len(seen), want)
	}
}

func TestZipfHasItsWeights(t *testing.T) {
	const n, draws = 50, 400_000
	for _, s := range []float64{0, 0.5, 0.99, 1, 2.5} {
		z, r, counts, total := newZipf(n, s), newRandom(1), [n]float64{}, 0.0
		for range draws {
			counts[z.draw(&r)]++
		}
		for k := range n {
			total += z.weight(k)
		}
		for k, got := range counts {
			if want := draws * z.weight(k) / total; math.Abs(got-want) > 5*math.Sqrt(want) {
				t.Errorf("skew %v: rank %d came %v times, not about %v", s, k, got, want)
			}
		}
	}
}

func TestOrders(t *testing.T) {
	p := plan(t, whole)
	orders := p.Orders()
	if len(orders) != 4 || orders[3].At != 7*time.Second {
		t.Fatalf("%+v", orders)
	}
	placement := p.Placement()
	choices, lacking := p.Choose(orders[0], placement)
	if len(choices) != 59 || lacking != 0 {
		t.Fatalf("%d choices, and %d lacking", len(choices), lacking)
	}
	for i, c := range choices {
		switch {
		case c.To == placement.Owner[c.Service]:
			t.Errorf("%+v stays where it is", c)
		case i < 9 && (c.Service != 200+i || c.To != 1+i%3 || c.CancelAfter == nil):
			t.Errorf("%+v is not the next busiest, spread", c)
		case i >= 9 && i%2 == 1 && c.To != placement.Owner[choices[i+1].Service]:
			t.Errorf("%+v doesn't go to its partner's group", c)
		}
	}
	for _, c := range choices {
		placement.Owner[c.Service] = c.To
	}
	if again, _ := p.Choose(orders[2], placement); again[0].Service != 209 {
		t.Errorf("a repeat begins with %+v, not with the busiest that is still on group 0", again[0])
	}
}

func FuzzParse(f *testing.F) {
	f.Add(whole)
	f.Fuzz(func(t *testing.T, text string) { _, _ = Parse([]byte(text)) })
}
