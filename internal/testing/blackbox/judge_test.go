package blackbox

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/blackbox/testservice"
	"meridian/sdk"
	"meridian/sdk/sdktest"
)

// A scenario makes the record of a faultless run, in which witness a moves from group 0 to group 1.
type scenario struct {
	*Record
	t     *testing.T
	grid  *sdktest.Grid
	clock time.Duration
	epoch uint32 // of a
	named map[string]*Call
}

func tell(t *testing.T) *scenario {
	s := &scenario{t: t, grid: sdktest.New(), epoch: 1, named: map[string]*Call{}, Record: &Record{Thorough: true, StatusLimit: statusLimit, Services: map[string]*Service{
		"a": {Kind: kindWitness, Blocks: 4, Owner: 1, Read: true}, "b": {Kind: kindWitness, Read: true},
		"n": {Kind: kindCounter, Read: true}, "east": {Kind: kindBank, Total: 70, Read: true}, "west": {Kind: kindBank, Total: 30, Read: true},
	}}}
	s.Start = s.grid.Now()
	s.grid.Deploy("a", testservice.Service)
	s.grid.Deploy("b", testservice.Service)
	if _, err := s.grid.Call("a", "fill", "0 4"); err != nil {
		t.Fatal(err)
	}
	s.call("first", "note", "")
	s.call("look", "peek", "")
	s.call("second", "note", "")
	s.call("failure", "fail", "")
	s.call("relay", "relay", "b 2 note")
	s.call("hurry", "hurry", "b 1 5000")
	s.call("hurry in vain", "hurry", "b 1 -5000")
	s.move()
	s.call("timer", "later", "10")
	s.call("third", "note", "")
	s.call("look again", "peek", "")
	s.add("add", "n", "add", "5", Attempt{Result: Reply, Body: "5", Epoch: 1})
	s.add("get", "n", "get", "", Attempt{Result: Reply, Body: "5", Epoch: 1})
	s.add("deposit", "east", "deposit", "main 100", Attempt{Result: Reply, Body: "100", Epoch: 1})
	s.add("transfer", "east", "transfer", "main 30 west main", Attempt{Result: Reply, Body: "sent", Epoch: 1})
	for _, address := range []string{"a", "b"} {
		read := func(method, args string) (string, error) { return s.grid.Call(address, method, args) }
		if err := readWitness(s.Services[address], read); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func (s *scenario) call(name, method, args string) {
	pending := s.grid.Start("a", method, fmt.Sprint("s/", len(s.Calls)+1, " 0 ", args))
	s.grid.Run()
	s.grid.Advance(time.Second)
	reply, err := pending.Result()
	a := Attempt{Result: Reply, Body: reply, Group: s.epoch - 1, Epoch: s.epoch}
	if reason, ok := errors.AsType[sdktest.Reject](err); ok {
		a.Result, a.Body = Reject, string(reason)
	} else if err != nil {
		s.t.Fatal(err)
	}
	s.add(name, "a", method, args, a)
}

func (s *scenario) add(name, service, method, args string, a Attempt) {
	number := uint64(len(s.Calls) + 1)
	a.Sent, a.Ended, s.clock = s.clock+1, s.clock+2, s.clock+3
	s.named[name] = &Call{ID: fmt.Sprint("s/", number), Service: service, Method: method, Args: args, Session: "s", Number: number, Attempts: []Attempt{a}}
	s.Calls = append(s.Calls, s.named[name])
}

func (s *scenario) move() {
	s.epoch = 2
	s.Moves = []*apiv1.Move{{Id: 1, Order: 1, Address: "a", Destination: 1, Phase: apiv1.Phase_PHASE_DONE, Receipt: &apiv1.Receipt{Epoch: 2, Version: 9}}}
	s.Orders = []Order{{Number: 1, Again: 1, Moves: []uint64{1}, MovesAgain: []uint64{1}}}
	s.Glimpses = []Glimpse{{1, apiv1.Phase_PHASE_COMMITTED, s.clock}}
	s.Lookups = []Lookup{{"a", s.clock + 1, s.clock + 1, 9, false, 1, 2}, {"a", s.clock + 1, s.clock + 1, 8, true, 0, 1}}
}

func (s *scenario) got(name string) *Attempt { return &s.named[name].Attempts[0] }

// resend adds a later response to a call.
func (s *scenario) resend(name string, change func(*Attempt)) {
	a := *s.got(name)
	a.Sent, a.Ended = s.clock, s.clock+1
	change(&a)
	s.named[name].Attempts = append(s.named[name].Attempts, a)
}

// entry returns a ledger's first entry of a kind.
func (s *scenario) entry(address, kind string) *testservice.Entry {
	ledger := s.Services[address].Ledger
	return &ledger[slices.IndexFunc(ledger, func(e testservice.Entry) bool { return e.Kind == kind })]
}

func (s *scenario) append(address string, e testservice.Entry) {
	e.Time = s.grid.Now().UnixNano()
	s.Services[address].Ledger = append(s.Services[address].Ledger, e)
}

// rejectForRetirement has a call from a to b rejected for the retirement of a group, long after a's move has ended.
func (s *scenario) rejectForRetirement(group uint32) {
	s.Glimpses = append(s.Glimpses, Glimpse{1, apiv1.Phase_PHASE_DONE, s.clock})
	s.Retirements = []Retirement{{group, Period{0, time.Hour}}}
	s.append("a", testservice.Entry{Kind: testservice.Sent, ID: "a#99", Peer: "b", Detail: "note"})
	s.append("a", testservice.Entry{Kind: testservice.Rejected, ID: "a#99", Peer: "b", Detail: "its group was retired"})
}

func TestARetirementExcusesARejectIfAnEndWasOnThatGroup(t *testing.T) {
	s := tell(t)
	s.rejectForRetirement(1)
	if got := Judge(s.Record); slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == NoReject }) {
		t.Error(got)
	}
}

