package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// A service is what the outside knows of one.
type service struct {
	address   string
	born      grid.GroupID
	confirmed uint64   // the highest line that a client's reply has quoted
	shown     uint64   // the same, for a query
	era       grid.Era // the last that a client was given
	edition   uint8    // the last that was ordered
	doomed    bool     // its deletion has been ordered, or it has lost the end of its diary in a revival
	deleted   bool     // the first of those
	revivals  int
	// diary is read through a gateway at the end. A deleted service takes its diary with it.
	diary  []testservice.Line
	route  grid.Route // where it was read
	reader *session
	// firstRefused is when a read was first refused for full disks, or 0.
	firstRefused time.Duration
}

// loose names something that a service is waiting for.
type loose struct {
	kind   sandbox.Kind
	number uint64
}

// A callID names a call at its callee.
type callID struct {
	caller string // a session, or a service's address
	number uint64
}

// An outcome is what a caller, a client or a service, was told of a call.
type outcome struct {
	callID
	callee *service
	ending testservice.Ending
	status grid.Status
	body   []byte
	route  grid.Route // only clients are told
	line   uint64     // of the caller's diary that has the call, or 0 for a client's
	// mayExpire says that a client's call was truly older than its outcome is kept.
	mayExpire bool
	// amidRevival says that a revival had been ordered, and the operator had yet to hear which services it covers.
	amidRevival bool
	waited      time.Duration
}

func (o *outcome) String() string {
	return fmt.Sprintf("call %d from %s to %s", o.number, o.caller, o.callee.address)
}

// An audit holds what callers saw against the services' diaries. It uses nothing that the grid says
// about itself.
type audit struct {
	services map[string]*service
	// excusable reports whether a reject has a cause that the run has brought about.
	excusable func(*outcome) bool
	// deadGroupRetired says that outcomes may have been lost with a group. Nothing else may lose one.
	deadGroupRetired bool
	// These, if set, narrow a lost outcome, and a reject for a dead group or for full disks, to the calls from or to some services.
	metDeadGroup, metFullDisks func(*service) bool
	// handled holds the calls whose handlers were seen to succeed, also in services that have since been deleted.
	handled map[callID]bool
	// sessionTTL, if set, is after how long a service may take a client that faults have kept away to have left.
	sessionTTL time.Duration

	ran      map[*service]map[callID]testservice.Mark
	answered map[*service]map[callID]bool
	outcomes []*outcome
	problems []error
}

const maxProblems = 10

func (a *audit) broken(promise int, format string, args ...any) {
	if len(a.problems) < maxProblems {
		a.problems = append(a.problems, fmt.Errorf("promise %d: %s", promise, fmt.Sprintf(format, args...)))
	}
}

func (a *audit) begin(services []*service) {
	a.services = map[string]*service{}
	a.ran, a.answered = map[*service]map[callID]testservice.Mark{}, map[*service]map[callID]bool{}
	for _, s := range services {
		a.services[s.address] = s
	}
}

// check returns what is wrong with a history, given the outcomes that clients got.
func (a *audit) check(services []*service, clients []*outcome) error {
	a.begin(services)
	a.outcomes = append(a.outcomes, clients...)
	for _, s := range services {
		a.readRuns(s)
		a.readCalls(s)
	}
	claimed := map[*service]map[callID]bool{}
	for _, o := range a.outcomes {
		a.checkOutcome(o)
		if claimed[o.callee] == nil {
			claimed[o.callee] = map[callID]bool{}
		}
		claimed[o.callee][o.callID] = true
	}
	for _, s := range services {
		a.checkNothingInvented(s, claimed[s])
	}
	a.checkOwners(clients)
	return errors.Join(a.problems...)
}

// readRuns checks that a service ran each caller's calls at most once, and in order.
func (a *audit) readRuns(s *service) {
	a.ran[s], a.answered[s] = map[callID]testservice.Mark{}, map[callID]bool{}
	last, edition := map[string]uint64{}, uint8(0)
	for _, line := range s.diary {
		if line.Edition < edition {
			a.broken(3, "%s went back to older code at line %d", s.address, line.Mark.Line)
		}
		edition = line.Edition
		id := callID{line.Peer, line.Number}
		switch _, again := a.ran[s][id]; {
		case line.Deed == testservice.Answered:
			if a.answered[s][id] {
				a.broken(1, "%s answered call %d from %s twice", s.address, id.number, id.caller)
			}
			a.answered[s][id] = true
		case line.Deed != testservice.Ran:
		case again:
			a.broken(1, "%s ran call %d from %s twice", s.address, id.number, id.caller)
		default:
			if id.number < last[id.caller] {
				a.broken(2, "%s ran call %d from %s after call %d", s.address, id.number, id.caller, last[id.caller])
			}
			a.ran[s][id], last[id.caller] = line.Mark, id.number
		}
	}
}

// readCalls checks that each call that a service made had one outcome, and each timer fired once.
func (a *audit) readCalls(s *service) {
	open := map[loose]testservice.Line{}
	for _, line := range s.diary {
		key := loose{sandbox.KindOutcome, line.Number}
		if line.Deed == testservice.SetTimer || line.Deed == testservice.Fired {
			key.kind = sandbox.KindTimer
		}
		switch opened, ok := open[key]; {
		case line.Deed == testservice.Called || line.Deed == testservice.SetTimer:
			open[key] = line
		case line.Deed != testservice.Heard && line.Deed != testservice.Fired:
		case !ok || opened.Peer != line.Peer:
			a.broken(1, "%s got an outcome or a timer that it wasn't waiting for, at line %d", s.address, line.Mark.Line)
		default:
			delete(open, key)
			if line.Deed == testservice.Heard {
				a.outcomes = append(a.outcomes, &outcome{
					callID: callID{s.address, line.Number}, callee: a.services[line.Peer], line: opened.Mark.Line,
					ending: testservice.Ending(opened.Detail), status: grid.Status(line.Detail), body: line.Body,
				})
			}
		}
	}
	isOpen := func(key loose) bool { _, ok := open[key]; return ok }
	for _, line := range s.diary {
		switch {
		case line.Deed == testservice.Called && isOpen(loose{sandbox.KindOutcome, line.Number}):
			a.broken(1, "call %d from %s to %s had no outcome", line.Number, s.address, line.Peer)
		case line.Deed == testservice.SetTimer && isOpen(loose{sandbox.KindTimer, line.Number}):
			a.broken(3, "timer %d of %s never fired", line.Number, s.address)
		}
	}
}

