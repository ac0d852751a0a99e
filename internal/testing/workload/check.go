package workload

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"meridian/internal/protocol/grid"
)

// Limits on what a workload may ask for.
const (
	maxDuration      = 24 * time.Hour
	maxSize          = 1 << 40 // bytes
	maxServices      = 1 << 20
	maxInstances     = 100_000_000 // of one class
	maxInstanceBytes = 256 << 10   // so that one call fills it
	maxKeys          = 1 << 30     // of one service
	maxValueBytes    = 1 << 20     // of one value, and of all that one call writes
	maxRate          = 1e8         // calls a second
	maxSkew          = 10
	maxDepth         = 32
	maxBurst         = 1024
	maxDriveKeys     = 1 << 16              // named in one drive call
	maxWork          = 5 * time.Millisecond // what is sure to fit in a message's fuel
	maxWrites        = 1024                 // likewise
	maxRepeats       = 100_000
)

var className = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// mistakes collects what is wrong with one block of the file.
type mistakes struct {
	block string
	all   *[]error
}

func (f mistakes) unless(ok bool, format string, args ...any) {
	if !ok {
		*f.all = append(*f.all, fmt.Errorf("%s: %s", f.block, fmt.Sprintf(format, args...)))
	}
}

func (f mistakes) oneOf(key, value string, words ...string) {
	f.unless(slices.Contains(words, value), "%s is %q, and must be one of: %s", key, value, strings.Join(words, ", "))
}

func (w *Workload) check() error {
	var all []error
	block := func(name string, i int) mistakes { return mistakes{fmt.Sprintf("[[%s]] block %d", name, i+1), &all} }
	w.checkWhole(mistakes{"workload", &all})
	if len(all) > 0 {
		return errors.Join(all...) // the rest would only repeat these
	}
	for i, c := range w.Classes {
		block("services", i).unless(w.class(c.Name) == i, "the name %q is taken", c.Name)
		w.checkClass(block("services", i), c)
	}
	for i, t := range w.Traffic {
		w.checkTraffic(block("traffic", i), t)
	}
	for i, m := range w.Moves {
		w.checkMoves(block("moves", i), m)
	}
	for i, f := range w.Faults {
		w.checkFault(block("faults", i), f)
	}
	return errors.Join(all...)
}

func (w *Workload) checkWhole(f mistakes) {
	f.unless(w.Duration > 0, "duration is missing")
	f.unless(w.Grid.Groups >= 1 && w.Grid.Groups <= grid.MaxGroups, "grid.groups must be from 1 to %d", grid.MaxGroups)
	f.unless(w.Grid.Replicas >= 1 && w.Grid.Replicas <= grid.MaxReplicas, "grid.replicas must be from 1 to %d", grid.MaxReplicas)
	f.unless(w.Grid.Cores >= 0, "grid.cores is negative")
	f.unless(len(w.Classes) > 0, "there is no [[services]] block")
	services := 0
	for _, c := range w.Classes {
		services += min(c.Count, maxServices+1)
	}
	f.unless(services <= maxServices, "there are more than %d services", maxServices)
}

func (w *Workload) checkClass(f mistakes, c Class) {
	f.unless(className.MatchString(c.Name), "name must be 1 to 64 letters, digits, dots, dashes and underscores")
	f.unless(c.Name != Outside, "the name %q stands for outside clients", Outside)
	f.unless(c.Count >= 1, "count must be at least 1")
	f.unless(c.Modules >= 0, "modules is negative")
	f.unless(c.Value <= maxValueBytes, "value must be at most 1MiB")
	f.unless(c.State.Max/c.Value <= maxKeys, "state must be at most %d values", maxKeys)
	f.unless(c.Instances >= 0 && c.Instances <= maxInstances, "instances must be at most %d", maxInstances)
	if c.Instances > 0 {
		f.unless(c.Count <= grid.MaxPartitions, "count is of partitions, and must be at most %d", grid.MaxPartitions)
		f.unless(c.Modules == 0, "a class with instances has one module")
		f.unless(c.State.Max <= maxInstanceBytes && c.State.Max/c.Value <= maxWrites, "an instance's state must be at most 256KiB, and %d values", maxWrites)
	}
	for _, g := range c.On {
		f.unless(w.hasGroup(g), "on names group %d, which the grid lacks", g)
	}
}

