//go:build linux

// Peer runs Meridian and Restate in turn on the same cores, with the same work, and prints a table.
//
// One generator drives both, and checks every answer: a failed call or a wrong one ends the run, with no
// figures. Each system is started anew for each part of each repeat, and only one runs at a time.
// README.md has the method.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

type options struct {
	Cores            int           `json:"cores"`
	GeneratorCores   int           `json:"generator_cores"`
	Duration         time.Duration `json:"duration_ns"`
	Warmup           time.Duration `json:"warmup_ns"`
	Repeats          int           `json:"repeats"`
	Callers          int           `json:"callers"`
	PipelinedCallers int           `json:"pipelined_callers"`
	Moves            int           `json:"moves"`
	Partitions       int           `json:"restate_partitions"`
	SDKProcesses     int           `json:"restate_sdk_processes"`
	Seed             uint64        `json:"-"`
	LargeMiB         int           `json:"-"`

	only, cache, json, kinds string
}

func parseOptions() (o options, err error) {
	cache, _ := os.UserCacheDir()
	flag.IntVar(&o.Cores, "cores", 8, "cores to use in all")
	flag.IntVar(&o.GeneratorCores, "generator-cores", 2, "how many of them are the generator's alone")
	flag.DurationVar(&o.Duration, "duration", 3*time.Second, "time measured for each load")
	flag.DurationVar(&o.Warmup, "warmup", 15*time.Second, "load that Restate gets before any is measured")
	flag.IntVar(&o.Repeats, "repeats", 3, "runs of each system, alternately")
	flag.IntVar(&o.Callers, "callers", 256, "calls in flight over HTTP")
	flag.IntVar(&o.PipelinedCallers, "pipelined-callers", 2048, "calls in flight through Meridian's Go client")
	flag.IntVar(&o.Moves, "moves", 2, "moves in each run")
	flag.IntVar(&o.Partitions, "partitions", 3, "Restate's partitions")
	flag.IntVar(&o.SDKProcesses, "sdk-processes", 2, "Node processes that run Restate's services")
	flag.StringVar(&o.only, "only", "", "run only this system: Meridian or Restate")
	flag.StringVar(&o.cache, "cache", filepath.Join(cache, "meridian-peer"), "`folder` to install Restate in")
	flag.StringVar(&o.json, "json", "", "`file` to write every run's figures to")
	flag.StringVar(&o.kinds, "kinds", "", "instead, time Meridian alone on the kinds of call that match this `pattern`; . for all")
	flag.Uint64Var(&o.Seed, "seed", 1, "for the data of -kinds")
	flag.IntVar(&o.LargeMiB, "large-mib", 768, "the state, in -kinds, that is to be larger than a replica's cache")
	if flag.Parse(); o.kinds != "" {
		o.only = meridianName
	}
	switch {
	case flag.NArg() > 0:
		err = fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case min(o.Repeats, o.Callers, o.PipelinedCallers, o.Partitions, o.SDKProcesses, o.LargeMiB/4) < 1 || o.Moves < 0 || o.Duration <= 0 || o.Warmup <= 0:
		err = errors.New("counts and times must be above 0, though -moves may be 0, and -large-mib is at least 4")
	case !slices.Contains([]string{"", meridianName, restateName}, o.only):
		err = errors.New("-only takes Meridian or Restate")
	default:
		o.cache, err = filepath.Abs(o.cache)
	}
	return o, err
}

// A preparation is what needs the network or all the cores, and so is done before the isolation.
type preparation struct {
	Kit   kit
	Build build
	Cores string // the systems'
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	o, err := parseOptions()
	if prepared := os.Getenv(preparedVariable); err == nil && prepared == "" {
		err = prepare(ctx, o)
	} else if err == nil {
		err = measure(ctx, o, prepared)
	}
	stop()
	if _, told := err.(*exec.ExitError); err != nil && !told {
		fmt.Fprintln(os.Stderr, "peer:", err)
	}
	if err != nil {
		os.Exit(1)
	}
}

func prepare(ctx context.Context, o options) error {
	generator, systems, err := divideCores(o.Cores, o.GeneratorCores)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "meridian-peer-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	p := preparation{Build: build(dir), Cores: systems}
	if o.only != meridianName {
		p.Kit, err = install(ctx, o.cache)
	}
	if o.only != restateName && err == nil {
		err = p.Build.make(ctx)
	}
	if err != nil {
		return err
	}
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return isolate(ctx, generator, text)
}

func measure(ctx context.Context, o options, prepared string) error {
	c := comparison{Options: o, Restate: restateVersion}
	if err := errors.Join(json.Unmarshal([]byte(prepared), &c.prepared), raiseLoopback()); err != nil {
		return err
	}
	if o.kinds != "" {
		return c.with(ctx, meridianName, false, func(sys system, s *site) error { return timeKinds(ctx, o, sys.(*meridian), s) })
	}
	if err := c.run(ctx); err != nil {
		return err
	}
	c.print(os.Stdout)
	if o.json == "" {
		return nil
	}
	text, err := json.MarshalIndent(c, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.json, append(text, '\n'), 0o644)
}

var began = time.Now()

func progress(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "%4.0f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
}
