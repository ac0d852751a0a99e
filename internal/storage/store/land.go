package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Hold is [Ingest.Add], except that the last page of a space's copy is not durable until [Store.Land].
func (in *Ingest) Hold(page Page, until uint64) error {
	if in.err != nil {
		return in.err
	}
	if err := in.check(page, until); err != nil {
		return err
	}
	return in.do(func() error { return in.add(page, until) })
}

// Land ends copies whose last pages are held, and returns the error of each. They share the flushes of the
// folder and of Pebble's manifest, which are most of what a small copy costs.
func (s *Store) Land(ingests ...*Ingest) []error {
	errs := make([]error, len(ingests))
	err := s.enterEra(ingests[0].era)
	if err == nil {
		if err = s.landCopies(ingests...); err == nil {
			for _, in := range ingests {
				in.offerCache()
			}
		}
		s.leave()
	}
	for i, in := range ingests {
		if in.err = err; errors.Is(err, ErrDropped) && len(ingests) > 1 {
			in.err = s.Land(in)[0]
		}
		errs[i] = in.err
	}
	return errs
}

// landCopies ingests the tables of some copies, their records among them, in one step.
func (s *Store) landCopies(ingests ...*Ingest) error {
	var tables []*table
	var spaces []SpaceID
	for _, in := range ingests {
		tables, spaces = append(tables, in.tables()...), append(spaces, in.space)
	}
	err := s.ingest(pebble.KeyRange{}, func() error {
		for _, sp := range spaces {
			if err := s.mayTakeIn(sp); err != nil {
				return err
			}
		}
		return s.listCopies(spaces...)
	}, tables...)
	for _, in := range ingests {
		if err == nil {
			in.filled, in.cutBytes = nil, 0
		}
	}
	return err
}

// closeTables ends the tables of a space's copy that are to land, and adds the record of them. That has a table of
// its own, so that the pairs' table overlaps no earlier one and can go straight to the last level.
func (in *Ingest) closeTables(p *Progress) error {
	p.Sum, in.unlanded = p.Sum.Plus(in.unlanded), Sum{}
	if err := in.nextTable(); err != nil {
		return err
	}
	in.writeRecord(*p)
	return in.table.end()
}

func (in *Ingest) writeRecord(p Progress) {
	in.table.set(arrivalKey(in.space), encodeProgress(ImageID{}, p))
}
