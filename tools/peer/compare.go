//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	replicas = 3
	lead     = 500 * time.Millisecond // for a load's callers to connect and spread out

	meridianWarmup = 2 * time.Second // it has no JIT to warm

	meridianName  = "Meridian"
	restateName   = "Restate"
	pipelinedName = "Meridian, pipelined Go client"
)

// A system is Meridian or Restate, running.
type system interface {
	http() door
	// move puts counter 0 on side 0 or 1, which share no replica, and returns when it runs there.
	move(ctx context.Context, side int) error
	close()
}

// A comparison is every run's figures, in the order of the runs.
type comparison struct {
	Options options   `json:"options"`
	Restate string    `json:"restate_version"`
	Loads   []loadRun `json:"loads"`
	Moves   []moveRun `json:"moves"`

	prepared preparation
}

type loadRun struct {
	System string `json:"system"`
	Work   string `json:"work"`
	figures
}

type moveRun struct {
	System string `json:"system"`
	stalls
}

func (c *comparison) run(ctx context.Context) error {
	for range c.Options.Repeats {
		for _, name := range []string{restateName, meridianName} {
			if c.Options.only != "" && c.Options.only != name {
				continue
			}
			err := c.with(ctx, name, false, func(sys system, s *site) error { return c.loads(ctx, name, sys, s) })
			if err == nil && c.Options.Moves > 0 {
				err = c.with(ctx, name, true, func(sys system, _ *site) error { return c.moves(ctx, name, sys) })
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// with starts a system on empty disks, and ends it after use.
func (c *comparison) with(ctx context.Context, name string, moving bool, use func(system, *site) error) error {
	s, err := newSite(c.prepared.Cores)
	if err != nil {
		return err
	}
	var sys system
	switch {
	case name == meridianName:
		sys, err = startMeridian(ctx, s, c.prepared.Build)
	case moving:
		sys, err = startRestate(ctx, s, c.prepared.Kit, forMoves)
	default:
		sys, err = startRestate(ctx, s, c.prepared.Kit, restateShape{nodes: replicas, partitions: c.Options.Partitions, sdkProcesses: c.Options.SDKProcesses})
	}
	if err == nil {
		progress("%s has started", name)
		err = use(sys, s)
		sys.close()
	}
	return s.close(err)
}

func (c *comparison) loads(ctx context.Context, name string, sys system, s *site) error {
	book, o := new(ledger), c.Options
	// The relay's calls run both services' code.
	warmup := load{work: work{do: relay, keys: keys}, door: sys.http(), callers: o.Callers, window: o.Warmup}
	if name == meridianName {
		warmup.window = min(o.Warmup, meridianWarmup)
	}
	if _, err := warmup.run(ctx, book, s.cpu); err != nil {
		return fmt.Errorf("warming up: %w", err)
	}
	record := func(name string, w work, d door, callers int) error {
		if w.alone {
			callers = 1
		}
		f, err := load{w, d, callers, lead, o.Duration}.run(ctx, book, s.cpu)
		if err != nil {
			return fmt.Errorf("%s: %w", w.name, err)
		}
		c.Loads = append(c.Loads, loadRun{name, w.name, f})
		progress("%s, %s: %.0f calls/s, p50 %.1f ms, %.0f µs of CPU each", name, w.name, f.PerSecond, f.P50, f.CPU)
		return nil
	}
	if sweep := strings.Fields(os.Getenv("X_SWEEP")); len(sweep) > 0 {
		names := strings.Fields("gap cost busy spare flush loglast delay spread lazy a b c d")
		file, _ := os.OpenFile(os.Getenv("X_SWITCHES"), os.O_RDWR, 0)
		for _, v := range sweep {
			cells := make([]byte, 512)
			for kv := range strings.SplitSeq(v, ",") {
				if k, n, ok := strings.Cut(kv, "="); ok {
					i, _ := strconv.Atoi(n)
					binary.LittleEndian.PutUint64(cells[8*slices.Index(names, k):], uint64(i))
				}
			}
			file.WriteAt(cells, 0)
			if err := record(v, works[2], sys.http(), o.Callers); err != nil {
				return err
			}
		}
		return nil
	}
	for _, w := range works {
		err := record(name, w, sys.http(), o.Callers)
		if m, ok := sys.(*meridian); ok && !w.alone && err == nil {
			err = record(pipelinedName, w, m.pipelined(), o.PipelinedCallers)
		}
		if err != nil {
			return err
		}
	}
	return auditAll(ctx, book, sys.http())
}

func (c *comparison) moves(ctx context.Context, name string, sys system) error {
	s, err := measureMoves(ctx, sys, c.Options.Moves)
	if err != nil {
		return fmt.Errorf("moving: %w", err)
	}
	c.Moves = append(c.Moves, moveRun{name, s})
	progress("%s, longest waits: %.0f ms across moves, %.0f ms without", name, s.Moves, s.Control)
	return nil
}
