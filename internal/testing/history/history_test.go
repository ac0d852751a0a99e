package history

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

const mixed = `
seed = 9
duration = "1s"
grid.groups = 2
services = [
	{name = "a", count = 6, state = "100B..4KiB", value = "50B"},
	{name = "b", count = 4, state = "1KiB", value = "5B"},
]
traffic = [
	{from = "a", to = "a", rate = 1000, skew = 0.8, peers = 2, payload = "1B..300B", writes = 2, key_skew = 0.9},
	{from = "a", to = "b", rate = 500, writes = 1, depth = 3, burst = 3, work = "1us"},
	{from = "b", to = "a", rate = 300, writes = 0},
	{from = "client", to = "a", rate = 300, payload = "5KiB", writes = 1, depth = 2},
]`

func mixedPlan(t testing.TB) *workload.Plan {
	w, err := workload.Parse([]byte(mixed))
	if err != nil {
		t.Fatal(err)
	}
	return workload.NewPlan(w)
}

// eachWay runs a test with one generator, and with several.
func eachWay(t *testing.T, test func(t *testing.T, r *rig, generators int)) {
	for _, generators := range []int{1, 3} {
		t.Run(fmt.Sprint(generators, " generators"), func(t *testing.T) { test(t, newRig(t, mixedPlan(t)), generators) })
	}
}

func TestHonestGridPasses(t *testing.T) {
	eachWay(t, func(t *testing.T, r *rig, generators int) {
		d := r.play(generators, nil)
		if lines := d.Violations.Lines(); len(lines) > 0 {
			t.Error(lines)
		}
		var answered int64
		for _, a := range d.Services {
			answered += int64(a.Answered)
		}
		if answered != r.plan.Calls() {
			t.Errorf("%d of %d calls were answered", answered, r.plan.Calls())
		}
	})
}

func TestHonestRejectPasses(t *testing.T) {
	eachWay(t, func(t *testing.T, r *rig, generators int) {
		r.tamper = func(l *letter) bool {
			rejected := r.random.IntN(10) == 0
			if rejected {
				l.answer(sandbox.Rejected, []byte("not now"))
			}
			return rejected
		}
		if d := r.play(generators, nil); len(d.Violations.Counts) > 0 || d.Rejects["not now"] == 0 {
			t.Error(d.Violations.Lines(), d.Rejects)
		}
	})
}

func TestOnlyACallWithADeadlineMayBeRejectedForIt(t *testing.T) {
	for _, by := range []int64{0, 1 << 60} {
		r := newRig(t, mixedPlan(t))
		r.by, r.tamper = by, func(l *letter) bool {
			late := r.random.IntN(10) == 0
			if late {
				l.answer(sandbox.Rejected, []byte(grid.ReasonDeadline))
			}
			return late
		}
		d := r.play(1, nil)
		if lines := d.Violations.Lines(); (len(lines) > 0) != (by == 0) || d.Rejects[grid.ReasonDeadline] == 0 {
			t.Error(by, lines, d.Rejects)
		}
	}
}

func ignored(sandbox.Status, []byte) {}

// Each of these is done to one call among thousands. It returns false if the call doesn't suit it.
var crimes = []struct {
	name   string
	kind   Kind
	commit func(r *rig, l *letter) bool
}{
	{"a call vanishes", Lost, func(*rig, *letter) bool { return true }},
	{"an outcome vanishes", Lost, func(r *rig, l *letter) bool {
		l.answer = ignored
		r.run(l)
		return true
	}},
	{"an answered call is rolled back", Lost, runOnCopy},
	{"a call runs on a stale copy", Forked, runOnCopy},
	{"a call runs twice", Repeated, func(r *rig, l *letter) bool {
		r.run(&letter{l.Message, ignored})
		r.run(l)
		return true
	}},
	{"a call runs and is rejected", Repeated, func(r *rig, l *letter) bool {
		r.run(&letter{l.Message, ignored})
		l.answer(sandbox.Rejected, nil)
		return true
	}},
	{"a call runs on a copy, and again on the original", Forked, func(r *rig, l *letter) bool {
		// The count is right, and no position is seen twice by one caller: only the chain tells.
		runOnCopy(r, l)
		body := slices.Clone(l.Body)
		body[0]++
		l.Body = body
		r.run(&letter{l.Message, ignored})
		return true
	}},
	{"a call passes an earlier one", Reordered, func(r *rig, l *letter) bool { return pass(r, l, "a", "a") }},
	{"a callee's own call passes an earlier one", Reordered, func(r *rig, l *letter) bool { return pass(r, l, "b", "b") }},
}

func runOnCopy(r *rig, l *letter) bool {
	original := r.stores[l.Self]
	r.stores[l.Self] = original.Copy()
	r.run(l)
	r.stores[l.Self] = original
	return true
}

