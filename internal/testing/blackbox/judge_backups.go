package blackbox

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/testing/blackbox/testservice"
)

// asOfBackup returns what a record says of a grid that is restored from a backup. A response that came after the backup
// began says nothing of that grid, and a request that was made after it ended can't be there.
func (r *Record) asOfBackup(taken Period) *Record {
	then := &Record{Start: r.Start, Services: map[string]*Service{}, FullDisks: slices.Clone(r.FullDisks), Floods: slices.Clone(r.Floods)}
	for address, s := range r.Services {
		then.Services[address] = &Service{Kind: s.Kind, Blocks: s.Blocks, Doomed: s.Doomed}
	}
	for _, c := range r.Calls {
		if c.sent() > taken.To {
			continue
		}
		seen := *c
		seen.Attempts = slices.Clone(c.Attempts)
		for i, a := range seen.Attempts {
			if a.Ended > taken.From {
				seen.Attempts[i] = Attempt{Sent: a.Sent, Result: Doubt}
			}
		}
		then.Calls = append(then.Calls, &seen)
	}
	return then
}

// judgeRestored checks such a record, with the ledgers and the totals of the restored grid.
func judgeRestored(r *Record) []Violation {
	j := newJudge(r)
	for _, address := range slices.Sorted(maps.Keys(j.ledgers)) {
		j.witness(j.ledgers[address])
	}
	j.banks()
	return j.violations
}

// A Revival took the services of a dead group back to a backup.
type Revival struct {
	Backup  Period
	Revived time.Duration       // when the command had ended
	Former  map[string]*Service // those services, with their ledgers of just before the group died
	Resumed map[string]int      // the length of each other ledger just before they were resumed
}

// judgeRevived checks the record of witnesses of which some were revived. Those may lack what they did between the backup and the
// revival. The others must have everything. No call may have run twice, nor be called rejected if it ran in either life of its callee.
func judgeRevived(r *Record, v Revival) []Violation {
	// A witness names its calls by their positions, so a revived one uses some names again. Receipts are for the names as they were.
	unchanged := newJudge(r).ledgers
	for address, s := range r.Services {
		from, survived := v.Resumed[address]
		for i, e := range s.Ledger {
			if later := survived && i >= from || !survived && time.Unix(0, e.Time).Sub(r.Start) > v.Revived-clockError; later && e.Kind == testservice.Ran && v.Former[e.Peer] != nil {
				s.Ledger[i].ID += secondLife
			}
		}
	}
	j, lost := newJudge(r), 0
	for address, l := range j.ledgers {
		l.receipts = unchanged[address].receipts
	}
	for _, address := range slices.Sorted(maps.Keys(j.ledgers)) {
		l := j.ledgers[address]
		for _, c := range j.calls[address] {
			j.callAcrossRevival(l, c, v)
		}
		lost += j.departuresAcrossRevival(l, v)
		j.timers(l)
		j.ballast(l)
	}
	if lost == 0 {
		j.broken(Progress, "it shows nothing: no call ended as lost")
	}
	return j.violations
}

// secondLife is added to the name of a call that a witness made after its revival.
const secondLife = "'"

func (j *judge) callAcrossRevival(l *ledger, c *Call, v Revival) {
	position, o := l.ran[c.ID], c.outcome()
	if o == nil {
		if position != 0 && !c.inDoubt() {
			j.broken(HonestError, "refused, and ran at %d: %v", position, c)
		}
		return
	}
	_, held := l.holds(o.Body)
	switch {
	case slices.ContainsFunc(c.Attempts, func(a Attempt) bool {
		return (a.Result == Reply || a.Result == Reject) && o.Result != NoReply && a.Body != o.Body
	}):
		j.broken(OneOutcome, "two outcomes for %v", c)
	case o.Result == Reject && (position != 0 || v.ranFormerly(c.Service, c.ID)):
		j.broken(HonestError, "rejected, and ran: %v", c)
	case o.Result == Reply && !held && !v.mayLack(c.Service, Period{c.sent(), o.Ended}):
		j.broken(Saved, "confirmed, and not in the ledger: %v", c)
	}
}

// departuresAcrossRevival returns how many of a service's calls ended as lost.
func (j *judge) departuresAcrossRevival(l *ledger, v Revival) (lost int) {
	for i, e := range l.service.Ledger {
		if e.Kind != testservice.Sent {
			continue
		} else if l.ended[e.ID] == 0 {
			j.broken(OneOutcome, "%s has %q at %d, and no outcome", l.address, e, i+1)
			continue
		}
		end, callee, id := l.at(l.ended[e.ID]), j.ledgers[e.Peer], e.ID
		if v.Former[l.address] != nil && j.timeOf(e) > v.Revived-clockError {
			id += secondLife
		}
		_, held := callee.holds(end.Detail)
		switch {
		case end.Kind == testservice.Lost && v.Former[l.address] == nil && v.Former[e.Peer] == nil:
			j.broken(HonestError, "%s has %q, though neither end was revived", l.address, end)
		case end.Kind == testservice.Lost:
			lost++
		case end.Kind == testservice.Rejected && (callee.ran[id] != 0 || v.ranFormerly(e.Peer, id)):
			j.broken(HonestError, "%s has %q, for a call that ran", l.address, end)
		case end.Kind == testservice.Replied && !held && !v.mayLack(e.Peer, Period{j.timeOf(e) - clockError, j.timeOf(end) + clockError}):
			j.broken(Saved, "%s has %q, which is not in the callee's ledger", l.address, end)
		}
	}
	return lost
}

// mayLack reports whether the revival may have taken from a service a call that was under way in this period.
func (v Revival) mayLack(address string, call Period) bool {
	return v.Former[address] != nil && call.overlapsAny([]Period{{v.Backup.From, v.Revived}})
}

func (v Revival) ranFormerly(address, id string) bool {
	return v.Former[address] != nil && slices.ContainsFunc(v.Former[address].Ledger, func(e testservice.Entry) bool { return e.Kind == testservice.Ran && e.ID == id })
}
