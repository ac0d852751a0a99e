// Package workload reads a workload file and turns it into services, calls and orders.
//
// Everything here is a pure function of the file and its seed. So a control run is offered the very
// same calls, and generators on different machines agree on who sends what without talking.
package workload

import (
	"fmt"
	"slices"
	"time"

	"meridian/internal/protocol/textfile"
)

// A Workload is the content of a workload file. docs/bench.md describes each key.
type Workload struct {
	Seed     uint64    `toml:"seed"`
	Duration Duration  `toml:"duration"`
	Grid     Grid      `toml:"grid"`
	Classes  []Class   `toml:"services"`
	Traffic  []Traffic `toml:"traffic"`
	Moves    []Moves   `toml:"moves"`
	Faults   []Fault   `toml:"faults"`
}

// Grid is the size of the grid that a workload needs.
type Grid struct {
	Groups   int `toml:"groups"`
	Replicas int `toml:"replicas"`
	Cores    int `toml:"cores"` // for each replica; 0 is no limit
	Zones    int `toml:"zones"` // to which each group's replicas are dealt in turn
}

// A Class is a number of like services.
type Class struct {
	Name  string `toml:"name"`
	Count int    `toml:"count"`
	State Sizes  `toml:"state"`
	Value Size   `toml:"value"`
	On    []int  `toml:"on"`
	// Modules is how many modules of its own the class is dealt. With 0, it has the one that such classes share.
	Modules int `toml:"modules" json:",omitempty"`
	// Instances, unless it is 0, makes this a class in the grid too, with Count partitions. State is then each instance's.
	Instances int `toml:"instances" json:",omitempty"`
}

// Traffic is a steady flow of calls from one class, or from outside, to another.
type Traffic struct {
	From     string   `toml:"from"`
	To       string   `toml:"to"`
	Rate     float64  `toml:"rate"`
	Skew     float64  `toml:"skew"`
	Peers    int      `toml:"peers"`
	Payload  Sizes    `toml:"payload"`
	Writes   int      `toml:"writes"`
	Query    bool     `toml:"query" json:",omitempty"`
	KeySkew  float64  `toml:"key_skew"`
	Work     Duration `toml:"work"`
	Deadline Duration `toml:"deadline" json:",omitempty"` // 0 is none
	Depth    int      `toml:"depth"`
	Burst    int      `toml:"burst"`
	At       Duration `toml:"at"`
	For      Duration `toml:"for"`
}

// A Schedule says when something happens, once or again and again.
type Schedule struct {
	At    Duration `toml:"at"`
	Every Duration `toml:"every"`
	Until Duration `toml:"until"`
}

// Moves is one block of an order.
type Moves struct {
	Schedule
	Class       string    `toml:"class"`
	Count       int       `toml:"count"`
	Pick        string    `toml:"pick"`
	From        *int      `toml:"from"`
	To          Target    `toml:"to"`
	CancelAfter *Duration `toml:"cancel_after"`
}

// A Fault is something done to some replicas of one group, and later undone.
type Fault struct {
	Schedule
	When      string   `toml:"when"`
	Do        string   `toml:"do"`
	Group     Target   `toml:"group"`
	ApartFrom Target   `toml:"apart_from"`
	Who       string   `toml:"who"`
	For       Duration `toml:"for"` // 0 is until the end
}

// Outside is the value of Traffic.From that stands for clients.
const Outside = "client"

// Read parses the workload file at path.
func Read(path string) (*Workload, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload, fills in its defaults and checks it. It refuses keys that it doesn't know.
func Parse(text []byte) (*Workload, error) {
	w := new(Workload)
	if err := textfile.TOML(text, w); err != nil {
		return nil, err
	}
	w.fillDefaults()
	if err := w.check(); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Workload) fillDefaults() {
	orElse(&w.Grid.Replicas, 7)
	for i := range w.Classes {
		orElse(&w.Classes[i].Value, 256)
	}
	for i := range w.Traffic {
		t := &w.Traffic[i]
		orElse(&t.Depth, 1)
		orElse(&t.Burst, 8)
		orElse(&t.For, w.Duration-t.At)
		t.For = min(t.For, w.Duration-t.At)
		if t.From == Outside {
			t.Burst = 1 // a client needs no drive call
		}
	}
	for i := range w.Moves {
		orElse(&w.Moves[i].Pick, "busiest")
		orElse(&w.Moves[i].To, "spread")
	}
	for i := range w.Faults {
		orElse(&w.Faults[i].Who, "leader")
	}
}

func orElse[T comparable](v *T, otherwise T) {
	var unset T
	if *v == unset {
		*v = otherwise
	}
}

// Scale multiplies all rates.
func (w *Workload) Scale(factor float64) error {
	for i := range w.Traffic {
		w.Traffic[i].Rate *= factor
	}
	return w.check()
}

// Times lists when s falls due in a run of the given length.
func (s Schedule) Times(length Duration) []time.Duration {
	times := []time.Duration{s.At.D()}
	for t := s.At + s.Every; s.Every > 0 && t < length && (s.Until == 0 || t <= s.Until); t += s.Every {
		times = append(times, t.D())
	}
	return times
}

// class returns the index of the named class, or -1.
func (w *Workload) class(name string) int {
	return slices.IndexFunc(w.Classes, func(c Class) bool { return c.Name == name })
}
