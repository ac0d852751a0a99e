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
	values, buffer := l.values(), make([]byte, l.service.ValueBytes)
	for i, version := range l.versions {
		if version == 0 {
			continue
		}
		key := uint32(i)*l.shares + share
		a.Values += testservice.Digest(key, values.Value(buffer, key, version))
		if int(key) < l.service.Keys {
			a.Values -= testservice.Digest(key, values.Value(buffer, key, 0))
		} else {
			a.NewKeys++
		}
	}
	return a
}

// Merge adds the digest of another generator of the same plan to d.
func (d *Digest) Merge(other *Digest) {
	if d.Services == nil {
		d.Services, d.Rejects = make([]Account, len(other.Services)), map[string]int64{}
	}
	for i, b := range other.Services {
		a := d.Services[i]
		d.Services[i] = Account{a.Answered + b.Answered, a.InDoubt + b.InDoubt, a.Links + b.Links, a.Values + b.Values, a.NewKeys + b.NewKeys}
	}
	d.Violations.Merge(other.Violations)
	for reason, n := range other.Rejects {
		d.Rejects[reason] += n
	}
}

// Verify holds the merged digest of all generators against what each service has read back, and adds
// what doesn't fit to its violations. A service whose audit is nil could not be read.
func (d *Digest) Verify(plan *workload.Plan, audits []*testservice.Audit) {
	filled := make([]uint64, len(plan.Services))
	forEach(len(filled), func(i int) { filled[i] = digestAsFilled(&plan.Services[i]) })
	for i, audit := range audits {
		s, a, v := &plan.Services[i], d.Services[i], &d.Violations
		switch keys := uint64(s.Keys) + a.NewKeys; {
		case audit == nil:
			v.Add(NotWhole, "%s could not be read back", s.Address)
		case audit.Calls < a.Answered:
			v.Add(Lost, "%s answered %d calls, and its state holds only %d", s.Address, a.Answered, audit.Calls)
		case audit.Calls > a.Answered+a.InDoubt:
			v.Add(Repeated, "%s answered %d calls, and has run %d", s.Address, a.Answered, audit.Calls)
		case a.InDoubt > 0 && audit.Calls > a.Answered:
			// Calls with no outcome have run. They are violations already, and what they did is not known.
		case a.Links != node(audit.Calls, audit.Chain)-node(0, s.Seed):
			v.Add(Forked, "the %d calls that %s answered are not one unbroken history that ends in its state", a.Answered, s.Address)
		case audit.Keys != keys:
			v.Add(NotWhole, "%s has %d entries, and should have %d", s.Address, audit.Keys, keys)
		case audit.Digest != filled[i]+a.Values:
			v.Add(NotWhole, "the values of %s are not those that its answered calls wrote", s.Address)
		}
	}
}

func digestAsFilled(s *workload.Service) (digest uint64) {
	values, buffer := valuesOf(s), make([]byte, s.ValueBytes)
	for key := range uint32(s.Keys) {
		digest += testservice.Digest(key, values.Value(buffer, key, 0))
	}
	return digest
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
