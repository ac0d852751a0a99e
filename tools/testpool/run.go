package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	parallelSubtests = 4
	slowestShown     = 15
)

type verdict string

const (
	passed  verdict = "ok"
	failed  verdict = "FAIL"
	skipped verdict = "skip"
)

type result struct {
	test
	verdict verdict
	took    time.Duration
	cpu     time.Duration // with that of the processes that it waited for, which a detached grid's nodes are not
	output  string
}

func (r result) String() string {
	return fmt.Sprintf("%-4s %6.1f s %6.1f s of CPU  %v", r.verdict, r.took.Seconds(), r.cpu.Seconds(), r.test)
}

// runAll starts the tests of each kind in order, and prints each result as it comes.
func runAll(ctx context.Context, o options, tests []test, out io.Writer) (results []result) {
	var mu sync.Mutex
	var kinds sync.WaitGroup
	for parallel, width := range map[bool]int{false: o.serial, true: o.parallel} {
		kinds.Go(func() {
			var running errgroup.Group
			defer running.Wait()
			running.SetLimit(width)
			for _, t := range tests {
				if t.parallel != parallel || ctx.Err() != nil {
					continue
				}
				running.Go(func() error {
					r := t.run(ctx, o)
					mu.Lock()
					defer mu.Unlock()
					results = append(results, r)
					if fmt.Fprintln(out, r); r.verdict != passed {
						fmt.Fprintln(out, r.output)
					}
					return nil
				})
			}
		})
	}
	kinds.Wait()
	return results
}

func (t test) run(ctx context.Context, o options) result {
	cmd := exec.CommandContext(ctx, t.binary, "-test.v", "-test.paniconexit0", "-test.run=^"+t.name+"$",
		fmt.Sprint("-test.timeout=", o.timeout), fmt.Sprint("-test.parallel=", parallelSubtests))
	cmd.Dir = t.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: !o.background, Setpgid: o.background}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Minute // after which a process that the test has left behind, with its output open, fails it
	began := time.Now()
	printed, err := cmd.CombinedOutput()
	r := result{test: t, verdict: failed, took: time.Since(began)}
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	var kept strings.Builder
	for line := range strings.Lines(string(printed)) {
		if strings.HasPrefix(line, "--- SKIP: "+t.name+" ") {
			r.verdict = skipped
		} else if strings.Contains(line, "--- PASS: "+t.name+" ") {
			r.verdict = passed
		}
		if !strings.HasPrefix(line, "=== PAUSE") {
			kept.WriteString("    " + line)
		}
	}
	if err != nil || r.verdict == failed {
		r.verdict = failed
		fmt.Fprintf(&kept, "    %v\n", cmp.Or(err, errors.New("the test did not run")))
	}
	r.output = kept.String()
	return r
}

// summarize prints the slowest tests and those that failed, and returns how many did.
func summarize(results []result, out io.Writer) int {
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(a.took, b.took) })
	fmt.Fprintln(out, "\nthe slowest:")
	for _, r := range results[max(0, len(results)-slowestShown):] {
		fmt.Fprintln(out, r)
	}
	fmt.Fprintln(out)
	count := map[verdict]int{}
	for _, r := range results {
		if count[r.verdict]++; r.verdict == failed {
			fmt.Fprintln(out, r)
		}
	}
	fmt.Fprintf(out, "%d passed, %d failed, %d skipped\n", count[passed], count[failed], count[skipped])
	return count[failed]
}