func (w *Workload) checkTraffic(f mistakes, t Traffic) {
	to := w.class(t.To)
	f.unless(t.From == Outside || w.class(t.From) >= 0, "from is %q, which is neither a class nor %q", t.From, Outside)
	f.unless(to >= 0, "to is %q, which is not a class", t.To)
	f.unless(t.Rate > 0 && t.Rate <= maxRate, "rate must be above 0 and at most %.0f", maxRate)
	f.unless(t.Skew >= 0 && t.Skew <= maxSkew, "skew must be from 0 to %d", maxSkew)
	f.unless(t.KeySkew >= 0 && t.KeySkew <= maxSkew, "key_skew must be from 0 to %d", maxSkew)
	f.unless(t.Peers >= 0, "peers is negative")
	f.unless(t.Peers == 0 || to < 0 || w.Classes[to].Instances == 0, "peers is not for calls to instances")
	f.unless(t.Payload.Max <= grid.MaxBodyBytes, "payload must be at most 1MiB")
	f.unless(!t.Query || t.From == Outside && t.Writes == 0 && t.Depth == 1 && t.Deadline == 0, "queries come from %q, and have no writes, depth or deadline", Outside)
	f.unless(t.Writes >= 0 && t.Writes <= maxWrites, "writes must be from 0 to %d", maxWrites)
	f.unless(to < 0 || Size(t.Writes)*w.Classes[to].Value <= maxValueBytes, "one call may write at most 1MiB")
	f.unless(t.Work.D() <= maxWork, "work must be at most %v", maxWork)
	f.unless(t.Depth >= 1 && t.Depth <= maxDepth, "depth must be from 1 to %d", maxDepth)
	f.unless(t.Burst >= 1 && t.Burst <= maxBurst, "burst must be from 1 to %d", maxBurst)
	f.unless(t.Burst*t.Depth*t.Writes <= maxDriveKeys, "burst × depth × writes must be at most %d", maxDriveKeys)
	f.unless(t.At < w.Duration, "at is not before the end of the run")
}

func (w *Workload) checkMoves(f mistakes, m Moves) {
	w.checkSchedule(f, m.Schedule)
	f.unless(w.class(m.Class) >= 0, "class is %q, which is not a class", m.Class)
	f.unless(m.Count >= 1, "count must be at least 1")
	f.unless(m.To != "swap" || m.Count >= 2, "count is of services, so a swap needs at least 2")
	f.oneOf("pick", m.Pick, "busiest", "largest", "random")
	f.unless(m.From == nil || w.hasGroup(*m.From), "from names a group that the grid lacks")
	f.unless(w.Grid.Groups > 1, "a move needs a grid of at least 2 groups")
	w.checkTarget(f, "to", m.To, "spread", "swap", "back")
}

func (w *Workload) checkFault(f mistakes, fault Fault) {
	w.checkSchedule(f, fault.Schedule)
	if fault.When != "" {
		f.oneOf("when", fault.When, "copying", "frozen", "committed")
	}
	f.oneOf("do", fault.Do, "kill", "pause", "throttle", "cut", "wipe", "rewind")
	f.oneOf("who", fault.Who, "leader", "follower", "minority", "majority", "all", "zone")
	if fault.Who == "zone" {
		f.unless(fault.Group == "", "a zone has replicas of every group, so leave group out")
		f.unless(w.Grid.Zones > 0, "a zone can fail only in a grid that has zones")
	} else {
		w.checkTarget(f, "group", fault.Group, "source", "destination", "registry", "random")
	}
	if fault.ApartFrom != "" {
		f.unless(fault.Do == "cut", "apart_from is only for a cut")
		w.checkTarget(f, "apart_from", fault.ApartFrom, "registry", "source", "destination")
	}
	f.unless(fault.Who != "follower" || w.Grid.Replicas >= 2, "a group of one replica has no follower")
	f.unless(fault.Who != "minority" || w.Grid.Replicas >= 3, "a group of under three replicas has no minority")
}

func (w *Workload) checkSchedule(f mistakes, s Schedule) {
	f.unless(s.At < w.Duration, "at is not before the end of the run")
	f.unless(s.Until == 0 || s.Every > 0, "until needs every")
	f.unless(s.Until == 0 || s.Until >= s.At, "until is before at")
	f.unless(s.Every == 0 || w.Duration/s.Every <= maxRepeats, "every makes more than %d repeats", maxRepeats)
}

func (w *Workload) checkTarget(f mistakes, key string, t Target, words ...string) {
	if g, ok := t.Number(); ok {
		f.unless(w.hasGroup(g), "%s names group %d, which the grid lacks", key, g)
		return
	}
	f.unless(slices.Contains(words, string(t)), "%s is %q, and must be a group's number or one of: %s", key, t, strings.Join(words, ", "))
}

func (w *Workload) hasGroup(g int) bool { return g >= 0 && g < w.Grid.Groups }