// expect gives the calls so far a second.
func (s *scenario) expect(d Deadline) {
	d.Until, d.Limit = s.clock, time.Second
	s.Deadlines = append(s.Deadlines, d)
}

// stall makes a call wait for 15 s, in each of which status says whether the grid is healthy.
func (s *scenario) stall(healthy func(second int) bool) {
	s.add("stalled", "n", "get", "", Attempt{Result: Reply, Body: "5", Epoch: 1})
	s.got("stalled").Ended += 15 * time.Second
	for i := range 16 {
		s.Statuses = append(s.Statuses, Status{At: time.Duration(i) * time.Second, Healthy: healthy(i)})
	}
}

// runAhead makes a an anchor whose time is two days ahead for 15 s, in each of which status says whether its group is healthy.
func (s *scenario) runAhead(healthy func(second int) bool) {
	s.Services["a"].Kind, s.Start = kindAnchor, s.grid.Now().Add(-48*time.Hour)
	s.named["first"].Client, s.named["third"].Client = HTTPProbe, HTTPProbe
	s.got("third").Sent += 15 * time.Second
	s.got("third").Ended += 15 * time.Second
	s.got("look again").Ended += 15 * time.Second
	for i := range 16 {
		s.Statuses = append(s.Statuses, Status{At: time.Duration(i) * time.Second, Groups: []bool{healthy(i)}})
	}
}

func (s *scenario) refuseStamp(wrong Period) {
	s.WrongClocks = []Period{wrong}
	s.add("stamp", "a", "note", "", Attempt{Result: Refusal, Code: "bad_stamp"})
	s.named["stamp"].Client = GoProbe
}

func (s *scenario) rejectForDisk(method string, full Period) {
	s.FullDisks, s.Shortages = []Period{full}, []Shortage{{full, 1}}
	s.add("no room", "a", method, "", Attempt{Result: Reject, Body: "the disks are full", Group: 1, Epoch: 2})
}

// bury has a witness deleted at the given time, so that its ledger is not read.
func (s *scenario) bury(address string, at time.Duration) {
	service := s.Services[address]
	service.Read, service.Doomed, service.Deleted = false, at, at
}

func TestAWitnessThatIsDeletedAfterItsCallsPasses(t *testing.T) {
	for _, address := range []string{"a", "b"} {
		s := tell(t)
		s.bury(address, time.Hour)
		if violations := Judge(s.Record); len(violations) > 0 {
			t.Error(violations)
		}
	}
}

