// Check runs a local grid under load, moves and faults, and checks what its clients saw against Meridian's promises.
//
//	go run ./internal/testing/blackbox/check --duration 5m --seed 7
//
// It exits with 1 if a promise broke, and then keeps the grid's logs and disks, and the record. See internal/testing/blackbox/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/blackbox"
)

func main() {
	localgrid.EnterMountNamespace()
	var o blackbox.Options
	flag.DurationVar(&o.Duration, "duration", 2*time.Minute, "how long the faults that overlap go on")
	flag.IntVar(&o.Rounds, "rounds", 1, "how often each timed scenario is run before that")
	flag.IntVar(&o.Parts, "parts", 1, "deal the drills and timed scenarios out over so many runs")
	flag.IntVar(&o.Part, "part", 0, "which of those this is, from 0")
	flag.Float64Var(&o.Slack, "slack", 1, "multiplies each time limit, for a machine that is busy with other work")
	flag.Uint64Var(&o.Seed, "seed", 1, "chooses the calls, moves and faults")
	flag.IntVar(&o.Groups, "groups", 3, "groups that run services")
	flag.IntVar(&o.Replicas, "replicas", 7, "replicas in each group, and in the registry")
	flag.IntVar(&o.Rate, "rate", 1000, "clients' calls a second; the services make about as many again")
	// Gains a check of moves that the autopilot orders; the gain was not measured. Off, as it is on a new grid. Turn it on in at
	// least one run of a whole check. See journal/choosing-moves.md.
	flag.BoolVar(&o.Autopilot, "autopilot", false, "turn the autopilot on for the middle third of the run")
	// Gains trends of size and time, which show a leak; the gain was not measured. Off, since a short run has no trend. Turn it
	// on for runs of a quarter of an hour or more. See journal/outside-check.md.
	flag.BoolVar(&o.Steady, "steady", false, "keep the services' data level, and report sizes and times by thirds of the run")
	// Gains a check of the paths that only a large grid takes; the gain was not measured. Off, since the program then differs from
	// the real one in four lines. Turn it on in at least one run of a whole check. See journal/what-checks-each-promise.md.
	flag.BoolVar(&o.Carriers, "carriers", false, "build the program so that followers carry their leader's frames under any load")
	flag.StringVar(&o.Binary, "binary", "", "the meridian program to check (default: build it)")
	flag.StringVar(&o.Successor, "successor", "", "the program that rollout ends on (default: build it, with the next format)")
	largest := flag.Int("largest", 50, "MiB in the largest service")
	disk := flag.Int64("disk", 0, "MiB on each replica's disk, which is then in memory; full-disk and shrink-disk need this")
	faults := flag.String("faults", "", "only these, separated by commas: "+strings.Join(blackbox.FaultNames(), ", "))
	keep := flag.Bool("keep", false, "keep the logs, disks and record even if every promise held")
	flag.Parse()
	o.Largest, o.DiskBytes, o.Silences, o.Thorough = *largest<<20, *disk<<20, true, true
	o.Faults = strings.FieldsFunc(*faults, func(r rune) bool { return r == ',' })
	if err := check(o, *keep); err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(1)
	}
}

func check(o blackbox.Options, keep bool) (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	if o.Dir, err = os.MkdirTemp("", fmt.Sprintf("promises-%d-", o.Seed)); err != nil {
		return err
	}
	held := false // stays so through a panic, which mustn't cost the evidence
	defer func() {
		if held && !keep {
			err = os.RemoveAll(o.Dir)
		} else {
			fmt.Println("the evidence is in", o.Dir)
		}
	}()
	log, err := os.Create(filepath.Join(o.Dir, "check.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	o.Log = io.MultiWriter(log, os.Stderr)
	report, err := blackbox.Run(ctx, o)
	if err != nil {
		return err
	}
	report.Print(io.MultiWriter(log, os.Stdout))
	if held = len(report.Violations) == 0; !held {
		err = fmt.Errorf("seed %d broke a promise", o.Seed)
	} else if !keep {
		return nil
	}
	record, bad := json.Marshal(report.Record)
	return errors.Join(err, bad, os.WriteFile(filepath.Join(o.Dir, "record.json"), record, 0o600))
}
