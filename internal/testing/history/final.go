package history

import (
	"maps"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// A Digest is all that has to be kept of one generator's run, or of several.
type Digest struct {
	Services   []Account        `json:"services"`
	Violations Violations       `json:"violations"`
	Rejects    map[string]int64 `json:"rejects,omitempty"` // by reason
}

// An Account is what calls have done to one service. Every field is a sum.
type Account struct {
	Answered uint64 `json:"a,omitempty"`
	InDoubt  uint64 `json:"d,omitempty"` // calls that may or may not have run
	Links    uint64 `json:"l,omitempty"`
	Values   uint64 `json:"v,omitempty"` // what the writes have added to the digest of the values
	NewKeys  uint64 `json:"k,omitempty"`
}

// Digest sums up what has been seen so far. Calls that are still in flight are in doubt.
func (c *Checker) Digest() *Digest {
	d := &Digest{Services: make([]Account, len(c.ledgers))}
	forEach(len(c.ledgers), func(i int) { d.Services[i] = c.ledgers[i].account(uint32(c.share.Index)) })
	c.mu.Lock()
	defer c.mu.Unlock()
	d.Violations.Merge(c.violations)
	d.Rejects = maps.Clone(c.rejects)
	return d
}

func (l *ledger) account(share uint32) Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := Account{Answered: l.answered, InDoubt: l.sent - l.answered - l.rejected, Links: l.links}
	buffer := make([]byte, l.service.ValueBytes)
	add := func(instance int32, w *witness) {
		values := ValuesOf(l.service, instance)
		for i, version := range w.versions {
			if version == 0 {
				continue
			}
			key := uint32(i)*l.shares + share
			change := testservice.Digest(key, values.Value(buffer, key, version))
			if int(key) < l.service.Keys {
				change -= testservice.Digest(key, values.Value(buffer, key, 0))
			} else {
				a.NewKeys++
			}
			a.Values += change * salt(l.service, instance)
		}
	}
	add(0, &l.only)
	for instance, w := range l.instances {
		add(instance, w)
	}
	return a
}

// Merge adds the digest of another generator of the same plan to d.
func (d *Digest) Merge(other *Digest) {
	if d.Services == nil {
		d.Services, d.Rejects = make([]Account, len(other.Services)), map[string]int64{}
	}
	for i, b := range other.Services {
		d.Services[i] = d.Services[i].Plus(b)
	}
	d.Violations.Merge(other.Violations)
	for reason, n := range other.Rejects {
		d.Rejects[reason] += n
	}
}

// Verify holds the merged digest of all generators against the Change of each service, and adds
// what doesn't fit to its violations. A service whose change is nil could not be read.
func (d *Digest) Verify(plan *workload.Plan, changes []*Account) {
	for i, read := range changes {
		s, a, v := &plan.Services[i], d.Services[i], &d.Violations
		switch keys := uint64(s.Keys * max(1, len(s.Instances))); {
		case read == nil:
			v.Add(NotWhole, "%s could not be read back", s.Address)
		case read.Answered < a.Answered:
			v.Add(Lost, "%s answered %d calls, and its state holds only %d", s.Address, a.Answered, read.Answered)
		case read.Answered > a.Answered+a.InDoubt:
			v.Add(Repeated, "%s answered %d calls, and has run %d", s.Address, a.Answered, read.Answered)
		case a.InDoubt > 0 && read.Answered > a.Answered:
			// Calls with no outcome have run. They are violations already, and what they did is not known.
		case a.Links != read.Links:
			v.Add(Forked, "the %d calls that %s answered are not one unbroken history that ends in its state", a.Answered, s.Address)
		case read.NewKeys != a.NewKeys:
			v.Add(NotWhole, "%s has %d entries, and should have %d", s.Address, keys+read.NewKeys, keys+a.NewKeys)
		case read.Values != a.Values:
			v.Add(NotWhole, "the values of %s are not those that its answered calls wrote", s.Address)
		}
	}
}

// forEach calls f for 0 to n-1, on all cores.
func forEach(n int, f func(i int)) {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		g.Go(func() error {
			f(i)
			return nil
		})
	}
	_ = g.Wait() // nothing fails
}
