// Testpool runs each test of some packages in a process of its own, as many at once as the machine has room for, and
// prints each test's time and CPU time, with the slowest last:
//
//	go run ./tools/testpool [-tag slow] [-race] [-run REGEXP] [-times FILE [-record]] PACKAGE...
//
// go test runs a package's tests one after the other, unless they call t.Parallel. Those that flood a grid or measure
// their process's heap can't call it, so they leave most of a large machine idle. Here they run side by side.
//
// Each process gets a session of its own. Linux's autogroups share the processors equally among sessions, so a test that
// judges time can't be starved by another that has many threads. See journal/faster-ci.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"
)

type options struct {
	tag, run, times          string
	race, background, record bool
	serial, parallel         int
	timeout                  time.Duration
}

func main() {
	var o options
	cores := runtime.GOMAXPROCS(0)
	flag.StringVar(&o.tag, "tag", "", "run only the tests that this build tag adds, or that use a package of its name")
	flag.StringVar(&o.run, "run", ".", "run only the tests whose names match this regular expression")
	flag.BoolVar(&o.race, "race", false, "use the race detector")
	flag.BoolVar(&o.background, "background", false, "keep the tests in this session, so that nice lowers their priority")
	flag.StringVar(&o.times, "times", "", "a `file` with the times of an earlier run, by which the longest tests start first")
	flag.BoolVar(&o.record, "record", false, "update that file")
	flag.IntVar(&o.serial, "serial", max(2, cores/4), "how many tests that don't call t.Parallel run at once: each may take several cores and 8 GiB")
	flag.IntVar(&o.parallel, "parallel", max(4, cores/2), "how many tests that call t.Parallel run beside those")
	flag.DurationVar(&o.timeout, "timeout", 30*time.Minute, "for each test")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := runPackages(ctx, o, flag.Args(), os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "testpool:", err)
		os.Exit(1)
	}
}

func runPackages(ctx context.Context, o options, patterns []string, out io.Writer) error {
	if o.serial < 1 || o.parallel < 1 || o.record && o.times == "" {
		return fmt.Errorf("-serial and -parallel must be at least 1, and -record needs -times")
	}
	earlier, err := readTimes(o.times)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "meridian-testpool-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	tests, err := findTests(ctx, o, patterns, dir)
	if err != nil {
		return err
	} else if len(tests) == 0 {
		return fmt.Errorf("found no test in %v", patterns)
	}
	earlier.longestFirst(tests)
	results := runAll(ctx, o, tests, out)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	failed := summarize(results, out)
	if o.record {
		if err := earlier.update(o.times, results); err != nil {
			return err
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d tests failed", failed, len(results))
	}
	return nil
}
