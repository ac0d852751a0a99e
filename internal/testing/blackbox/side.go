package blackbox

import (
	"context"
	"errors"
	"maps"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// A side run has services, clients and a record of its own, for a drill whose services are judged by other rules than the
// rest. It deals no faults.
type side struct {
	*target
	parent *target
}

func (t *target) newSide(prefix string) side {
	r := &run{Options: t.Options, prefix: prefix, start: t.start, grid: t.grid, versions: t.versions, byKind: map[string][]string{},
		record: &Record{Start: t.start, Services: map[string]*Service{}, StatusLimit: never}}
	r.alive, r.giveUp = context.WithCancel(t.alive)
	r.Rate, r.Largest = max(t.Rate/4, 50), 4<<20
	r.asked.Store(t.asked.Add(1) << 24) // which keeps its sessions and keys apart from the parent's
	r.connect()
	return side{&target{nemesis: &nemesis{run: r}, id: t.id, name: t.name, rng: t.random("side " + prefix), fault: t.fault}, t}
}

// deployWitnesses reports whether it could.
func (s side) deployWitnesses(count int) bool {
	q := &apiv1.DeployRequest{Key: s.prefix, Module: &apiv1.Module{Hash: s.versions[0]}, Services: s.plan(kindWitness, count)}
	_, err := invoke(s.alive, s.run, apiv1connect.GridClient.Deploy, q)
	if err == nil {
		err = s.eachService(s.endow)
	}
	return s.holds(err == nil, Recovery, "deploying failed: %v", err)
}

// play starts the usual clients and operators. They are stopped with the side's loads.
func (s side) play() {
	load, stop := context.WithCancel(s.alive)
	s.undo = append(s.undo, stop)
	s.clients.Go(func() { s.traffic(load) })
	s.clients.Go(func() { s.operate(load) })
}

// stop ends the loads, and waits for their last calls.
func (s side) stop() {
	s.undoSince(0)
	_ = s.patiently(func() error { s.clients.Wait(); return nil }) // the judge reports the calls that were given up
}

// readStates waits for the services to come to rest, and reads them back. It reports whether it could. The clients must have ended.
func (s side) readStates() bool {
	s.giveUp()
	s.alive, s.giveUp = context.WithCancel(s.parent.alive)
	s.awaitRest(slices.Collect(maps.Keys(s.record.Services))...)
	err := s.patiently(func() error { return errors.Join(s.quiet(s.talkers()), s.eachService(s.readBack)) })
	return s.parent.holds(err == nil, Recovery, "its services can't be read back: %v", err)
}

// tell reports what a judge has found in the side's record.
func (s side) tell(violations []Violation) {
	entries := 0
	for _, service := range s.record.Services {
		entries += len(service.Ledger)
	}
	s.logf("%s:   %d calls and %d entries of %d services have been judged", s.name, len(s.record.Calls), entries, len(s.record.Services))
	for _, v := range violations {
		s.broken(v.Promise, "%s: %s", s.fault, v.Evidence)
	}
}

// close ends the side run, and gives its parent what it has found.
func (s side) close() {
	s.giveUp()
	s.stop()
	s.http.CloseIdleConnections()
	s.parent.write(func(*Record) { s.parent.report.Violations = append(s.parent.report.Violations, s.report.Violations...) })
}
