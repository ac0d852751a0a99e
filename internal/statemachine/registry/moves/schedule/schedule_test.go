package schedule

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian/internal/platform/limits"
)

const mib = 1 << 20

func decide(l *limits.Registry, jobs []Job) (hold, start []int) {
	for i := range jobs {
		jobs[i].Index = i
	}
	return Decide(l, jobs, map[uint32]uint32{0: 0, 1: 0, 2: 0, 3: 700})
}

func TestRules(t *testing.T) {
	l := &limits.Default().Registry
	l.RoomMoves.Set(4)
	l.MoveCostBytes.Set(256 << 10)
	job := func(state State, to uint32, bytes int64, load float64) Job {
		return Job{State: state, Destination: to, Bytes: bytes, Load: load}
	}
	waiting, copying, settling := job(Waiting, 1, mib, 0), job(Copying, 1, mib, 0), job(Settling, 1, mib, 0)
	giant, hot := job(Copying, 2, 4000*mib, 0.01), job(Waiting, 1, 300*mib, 0.3)
	halting := Job{State: Copying, Destination: 1, Bytes: 30 * mib, Load: 0.5, Urgent: true, Halting: true}
	staging := Job{State: Copying, Destination: 2, Bytes: 100 * mib, Load: 0.5, Staged: true}
	for name, c := range map[string]struct {
		jobs []Job
		want string // held, and started
	}{
		"each slot is refilled":                 {[]Job{copying, copying, copying, waiting, waiting}, "[] [3]"},
		"few bytes are mirrored at a time":      {[]Job{job(Copying, 1, 20*mib, 0), job(Waiting, 2, 10*mib, 0), job(Waiting, 2, 10*mib, 0)}, "[] [1]"},
		"but not those that are copied":         {[]Job{job(Finishing, 1, 30*mib, 0), job(Waiting, 1, 30*mib, 0)}, "[] [1]"},
		"nor those that have halted":            {[]Job{halting, job(Waiting, 2, 30*mib, 0.1)}, "[] [1]"},
		"which hold no large copy":              {[]Job{halting, job(Waiting, 2, 4000*mib, 0)}, "[] [1]"},
		"relief has a room of its own":          {[]Job{copying, copying, copying, copying, waiting, job(Waiting, 1, mib, 0.1)}, "[] [5]"},
		"the best relief goes first":            {[]Job{job(Waiting, 1, 30*mib, 0.2), job(Waiting, 2, 3*mib, 0.1)}, "[] [1]"},
		"orders take turns":                     {[]Job{job(Copying, 1, 10*mib, 0), job(Waiting, 1, 10*mib, 0), job(Waiting, 1, 10*mib, 0), {Order: 1, Destination: 2, Bytes: 10 * mib}}, "[] [3 1]"},
		"the older first":                       {[]Job{job(Waiting, 1, 30*mib, 0.2), {Order: 1, Destination: 2, Bytes: 3 * mib, Load: 0.1}}, "[] [0 1]"},
		"a second doesn't wait for a full room": {[]Job{job(Copying, 3, 30*mib, 0), job(Waiting, 3, mib, 0), {Order: 1, Destination: 3, Bytes: mib}, {Order: 1, Destination: 3, Bytes: mib}}, "[] [2]"},
		"but a third does":                      {[]Job{job(Copying, 3, 30*mib, 0), {Order: 1, State: Copying, Destination: 3, Bytes: mib}, {Order: 2, Destination: 3, Bytes: mib}}, "[] []"},
		"a delayed group takes fewer":           {[]Job{job(Copying, 3, 3*mib, 0), job(Waiting, 3, 3*mib, 0)}, "[] []"},
		"but not for the bytes of copies":       {slices.Repeat([]Job{{Destination: 3, Bytes: 10 * mib, Copied: true}}, 3), "[] [0 1]"},
		"tiny ones don't wait for copies":       {[]Job{job(Copying, 1, 32*mib, 0), waiting, job(Waiting, 1, 4<<10, 0)}, "[] [2]"},
		"as does one that has said nothing":     {[]Job{job(Copying, 4, 3*mib, 0), job(Waiting, 4, 3*mib, 0)}, "[] []"},
		"of the cool ones the busier go first":  {[]Job{job(Waiting, 3, 3*mib, 0), job(Waiting, 3, 3*mib, 0.002)}, "[] [1]"},
		"a large copy runs beside hot ones":     {[]Job{giant, job(Waiting, 1, mib, 0.3)}, "[] [1]"},
		"unless they are urgent":                {[]Job{giant, {Destination: 1, Bytes: mib, Load: 0.3, Urgent: true}}, "[0] [1]"},
		"but not if it is urgent too":           {[]Job{{Destination: 2, Bytes: 256 * mib, Load: 0.5, Urgent: true}, {Destination: 1, Bytes: mib, Load: 0.3, Urgent: true}}, "[] [0 1]"},
		"nor if they only share a destination":  {[]Job{giant, {Source: 1, Destination: 2, Bytes: mib, Load: 0.3, Urgent: true}}, "[] [1]"},
		"one that is only staged is held":       {[]Job{staging, job(Waiting, 1, mib, 0.3)}, "[0] [1]"},
		"and few even if they are tiny":         {slices.Repeat([]Job{job(Waiting, 4, 256<<10, 0)}, 4), "[] [0 1 2]"},
		"urgent ones hold no throttled copy":    {[]Job{{State: Copying, Destination: 2, Bytes: 64 * mib, Throttled: true}, {Destination: 1, Bytes: mib, Load: 0.3, Urgent: true}}, "[] [1]"},
		"but one at least":                      {[]Job{job(Waiting, 3, 30*mib, 0)}, "[] [0]"},
		"and all that are urgent":               {[]Job{job(Copying, 3, 3*mib, 0), {Destination: 3, Bytes: 3 * mib, Urgent: true}}, "[] [1]"},
		"a destination sets the pace":           {[]Job{settling, settling, settling, waiting, waiting, job(Waiting, 2, mib, 0)}, "[] [3 5]"},
		"a hot move holds a cool one":           {[]Job{giant, hot}, "[0] [1]"},
		"but not at its end":                    {[]Job{job(Finishing, 2, 4000*mib, 0), hot}, "[] []"},
		"nor if it is throttled":                {[]Job{giant, {Destination: 1, Bytes: 300 * mib, Load: 0.3, Throttled: true}}, "[] [1]"},
		"staging gives way to a large move":     {[]Job{staging, job(Waiting, 1, 4000*mib, 0)}, "[0] [1]"},
		"but not to small ones that are idle":   {[]Job{staging, waiting}, "[] [1]"},
		"small staged ones hold up no other":    {append(slices.Repeat([]Job{{State: Copying, Destination: 1, Bytes: 29 * mib, Staged: true, Throttled: true}}, 4), job(Waiting, 2, 29*mib, 0)), "[] [4]"},
		"a rate does not put a move behind one": {[]Job{staging, {Destination: 1, Bytes: 4000 * mib, Throttled: true}}, "[] [1]"},
		"a staged move is finished at once":     {[]Job{job(Finishing, 1, 4000*mib, 0), {Destination: 1, Bytes: 4000 * mib, Precopied: true}}, "[] [1]"},
	} {
		if got := fmt.Sprint(decide(l, c.jobs)); got != c.want {
			t.Errorf("%s: held and started %s, want %s", name, got, c.want)
		}
	}
}

