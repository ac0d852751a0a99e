package blackbox

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian/internal/testing/blackbox/testservice"
	"meridian/sdk"
)

// thorough holds the record of a thorough run to more: it narrows the excuses that the other checks allow, and judges
// the services whose ledgers were deleted.
func (j *judge) thorough(addresses []string) {
	for _, c := range j.Calls {
		if o := c.outcome(); o != nil && o.Result == Reject && strings.Contains(o.Body, "disk") {
			group := &o.Group
			if j.Services[c.Service].Kind == kindBank {
				group = nil // it passes on the reject of another bank
			}
			if !j.wasShort(group, Period{c.sent(), o.Ended}) {
				j.broken(NoReject, "rejected for full disks, while most of its group's had room: %v", c)
			}
		}
	}
	for _, address := range addresses {
		if l := j.ledgers[address]; l != nil {
			j.excusesOf(l)
			j.timerOrder(l)
		} else if s := j.Services[address]; s.hasLedger() || s.Kind == kindMortal {
			j.unread(s, j.calls[address])
		}
	}
	for _, o := range j.Orders {
		if o.Again != o.Number || !slices.Equal(o.MovesAgain, o.Moves) {
			j.broken(Decisions, "one key got two answers: %+v", o)
		}
		if len(o.HalfSwapped) > 0 {
			j.broken(Decisions, "only one move of a swap was accepted: %+v", o)
		}
	}
}

// wasShort reports whether a group, or any if that is nil, could lack disk space at some time of a period.
func (j *judge) wasShort(group *uint32, p Period) bool {
	return slices.ContainsFunc(j.Shortages, func(s Shortage) bool {
		return (group == nil || *group == s.Group) && p.overlapsAny([]Period{s.Period})
	})
}

// excusesOf checks the calls of a service that were refused or rejected, and those to services that were deleted.
func (j *judge) excusesOf(l *ledger) {
	for i, e := range l.service.Ledger {
		sent, peer := l.sent[e.ID], j.Services[e.Peer]
		if sent == 0 || peer == nil || e.Kind == testservice.Ran || !j.clocksWereRight(j.timeOf(e)) {
			continue
		}
		during := Period{j.timeOf(l.at(sent)) - clockError, j.timeOf(e) + clockError}
		method, deadline := j.methodAndDeadline(l.at(sent))
		failed := e.Kind == testservice.Refused || e.Kind == testservice.Rejected
		switch {
		case e.Kind == testservice.Replied && peer.Deleted != 0 && peer.Deleted < during.From:
			j.broken(OneHistory, "%s has %q at %d, for a call that it made after that service's deletion at %v", l.address, e, i+1, peer.Deleted)
		case peer.doomedBy(during.To):
		case failed && strings.Contains(e.Detail, "disk"):
			if !j.wasShort(nil, during) {
				j.broken(NoReject, "%s has %q at %d, while most disks of every group had room", l.address, e, i+1)
			}
		case !peer.mayBeDeleted(): // departures has judged the rest
		case e.Kind == testservice.Refused && !strings.Contains(e.Detail, "no room"),
			e.Kind == testservice.Rejected && !strings.Contains(e.Detail, testservice.Excuse) && !(deadline != 0 && e.Detail == sdk.ReasonDeadline) &&
				!j.retirementExcuses(e.Detail, during, l.address, e.Peer):
			j.broken(NoReject, "%s has %q at %d, before that service's deletion", l.address, e, i+1)
		case e.Kind == testservice.NoReply && method != "never":
			j.broken(HonestError, "%s has %q at %d, before that service's deletion", l.address, e, i+1)
		}
	}
}

// timerOrder checks that no timer fires while an earlier one waits. Those whose handlers trap may be passed.
func (j *judge) timerOrder(l *ledger) {
	waiting, entries := map[string]int64{}, l.service.Ledger
	for i, e := range entries {
		stumbles := i+1 < len(entries) && (entries[i+1].Kind == testservice.Sent || entries[i+1].Kind == testservice.Refused)
		if due, ok := waiting[e.ID]; ok && e.Kind == testservice.Fired {
			delete(waiting, e.ID)
			for id, earlier := range waiting {
				if earlier < due {
					j.broken(Timers, "%s has %q at %d, which has passed the timer %s, due %v earlier", l.address, e, i+1, id, time.Duration(due-earlier))
				}
			}
		} else if e.Kind == testservice.Set && !stumbles {
			waiting[e.ID], _ = strconv.ParseInt(e.Detail, 10, 64)
		}
	}
}

// unread checks a witness that has no ledger to compare with by its receipts alone, and that its deletion ended it.
func (j *judge) unread(s *Service, calls []*Call) {
	var sightings []sighting
	var turns []turn
	chains, writers := map[int]uint64{}, map[int]*Call{}
	for _, c := range calls {
		o := c.outcome()
		if o == nil {
			continue
		}
		for _, a := range c.Attempts {
			if gone := a.Result == Expired || a.Code == unknownAddress; gone && a.Sent > o.Ended && !c.Acknowledges && a.Ended-c.sent() < outcomeTTL {
				j.broken(OneOutcome, "the outcome was dropped early: %v", c)
			}
		}
		receipt, err := testservice.ParseReceipt(o.Body)
		if o.Result != Reply || err != nil {
			continue
		}
		if s.Deleted != 0 && s.Deleted < c.sent() {
			j.broken(OneHistory, "it was sent after its service's deletion at %v, and ran: %v", s.Deleted, c)
		}
		t := turn{2*receipt.Position + 1, c}
		if chain, seen := chains[receipt.Position]; seen && chain != receipt.Chain || c.Method != "peek" && writers[receipt.Position] != nil {
			j.broken(OneHistory, "another call has had another receipt for that position, or wrote it too: %v", c)
		} else if chains[receipt.Position] = receipt.Chain; c.Method != "peek" {
			writers[receipt.Position] = c
			t.place--
		}
		turns, sightings = append(turns, t), append(sightings, sighting{c.sent(), o.Ended, t.place, c})
	}
	falls(sightings, func(earlier, later sighting) {
		j.broken(NeverStale, "%v came before %v, which had ended when it was sent", later.what, earlier.what)
	})
	j.turns(turns)
}
