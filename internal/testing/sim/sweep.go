package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"meridian/internal/platform/limits"
)

// A Sweep is a range of seeds.
type Sweep struct {
	First    uint64
	Seeds    int
	Wide     bool // see RunWide
	Rollouts bool // see RunRollouts
	Classes  bool // see RunClasses
	Egress   bool // see RunEgress
	Topics   bool // see RunTopics
	Workers  int  // how many run at once
	// MaxFailures ends the sweep early. The lowest seeds that fail are still the ones reported.
	MaxFailures int
	// Done, if set, is called after each seed, one call at a time.
	Done func(Result)
}

// A Summary is what came of a sweep.
type Summary struct {
	Seeds     int
	Failures  []Result // by seed
	Events    uint64
	Simulated time.Duration
	Reached   map[string]Tally
}

// A Tally says how often a state came about.
type Tally struct {
	Times int `json:"times"`
	Seeds int `json:"seeds"`
}

// Run runs the seeds in order, on several cores, until they are done or ctx is. A seed that is interrupted isn't counted.
func (w Sweep) Run(ctx context.Context) Summary {
	summary := Summary{Reached: map[string]Tally{}}
	more, stop := context.WithCancel(ctx) // enough failures let the seeds that have begun finish
	defer stop()
	var (
		taken   atomic.Int64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range max(w.Workers, 1) {
		workers.Go(func() {
			for more.Err() == nil {
				n := taken.Add(1)
				if n > int64(w.Seeds) {
					return
				}
				result := w.runLabelled(ctx, w.First+uint64(n-1))
				if errors.Is(result.Err, ErrInterrupted) {
					return
				}
				mu.Lock()
				if summary.add(result); w.MaxFailures > 0 && len(summary.Failures) >= w.MaxFailures {
					stop()
				}
				if w.Done != nil {
					w.Done(result)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

// runLabelled labels the seed's goroutines, Pebble's too. A panic on one of those ends the process, and
// with GODEBUG=tracebacklabels=1 its traceback then names the seed.
func (w Sweep) runLabelled(ctx context.Context, seed uint64) (result Result) {
	pprof.Do(ctx, pprof.Labels("seed", strconv.FormatUint(seed, 10)), func(ctx context.Context) { result = w.RunSeed(ctx, seed, nil) })
	return result
}

// RunSeed runs one seed of the sweep's kind.
func (w Sweep) RunSeed(ctx context.Context, seed uint64, log io.Writer) Result {
	if w.Wide {
		return RunWide(ctx, seed, log)
	} else if w.Rollouts {
		return RunRollouts(ctx, seed, log)
	} else if w.Classes {
		return RunClasses(ctx, seed, log)
	} else if w.Egress {
		return RunEgress(ctx, seed, log)
	} else if w.Topics {
		return RunTopics(ctx, seed, log)
	}
	return Run(ctx, seed, log)
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Events += r.Events
	s.Simulated += r.Simulated
	if r.Err != nil {
		s.Failures = append(s.Failures, r)
	}
	for state, times := range r.Reached {
		if t := s.Reached[state]; times > 0 {
			s.Reached[state] = Tally{t.Times + times, t.Seeds + 1}
		}
	}
}

const limitPrefix = "limit: "

// Unreached returns the names of the limits that no seed has reached. The code behind each is untested.
func (s *Summary) Unreached() []string {
	names := []string{}
	for _, spec := range limits.Specs() {
		if s.Reached[limitPrefix+spec.Name].Seeds == 0 {
			names = append(names, spec.Name)
		}
	}
	return names
}

// WriteCoverage says how often each state was reached, and each phase of a move was struck.
func (s *Summary) WriteCoverage(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "reached\ttimes\tseeds")
	for _, state := range slices.Sorted(maps.Keys(s.Reached)) {
		if t := s.Reached[state]; !strings.HasPrefix(state, ambushPrefix) {
			fmt.Fprintf(table, "%s\t%d\t%d\n", state, t.Times, t.Seeds)
		}
	}
	faults := aimedFaults()
	fmt.Fprintf(table, "\nambushes: all (kinds of fault, of %d; the rarest)\n", len(faults))
	fmt.Fprintln(table, "phase\tat the "+strings.Join(roles[:], "\tat the "))
	for _, phase := range allPhases {
		fmt.Fprint(table, phase)
		for _, role := range roles {
			all, kinds, rarest := 0, 0, int(^uint(0)>>1)
			for _, f := range faults {
				times := s.Reached[ambushName(phase, role, f)].Times
				all, kinds, rarest = all+times, kinds+min(times, 1), min(rarest, times)
			}
			fmt.Fprintf(table, "\t%d (%d; %d)", all, kinds, rarest)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
