package workload

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"meridian/internal/protocol/grid"
)

// Client stands for an outside client wherever a service's index is expected.
const Client = -1

// A Plan is a workload with its dice thrown: its services, and who calls whom. It never changes, so any
// goroutine may use it.
type Plan struct {
	*Workload
	Services    []Service // class by class, each in the order of its ranking
	flows       []flow    // one for each block of traffic
	first       []int     // where each class starts in Services
	index       map[string]int
	populations map[string]*population // of the classes that have instances
}

// A Service is one member of a class.
type Service struct {
	Address    string
	Class      string
	Group      int // at the start
	Module     int // which variant of the code it has
	Keys       int // its values are numbered from 0
	ValueBytes int
	Seed       uint64  // of its values
	Instances  []int32 // if it is a partition: their ranks. The keys and values are then each instance's
	Unfilled   bool    // each is made by its first call
}

// Bytes is the size of the service's values at the start.
func (s *Service) Bytes() int64 {
	if s.Unfilled {
		return 0
	}
	return int64(s.Keys) * int64(s.ValueBytes) * int64(max(1, len(s.Instances)))
}

// NewPlan makes the plan of w, which must not change afterwards.
func NewPlan(w *Workload) *Plan {
	p := &Plan{Workload: w, index: map[string]int{}, populations: map[string]*population{}}
	modules := 1
	for i, c := range w.Classes {
		p.first = append(p.first, len(p.Services))
		for n := range c.Count {
			r := newRandom(w.Seed, forServices, uint64(i), uint64(n))
			s := Service{Address: c.Name + "-" + strconv.Itoa(n), Class: c.Name, ValueBytes: int(c.Value), Seed: r.next()}
			s.Keys = max(1, int((c.State.draw(&r)+int64(c.Value)/2)/int64(c.Value)))
			s.Group = len(p.Services) % w.Grid.Groups
			if len(c.On) > 0 {
				s.Group = c.On[n%len(c.On)]
			}
			if c.Modules > 0 {
				s.Module = modules + n%c.Modules
			}
			if c.Instances > 0 {
				s.Address, s.Unfilled = grid.PartitionAddress(c.Name, n), c.State.Max == 0
			}
			p.index[s.Address] = len(p.Services)
			p.Services = append(p.Services, s)
		}
		if c.Instances > 0 {
			p.populations[c.Name] = p.populate(c)
		}
		modules += min(c.Modules, c.Count)
	}
	for i := range w.Traffic {
		p.flows = append(p.flows, p.newFlow(i))
	}
	return p
}

// Find returns the index of the service with the given address.
func (p *Plan) Find(address string) (int, bool) {
	i, ok := p.index[address]
	return i, ok
}

// A span is the indices of one class's services.
type span struct{ first, count int }

func (p *Plan) span(class string) span {
	i := p.class(class)
	return span{p.first[i], p.Classes[i].Count}
}

// Bytes is the size of all values at the start.
func (p *Plan) Bytes() (bytes int64) {
	for i := range p.Services {
		bytes += p.Services[i].Bytes()
	}
	return bytes
}

// Calls is how many calls the traffic makes in all.
func (p *Plan) Calls() (calls int64) {
	for _, f := range p.flows {
		calls += f.bursts * int64(f.Burst*f.Depth)
	}
	return calls
}

// Offered returns the calls a second that a service is offered at one time, and those that it makes.
func (p *Plan) Offered(service int, at time.Duration) (in, out float64) {
	for i := range p.flows {
		if f := &p.flows[i]; f.At.D() <= at && at < (f.At+f.For).D() {
			in, out = in+f.in[service], out+f.out[service]
		}
	}
	return in, out
}

// LeastRate returns the lowest rate of calls to or from a service between two times of the run.
func (p *Plan) LeastRate(service int, from, to time.Duration) float64 {
	in, out := p.Offered(service, from)
	least := in + out
	for i := range p.flows {
		if end := (p.flows[i].At + p.flows[i].For).D(); from < end && end < min(to, p.Duration.D()) {
			in, out = p.Offered(service, end)
			least = min(least, in+out)
		}
	}
	return least
}

// Fingerprint differs between plans that differ in anything.
func (p *Plan) Fingerprint() string {
	text, _ := json.Marshal(p.Workload) // it holds nothing that can't be encoded
	return fmt.Sprintf("%.8x", sha256.Sum256(text))
}