func TestHalfOfASwapIsNoticed(t *testing.T) {
	q := &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "e"}}, Swaps: []*apiv1.Swap{{A: "a", B: "b"}, {A: "c", B: "d"}, {A: "e", B: "f"}}}
	if got := halfSwapped(q, []*apiv1.Move{{Address: "a"}, {Address: "b"}, {Address: "d"}, {Address: "e"}}); !slices.Equal(got, []string{"d"}) {
		t.Error(got)
	}
}

func (s *scenario) missDeadline(deadline time.Duration) {
	s.add("missed", "a", "note", "", Attempt{Result: Reject, Body: sdk.ReasonDeadline, Group: 1, Epoch: 2})
	s.named["missed"].Deadline = deadline
}

// shiftDeadline changes what a's ledger says of the deadline of its nth call that has one, from 0.
func (s *scenario) shiftDeadline(n int, by time.Duration) {
	for i, e := range s.Services["a"].Ledger {
		var at time.Duration
		if _, err := fmt.Sscanf(e.Detail, "note %d", &at); err == nil {
			if n--; n == -1 {
				s.Services["a"].Ledger[i].Detail = fmt.Sprint("note ", int64(at+by))
			}
		}
	}
}

func TestAFaultlessRecordPasses(t *testing.T) {
	s := tell(t)
	s.resend("first", func(*Attempt) {})
	s.resend("second", func(a *Attempt) { a.Result = Refusal })
	s.rejectForDisk("note", Period{0, time.Hour})
	s.refuseStamp(Period{0, time.Hour})
	s.expect(Deadline{})
	s.stall(func(second int) bool { return second < 8 })
	s.expect(Deadline{Client: HTTPProbe})
	s.add("in doubt", "n", "add", "7", Attempt{Result: Doubt})
	s.named["in doubt"].Session = ""
	if violations := Judge(s.Record); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestAWitnessThatCallsItselfPasses(t *testing.T) {
	s := tell(t)
	s.call("itself", "relay", "a 1 later 10")
	s.Services["a"].Ledger, s.Services["a"].Ballast = nil, nil
	if err := readWitness(s.Services["a"], func(method, args string) (string, error) { return s.grid.Call("a", method, args) }); err != nil {
		t.Fatal(err)
	}
	if violations := Judge(s.Record); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestDeadlinesThatAreKeptPass(t *testing.T) {
	s := tell(t)
	s.missDeadline(1)
	s.named["third"].Deadline = time.Hour
	if violations := Judge(s.Record); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestAWrongTimePassesWhileStatusShowsIt(t *testing.T) {
	s := tell(t)
	s.runAhead(func(second int) bool { return second < 8 })
	s.RightTimes = []Period{{time.Hour, 2 * time.Hour}}
	if violations := Judge(s.Record); len(violations) > 0 {
		t.Fatal(violations)
	}
}

type planting struct {
	name  string
	want  Promise
	plant func(s *scenario)
}

func expectCaught(t *testing.T, thorough bool, plantings []planting) {
	for _, c := range plantings {
		t.Run(c.name, func(t *testing.T) {
			s := tell(t)
			s.Thorough = thorough
			c.plant(s)
			if got := Judge(s.Record); !slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == c.want }) {
				t.Errorf("want %s broken, got %v", c.want, got)
			}
		})
	}
}

// The thorough checks would catch some of these too, but the tests' runs on real processes don't make them.
func TestPlantedViolationsAreCaught(t *testing.T) {
	expectCaught(t, false, []planting{
		{"a confirmed call is lost", Saved, func(s *scenario) { a := s.Services["a"]; a.Ledger = a.Ledger[:len(a.Ledger)-1] }},
		{"a service's call is lost", Saved, func(s *scenario) { s.Services["b"].Ledger = s.Services["b"].Ledger[:1] }},
		{"a call runs twice", NeverTwice, func(s *scenario) { s.append("a", *s.entry("a", testservice.Ran)) }},
		{"a call too old for a record runs", NeverTwice, func(s *scenario) { s.named["first"].Ancient = true }},
		{"a client's calls change places", InOrder, func(s *scenario) { s.named["first"].Number = 99 }},
		{"a service's calls change places", InOrder, func(s *scenario) { slices.Reverse(s.Services["b"].Ledger) }},
		{"a reply comes from a fork", OneHistory, func(s *scenario) { s.entry("a", testservice.Ran).Nonce++ }},
		{"a read comes from a fork", OneHistory, func(s *scenario) { s.got("look").Body = "1:abc" }},
		{"a call that nobody sent runs", OneHistory, func(s *scenario) { s.append("b", testservice.Entry{Kind: testservice.Ran, ID: "a#99", Peer: "a"}) }},
		{"a read is stale", NeverStale, func(s *scenario) { s.got("look again").Body = s.got("look").Body }},
		{"an export is stale", NeverStale, func(s *scenario) { s.Exports = []Export{{"a", s.clock, s.clock, s.got("look").Body}} }},
		{"an export comes from a fork", OneHistory, func(s *scenario) { s.Exports = []Export{{"a", s.clock, s.clock, "1:abc"}} }},
		{"an outcome is lost with no retirement", HonestError, func(s *scenario) { s.entry("a", testservice.Replied).Kind = testservice.Lost }},
		{"a call is rejected for a retired group that neither end was on", NoReject, func(s *scenario) { s.rejectForRetirement(7) }},
		{"a reply that was put off is given up early", Limits, func(s *scenario) { s.add("silence", "b", "never", "", Attempt{Result: NoReply}) }},
		{"a reply that was put off is given up early, long after wrong clocks", Limits, func(s *scenario) {
			s.WrongClocks, s.RightTimes = []Period{{-time.Hour, 1}}, []Period{{s.clock, s.clock + 1}}
			s.add("silence", "b", "never", "", Attempt{Result: NoReply})
		}},
		{"a call to a live group is refused during a flood", NoReject, func(s *scenario) {
			s.Floods = []Flood{{Period{0, time.Hour}, 0, []string{"b"}}}
			s.add("refused", "east", "transfer", "main 1 west main", Attempt{Result: Reject, Body: "no room", Epoch: 1})
		}},
		{"a group that nobody filled refuses a call to a dead one", NoReject, func(s *scenario) {
			s.Floods = []Flood{{Period{0, time.Hour}, 1, []string{"west"}}}
			s.add("refused", "east", "transfer", "main 1 west main", Attempt{Result: Reject, Body: "no room", Epoch: 1})
		}},
		{"a counter is stale", NeverStale, func(s *scenario) { s.got("get").Body = "0" }},
		{"a counter adds twice", NeverStale, func(s *scenario) { s.got("get").Body = "10" }},
		{"a call has no outcome", OneOutcome, func(s *scenario) { s.got("first").Result = Doubt }},
		{"a resend gets another outcome", OneOutcome, func(s *scenario) { s.resend("first", func(a *Attempt) { a.Result = Reject }) }},
		{"an outcome is left behind", OneOutcome, func(s *scenario) { s.resend("first", func(a *Attempt) { a.Result = Expired }) }},
		{"a service gets two outcomes", OneOutcome, func(s *scenario) { s.append("a", *s.entry("a", testservice.Replied)) }},
		{"a service gets no outcome", OneOutcome, func(s *scenario) { s.append("b", testservice.Entry{Kind: testservice.Sent, ID: "b#3", Peer: "a"}) }},
		{"money is made", OneOutcome, func(s *scenario) { s.Services["west"].Total += 30 }},
		{"a transfer is undone", Saved, func(s *scenario) { s.Services["east"].Total, s.Services["west"].Total = 100, 0 }},
		{"a rejected call ran", HonestError, func(s *scenario) { s.got("first").Result = Reject }},
		{"a refused request ran", HonestError, func(s *scenario) { s.resend("first", func(*Attempt) {}); s.got("first").Result = Refusal }},
		{"a service's refused call ran", HonestError, func(s *scenario) { s.entry("a", testservice.Sent).Kind = testservice.Refused }},
		{"a live address is unknown", HonestError, func(s *scenario) { s.resend("first", func(a *Attempt) { a.Result, a.Code = Refusal, unknownAddress }) }},
		{"a timer's reply is lost", HonestError, func(s *scenario) { s.got("timer").Result = NoReply }},
		{"a relay's reply is lost", HonestError, func(s *scenario) { s.got("relay").Result = NoReply }},
		{"a move rejects a call", NoReject, func(s *scenario) {
			s.add("x", "a", "note", "", Attempt{Result: Reject, Body: "moving", Group: 1, Epoch: 2})
		}},
		{"a client's call begins after its deadline", CallDeadline, func(s *scenario) { s.named["third"].Deadline = 1 }},
		{"a client's call is rejected before its deadline", CallDeadline, func(s *scenario) { s.missDeadline(time.Hour) }},
		{"a call with no deadline misses it", NoReject, func(s *scenario) { s.missDeadline(0) }},
		{"a service's call begins after its deadline", CallDeadline, func(s *scenario) { s.shiftDeadline(0, -7*time.Second) }},
		{"a service's call is rejected before its deadline", CallDeadline, func(s *scenario) { s.shiftDeadline(1, 7*time.Second) }},
		{"a failed handler's write stays", Atomic, func(s *scenario) {
			s.append("a", testservice.Entry{Kind: testservice.Ran, ID: s.named["failure"].ID, Detail: "0"})
		}},
		{"a failed handler's call runs", Atomic, func(s *scenario) {
			s.append("a", testservice.Entry{Kind: testservice.Ran, ID: "s/4-undone", Peer: "a"})
		}},
		{"a timer fires twice", Timers, func(s *scenario) { s.append("a", *s.entry("a", testservice.Fired)) }},
		{"a timer fires early", Timers, func(s *scenario) { s.entry("a", testservice.Fired).Time -= 1e6 }},
		{"a timer is lost", Timers, func(s *scenario) { s.append("b", testservice.Entry{Kind: testservice.Set, ID: "x", Detail: "1"}) }},
		{"a cancelled timer fires", Timers, func(s *scenario) { s.append("b", testservice.Entry{Kind: testservice.Fired, ID: "x-decoy"}) }},
		{"the clock goes back", Clock, func(s *scenario) { s.Services["b"].Ledger[1].Time-- }},
		{"a service's time stays ahead", Clock, func(s *scenario) {
			s.runAhead(func(int) bool { return false })
			s.RightTimes = []Period{{10 * time.Second, time.Hour}}
		}},
		{"a group whose time is wrong is healthy", HonestStatus, func(s *scenario) { s.runAhead(func(int) bool { return true }) }},
		{"a block misses a change", Whole, func(s *scenario) { s.Services["a"].Ballast[2]++ }},
		{"two groups share an epoch", OneOwner, func(s *scenario) { s.got("third").Group = 0 }},
		{"the source runs on after the commit", OneOwner, func(s *scenario) { s.got("third").Group, s.got("third").Epoch = 0, 1 }},
		{"the destination runs after an abort", OneOwner, func(s *scenario) { s.Moves[0].Phase = apiv1.Phase_PHASE_ABORTED }},
		{"a move starts from a group that isn't the owner", OneOwner, func(s *scenario) { s.Moves[0].Source = 2 }},
		{"where is stale", OneOwner, func(s *scenario) { s.Lookups[1].Past = false }},
		{"the table's history changes", OneOwner, func(s *scenario) { s.Lookups[1].Group = 1 }},
		{"a cancelled move is done", Decisions, func(s *scenario) { s.Glimpses[0].Phase = apiv1.Phase_PHASE_ABORTED }},
		{"an order is forgotten", Decisions, func(s *scenario) { s.Orders[0].Moves = []uint64{2} }},
		{"an order is given twice", Decisions, func(s *scenario) { s.Orders[0].Again = 2 }},
		{"a call is late", Progress, func(s *scenario) { s.expect(Deadline{}); s.got("third").Ended += 2 * time.Second }},
		{"a call never ends", Progress, func(s *scenario) { s.expect(Deadline{}); s.got("third").Result = Doubt }},
		{"a probe is late", Progress, func(s *scenario) {
			s.expect(Deadline{Client: GoProbe, Service: "a"})
			s.named["third"].Client = GoProbe
			s.got("third").Ended += 2 * time.Second
		}},
		{"a stamp is refused with no wrong clock", Progress, func(s *scenario) { s.refuseStamp(Period{time.Hour, 2 * time.Hour}) }},
		{"a call waits on a healthy grid", HonestStatus, func(s *scenario) { s.stall(func(int) bool { return true }) }},
		{"a write is rejected for a disk that isn't full", NoReject, func(s *scenario) { s.rejectForDisk("note", Period{time.Hour, 2 * time.Hour}) }},
		{"a read is rejected for a full disk", NoReject, func(s *scenario) { s.rejectForDisk("peek", Period{0, time.Hour}) }},
		{"a move never ends", Recovery, func(s *scenario) { s.Moves[0].Phase = apiv1.Phase_PHASE_COMMITTED }},
	})
}

func TestAThoroughRunCatchesMore(t *testing.T) {
	expectCaught(t, true, []planting{
		{"a write is rejected for another group's disks", NoReject, func(s *scenario) { s.rejectForDisk("note", Period{0, time.Hour}); s.Shortages[0].Group = 0 }},
		{"a write is rejected after the disks have space again", NoReject, func(s *scenario) { s.rejectForDisk("note", Period{0, time.Hour}); s.Shortages[0].To = 1 }},
		{"a service's call is refused after the disks have space again", NoReject, func(s *scenario) {
			s.FullDisks = []Period{{0, time.Hour}}
			s.append("a", testservice.Entry{Kind: testservice.Refused, ID: "a#99", Peer: "b", Detail: "the disks are full"})
		}},
		{"a timer passes an earlier one", Timers, func(s *scenario) {
			for _, e := range []testservice.Entry{{Kind: testservice.Set, ID: "x", Detail: "1"}, {Kind: testservice.Set, ID: "y", Detail: "2"}, {Kind: testservice.Fired, ID: "y"}, {Kind: testservice.Fired, ID: "x"}} {
				s.append("b", e)
			}
		}},
		{"a refused order is accepted when it comes again", Decisions, func(s *scenario) { s.Orders = append(s.Orders, Order{Again: 2}) }},
		{"an order's resend has other moves", Decisions, func(s *scenario) { s.Orders[0].MovesAgain = nil }},
		{"half of a swap is accepted", Decisions, func(s *scenario) { s.Orders[0].HalfSwapped = []string{"a"} }},
		{"a deleted service runs a client's call", OneHistory, func(s *scenario) { s.bury("a", s.got("third").Sent-1) }},
		{"a deleted service runs a service's call", OneHistory, func(s *scenario) { s.bury("b", 1) }},
		{"a deletion takes an outcome with it", OneOutcome, func(s *scenario) {
			s.bury("a", s.clock)
			s.resend("first", func(a *Attempt) { a.Result = Expired })
		}},
		{"a read is stale, of a service that is deleted later", NeverStale, func(s *scenario) { s.bury("a", time.Hour); s.got("look again").Body = s.got("look").Body }},
		{"a service forks, and is deleted later", OneHistory, func(s *scenario) { s.bury("a", time.Hour); s.got("second").Body = s.got("first").Body }},
		{"a service's call is rejected long before its callee's deletion", NoReject, func(s *scenario) {
			s.bury("b", time.Hour)
			s.entry("a", testservice.Replied).Kind = testservice.Rejected
		}},
		{"a reply is lost long before its callee's deletion", HonestError, func(s *scenario) {
			s.bury("b", time.Hour)
			s.entry("a", testservice.Replied).Kind = testservice.NoReply
		}},
	})
}

func TestErrorsMustMatchTheirTable(t *testing.T) {
	for body, want := range map[string]Result{
		`{"code": "busy", "kind": "refusal", "retryable": true}`:    Refusal,
		`{"code": "busy", "kind": "reject", "retryable": true}`:     Garbled,
		`{"code": "busy", "kind": "refusal"}`:                       Garbled,
		`{"code": "rejected", "kind": "reject"}`:                    Garbled,
		`{"code": "unknown", "kind": "refusal", "retryable": true}`: Garbled,
		`busy`: Garbled,
	} {
		resp := &http.Response{StatusCode: 503, Header: http.Header{"Content-Type": {"application/problem+json"}}}
		if got := interpret(resp, []byte(body), true).Result; got != want {
			t.Errorf("%s is taken for %s, want %s", body, got, want)
		}
	}
}