// Whatever the moves, and whichever end first, the scheduler comes to rest with some move running, and within its bounds.
func TestEveryMoveGetsItsTurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := &limits.Default().Registry
		l.RoomMoves.Set(rapid.IntRange(1, 9).Draw(t, "room"))
		jobs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Job {
			from := rapid.Uint32Range(0, 3).Draw(t, "from")
			return Job{
				Source: from, Destination: (from + rapid.Uint32Range(1, 3).Draw(t, "step")) % 4, Bytes: 1 << rapid.IntRange(18, 32).Draw(t, "size"),
				Load: rapid.SampledFrom([]float64{0, 0.01, 0.5}).Draw(t, "load"), Staged: rapid.Bool().Draw(t, "staged"), Throttled: rapid.Bool().Draw(t, "throttled"),
				Urgent: rapid.Bool().Draw(t, "urgent"),
			}
		}), 1, 30).Draw(t, "jobs")
		for len(jobs) > 0 {
			hold, start := decide(l, jobs)
			for _, i := range hold {
				jobs[i].State = Waiting
			}
			for _, i := range start {
				jobs[i].State = Copying
			}
			if hold, start := decide(l, jobs); len(hold) > 0 {
				t.Fatalf("asked again, it holds %v and starts %v", hold, start)
			}
			running := slices.DeleteFunc(slices.Clone(jobs), func(j Job) bool { return j.State == Waiting })
			if len(running) == 0 {
				t.Fatalf("none of %+v runs", jobs)
			}
			var groups [4]group
			for _, j := range running {
				for _, r := range []*room{groups[j.Source].leaving.of(l, &j), groups[j.Destination].arriving.of(l, &j)} {
					if r.take(l, &j); int(r.moves) > l.RoomMoves.Get() || r.moves > 1 && r.bytes > l.RoomBytes.Get() || r.running.bytes > l.RunningBytes.Get() {
						t.Fatalf("a room has %+v", *r)
					}
				}
			}
			done := rapid.SampledFrom(running).Draw(t, "done").Index
			jobs = slices.Delete(jobs, done, done+1)
		}
	})
}

func TestMovesWithARateTakeNoOtherOrdersPlace(t *testing.T) {
	l := &limits.Default().Registry
	slowOrder := func(moves int, bytes int64) []Job {
		slow := Job{State: Copying, Destination: 1, Bytes: bytes, Throttled: true}
		jobs := slices.Repeat([]Job{slow}, moves)
		slow.State = Waiting
		return append(jobs, slow)
	}
	for name, c := range map[string]struct {
		slow  []Job
		later Job
		want  int // of three such moves
	}{
		"the room's bytes":   {slowOrder(9, 28*mib), Job{Bytes: 2 * mib}, 3},
		"the room's moves":   {slowOrder(l.RoomMoves.Get(), 1<<10), Job{Bytes: 1 << 10}, 3},
		"a large copy":       {slowOrder(1, 4000*mib), Job{Bytes: 40 * mib}, 3},
		"another has a rate": {slowOrder(9, 28*mib), Job{Bytes: 2 * mib, Throttled: true}, 1},
	} {
		c.later.Order, c.later.Destination = 1, 2
		if _, start := decide(l, append(c.slow, c.later, c.later, c.later)); len(start) != c.want || start[0] != len(c.slow) {
			t.Errorf("%s: started %v, want %d from %d on", name, start, c.want, len(c.slow))
		}
	}
	var orders []Job
	for order := range uint64(2 * throttledOrders) {
		orders = append(orders, Job{Order: order, Destination: 1, Bytes: 4000 * mib, Throttled: true})
	}
	if _, start := decide(l, orders); len(start) != throttledOrders {
		t.Errorf("%d large copies with a rate started at once, want %d", len(start), throttledOrders)
	}
}