// pass runs the next call of the same pair before l, if both are drive calls' or both are relayed.
func pass(r *rig, l *letter, from, to string) bool {
	next := r.samePair(l)
	if next < 0 || l.Caller[:1] != from || l.Self[:1] != to || writes(l) != writes(r.queue[next]) {
		return false
	}
	r.run(r.take(next))
	r.run(l)
	return true
}

// writes tells the blocks of traffic apart.
func writes(l *letter) byte { return l.Body[9] }

func TestEachBrokenPromiseIsCaught(t *testing.T) {
	for _, crime := range crimes {
		t.Run(crime.name, func(t *testing.T) {
			if crime.name == "a callee's own call passes an earlier one" {
				// A relayed call's order is known only to the generator that caused it.
				commitOnce(t, newRig(t, mixedPlan(t)), 1, crime.kind, crime.commit)
				return
			}
			eachWay(t, func(t *testing.T, r *rig, generators int) { commitOnce(t, r, generators, crime.kind, crime.commit) })
		})
	}
}

func commitOnce(t *testing.T, r *rig, generators int, kind Kind, commit func(*rig, *letter) bool) {
	calls, done := 0, false
	r.tamper = func(l *letter) bool {
		if calls++; calls < 700 || done {
			return false
		}
		done = commit(r, l)
		return done
	}
	d := r.play(generators, nil)
	if !done {
		t.Fatal("no call suited the test")
	}
	// Several generators may each see one side of a fork, and then it shows as a call that is missing.
	if d.Violations.Counts[kind] == 0 && !(kind == Forked && generators > 1 && d.Violations.Counts[Lost] > 0) {
		t.Errorf("want a violation of kind %q, got %q", kind, d.Violations.Lines())
	}
}

func TestStateThatIsNotWholeIsCaught(t *testing.T) {
	const key = "v\x00\x00\x00\x01"
	damages := map[string]func(r *rig, s *workload.Service){
		"a value is missing": func(r *rig, s *workload.Service) { r.stores[s.Address].Delete(key) },
		"a stray entry":      func(r *rig, s *workload.Service) { r.stores[s.Address].Set("d", nil) },
		"a value is stale": func(r *rig, s *workload.Service) {
			r.stores[s.Address].Set(key, ValuesOf(s, 0).Value(nil, 1, 0))
		},
		"a bit is flipped": func(r *rig, s *workload.Service) {
			value, _ := r.stores[s.Address].Get(key)
			value[len(value)-1] ^= 4
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, mixedPlan(t))
			d := r.play(1, func() { damage(r, &r.plan.Services[0]) })
			if d.Violations.Counts[NotWhole] != 1 {
				t.Errorf("got %q", d.Violations.Lines())
			}
		})
	}
}

// A line forgets answers as it goes, and must still agree with comparing every two calls.
func TestLineFindsEveryInversion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(2, 30).Draw(t, "calls")
		positions := make([]uint64, n)
		for i := range positions {
			positions[i] = uint64(i + 1)
		}
		a, b := rapid.IntRange(0, n-1).Draw(t, "a"), rapid.IntRange(0, n-1).Draw(t, "b")
		positions[a], positions[b] = positions[b], positions[a]

		l := ledger{service: &workload.Service{Keys: 1}, shares: 1}
		calls, sent, caught := make([]call, n), 0, false
		var flying []int
		for sent < n || len(flying) > 0 {
			if sent < n && (len(flying) == 0 || rapid.Bool().Draw(t, "send")) {
				l.send(&calls[sent], lineID{})
				flying, sent = append(flying, sent), sent+1
				continue
			}
			i := rapid.IntRange(0, len(flying)-1).Draw(t, "answer")
			kind, _ := l.answer(&calls[flying[i]], testservice.Receipt{Position: positions[flying[i]]}, true, nil)
			flying, caught = slices.Delete(flying, i, i+1), caught || kind != ""
		}
		if caught != (a != b) {
			t.Fatalf("caught: %v", caught)
		}
	})
}

func FuzzReply(f *testing.F) {
	plan := mixedPlan(f)
	f.Add(uint8(0), []byte{0, 0, 9, 1, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Add(uint8(3), []byte{1, 1, 2, 3, 4, 5, 6, 7, 8, 0, 1, 0})
	f.Fuzz(func(t *testing.T, skip uint8, reply []byte) {
		c, source, flight := NewChecker(plan, workload.Whole, 0), plan.Sources(workload.Whole, 1)[0], new(Flight)
		for range int(skip) + 1 {
			source.Next(&flight.Burst)
		}
		c.Send(flight)
		if tally := c.Replied(flight, reply); tally.Answered+tally.Rejected+tally.Unknown != len(flight.Calls) {
			t.Fatalf("%+v of %d calls", tally, len(flight.Calls))
		}
	})
}