// checkOutcome holds what a caller was told against what the callee did.
func (a *audit) checkOutcome(o *outcome) {
	line, ran := a.ran[o.callee][o.callID]
	known := o.callee.diary != nil
	switch o.status {
	case grid.Replied:
		mark, err := testservice.DecodeMark(o.body)
		switch {
		case err != nil || o.ending == testservice.Reject || o.ending == testservice.Never:
			a.broken(1, "%v got a reply that the service never gave: %q", o, o.body)
		case known && !ran:
			a.broken(4, "%v was answered, and is not in the final state", o)
		case known && mark != line:
			a.broken(3, "%v was answered from line %d of a history that the final state doesn't continue", o, mark.Line)
		}
	case grid.Rejected:
		asked := o.ending == testservice.Reject && string(o.body) == testservice.AsAsked
		if ran || a.handled[o.callID] {
			a.broken(1, "%v was rejected (%s), and had an effect", o, o.body)
		} else if !asked && !o.callee.doomed && !a.excusable(o) {
			a.broken(5, "%v was rejected for no fault of its own: %s", o, o.body)
		} else if !o.callee.doomed && strings.Contains(string(o.body), "disk") && !a.eitherEnd(o, a.metFullDisks) {
			a.broken(5, "%v was rejected for other groups' disks: %s", o, o.body)
		} else if !o.callee.doomed && strings.Contains(string(o.body), "retired") && !a.eitherEnd(o, a.metDeadGroup) {
			a.broken(5, "%v was rejected for a dead group that never had it: %s", o, o.body)
		}
	case grid.NoReply:
		plain := o.ending == testservice.AfterCalls || o.ending == testservice.AfterTimer
		mayHaveSeemedGone := plain && a.sessionTTL > 0 && o.waited >= a.sessionTTL-a.sessionTTL/8 // only a client's call has a wait
		excused := o.ending == testservice.Never || mayHaveSeemedGone || o.ending >= testservice.AfterCalls && o.callee.doomed
		if !excused || known && (!ran || a.answered[o.callee][o.callID]) {
			a.broken(1, "%v was told that it ran and gave no reply, which isn't so", o)
		}
	case grid.Lost:
		if !a.deadGroupRetired || !a.eitherEnd(o, a.metDeadGroup) || !strings.Contains(string(o.body), "retired") || known && !ran && o.ending != testservice.Reject && !o.callee.doomed {
			a.broken(1, "%v was told that its outcome was lost, which isn't so", o)
		}
	default:
		if !o.mayExpire && !(o.status == grid.Expired && o.amidRevival && o.callee.revivals > 0) {
			a.broken(1, "%v was told after only %v that its outcome can't be known (status %d)", o, o.waited, o.status)
		}
	}
}

func (a *audit) eitherEnd(o *outcome, met func(*service) bool) bool {
	return met == nil || met(o.callee) || a.services[o.caller] != nil && met(a.services[o.caller])
}

// checkNothingInvented checks that every call that ran was made by someone.
func (a *audit) checkNothingInvented(s *service, claimed map[callID]bool) {
	for _, line := range s.diary {
		if line.Deed != testservice.Ran || claimed[callID{line.Peer, line.Number}] {
			continue
		}
		caller := a.services[line.Peer]
		if caller == nil || !caller.doomed {
			a.broken(1, "%s ran call %d from %s, whose caller has no outcome for it", s.address, line.Number, line.Peer)
		}
	}
}

// checkOwners checks, from where clients were told that their calls ran, that each epoch of a service had
// one owner, and that no owner ran a call after a later one had.
func (a *audit) checkOwners(clients []*outcome) {
	type reign struct {
		service *service
		epoch   grid.Epoch
	}
	owners, firstLine := map[reign]grid.GroupID{}, map[reign]uint64{}
	var plain []*outcome
	for _, o := range clients {
		if o.status != grid.Replied || o.ending != testservice.Reply {
			continue
		}
		if o.callee.revivals == 0 { // a revival takes a service's lines back
			plain = append(plain, o)
		}
		r := reign{o.callee, o.route.Epoch}
		mark, _ := testservice.DecodeMark(o.body)
		if owner, ok := owners[r]; !ok || owner == o.route.Owner && mark.Line < firstLine[r] {
			owners[r], firstLine[r] = o.route.Owner, mark.Line
		} else if owner != o.route.Owner {
			a.broken(3, "groups %v and %v both ran %s in epoch %d", owner, o.route.Owner, o.callee.address, r.epoch)
		}
	}
	for _, o := range plain {
		mark, _ := testservice.DecodeMark(o.body)
		if first, ok := firstLine[reign{o.callee, o.route.Epoch + 1}]; ok && mark.Line >= first {
			a.broken(3, "%v ran in epoch %d, at line %d, after the next owner had begun", o, o.route.Epoch, mark.Line)
		}
	}
}
