package blackbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian/internal/testing/blackbox/testservice"
)

// In a steady run the ledgers move into the record as they grow, so that the services' data stays level. Judge
// still gets each one whole, from its first entry. Nothing is taken on trust: a witness drops only entries that have
// been read and hash to a receipt which it gave a round earlier, and those that follow must continue that chain.
const (
	trimRound = 30 * time.Second // an entry has to outlast this much of moves and faults, or twice it, before it is read
	trimPage  = 500              // entries, in one call
)

// A reader makes a call to one witness, and returns the reply.
type reader func(method, args string) (string, error)

// trim keeps every witness's ledger short, until stop is done.
func (r *run) trim(stop context.Context) {
	var all sync.WaitGroup
	for _, address := range slices.Concat(r.byKind[kindAnchor], r.byKind[kindBulk], r.byKind[kindWitness], r.byKind[kindMortal]) {
		all.Go(func() {
			err, doomed := r.trimRounds(stop, address), false
			r.write(func(rec *Record) { doomed = rec.Services[address].doomedBy(r.now()) })
			if v, ok := errors.AsType[Violation](err); ok {
				r.broken(v.Promise, "%s: %s", address, v.Evidence)
			} else if err != nil && !doomed {
				r.broken(Recovery, "trimming %s: %v", address, err)
			}
		})
	}
	all.Wait()
}

func (r *run) trimRounds(stop context.Context, address string) error {
	s, call, round := r.record.Services[address], r.repeater(address), min(trimRound, r.Duration/5)
	sleep(stop, upTo(r.random("trims of "+address), round))
	for {
		head, err := call("peek", "")
		if err != nil || !sleep(stop, round) {
			return err
		}
		if err := s.trim(call, head); err != nil {
			return err
		}
	}
}

// repeater makes calls that do no harm if they run twice, or late. They have no identity, so no outcome is kept
// for them, which would hold each page for five minutes more.
func (r *run) repeater(address string) reader {
	rng := r.random("reader of " + address)
	return func(method, args string) (string, error) {
		for {
			a := r.post(r.alive, request{gateway: pick(rng, r.gateways), service: address, method: method, body: args, timeout: 3 * time.Second})
			if a.Result == Reply {
				return a.Body, nil
			} else if a.isLast() || a.Result == Garbled || !sleep(r.alive, 50*time.Millisecond) {
				return "", fmt.Errorf("no reply to %s(%s): %+v", method, args, a)
			}
		}
	}
}

// trim reads the ledger as far as a receipt, and has the witness drop that part if the two agree.
func (s *Service) trim(call reader, receipt string) error {
	head, err := testservice.ParseReceipt(receipt)
	if err != nil {
		return Violation{OneHistory, fmt.Sprintf("%q is no receipt", receipt)}
	}
	var entries []testservice.Entry
	for from := s.Taken.Position + 1; from <= head.Position; from += trimPage {
		page, err := readEntries(call, from, min(from+trimPage, head.Position+1))
		if err != nil {
			return err
		}
		entries = append(entries, page...)
	}
	reached := s.Taken
	for _, e := range entries {
		reached = reached.After(e)
	}
	if reached != head {
		return Violation{OneHistory, fmt.Sprintf("it gave the receipt %v, and its entries after %v lead to %v", head, s.Taken, reached)}
	}
	s.Ledger, s.Taken = append(s.Ledger, entries...), head
	for s.Dropped < head.Position {
		last := min(s.Dropped+trimPage, head.Position)
		if _, err := call("drop", fmt.Sprint(s.Dropped+1, " ", last+1)); err != nil {
			return err
		}
		s.Dropped = last
	}
	return nil
}

// checkTrimmed checks at the end what the record's part of a ledger could hide: that the witness has not gone back
// behind it, and that no dropped entry has come back.
func (s *Service) checkTrimmed(call reader) error {
	if s.Taken.Position == 0 {
		return nil
	}
	receipt, err := call("peek", "")
	if err != nil {
		return err
	}
	if head, _ := testservice.ParseReceipt(receipt); head.Position <= s.Taken.Position && head != s.Taken {
		return Violation{Saved, fmt.Sprintf("a ledger that had reached %v ends at %v", s.Taken, receipt)}
	}
	relics, err := readEntries(call, 1, s.Dropped+1)
	if len(relics) > 0 {
		return Violation{Whole, fmt.Sprintf("%d dropped entries are back, such as %q", len(relics), relics[0])}
	}
	return err
}
