package blackbox

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

func (s *scenario) reader(method, args string) (string, error) { return s.grid.Call("a", method, args) }

// reread reads witness a as a steady run does: as far as one call's receipt while it goes on, and the rest at the end.
func (s *scenario) reread(upTo string, during, after reader) error {
	a := s.Services["a"]
	a.Ledger, a.Ballast = nil, nil
	if err := a.trim(during, s.got(upTo).Body); err != nil {
		return err
	}
	return readWitness(a, after)
}

// lying changes the reply to one call, which is given as "METHOD ARGS".
func (s *scenario) lying(call string, change func(reply string) string) reader {
	return func(method, args string) (string, error) {
		reply, err := s.reader(method, args)
		if method+" "+args == call {
			reply = change(reply)
		}
		return reply, err
	}
}

func TestATrimmedLedgerIsJudgedWhole(t *testing.T) {
	s := tell(t)
	whole := s.Services["a"].Ledger
	if err := s.reread("second", s.reader, s.reader); err != nil {
		t.Fatal(err)
	}
	if got := s.Services["a"].Ledger; !slices.Equal(got, whole) {
		t.Errorf("the record has %v, want %v", got, whole)
	}
	if left, _ := readEntries(s.reader, 1, 100); !slices.Equal(left, whole[2:]) {
		t.Errorf("the witness has %v, want %v", left, whole[2:])
	}
	if violations := Judge(s.Record); len(violations) > 0 {
		t.Error(violations)
	}
}

func TestTrimmingHidesNoViolation(t *testing.T) {
	lose := func(page string) string { _, rest, _ := strings.Cut(page, "\n"); return rest }
	alter := func(page string) string { return strings.Replace(page, "s/1", "s/9", 1) }
	for _, c := range []struct {
		name          string
		want          Promise
		during, after string // the call that is answered wrongly
		change        func(string) string
	}{
		{"an entry is lost before it is read", OneHistory, "read 1 3", "", lose},
		{"an entry is changed before it is read", OneHistory, "read 1 3", "", alter},
		{"an entry is lost after the trim", OneHistory, "", "read 3 2003", lose},
		{"a dropped entry comes back", Whole, "", "read 1 3", func(string) string { return "ran s/1  1 1 0\n" }},
		{"the witness goes back behind the trim", Saved, "", "peek ", func(string) string { return "1:abc" }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := tell(t)
			err := s.reread("second", s.lying(c.during, c.change), s.lying(c.after, c.change))
			got := Judge(s.Record)
			if v, ok := errors.AsType[Violation](err); ok {
				got = []Violation{v}
			}
			if !slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == c.want }) {
				t.Errorf("want %s broken, got %v", c.want, got)
			}
			if left, _ := readEntries(s.reader, 1, 3); c.during != "" && len(left) != 2 {
				t.Error("entries that didn't match their receipt were dropped")
			}
		})
	}
}

func TestAStallIsTheWaitOfACallThatMetTheFreeze(t *testing.T) {
	const ms = time.Millisecond
	r := &Record{Start: time.Unix(1000, 0), Faults: []Fault{{Group: "2", Began: ms, Mended: 900 * ms}, {Group: "1", Began: 280 * ms, Mended: 400 * ms}}}
	for _, commit := range []time.Duration{100 * ms, 200 * ms, 300 * ms} {
		r.Moves = append(r.Moves, &apiv1.Move{Address: "a", Destination: 1, Receipt: &apiv1.Receipt{Freeze: durationpb.New(5 * ms)},
			Timeline: []*apiv1.Step{{Phase: apiv1.Phase_PHASE_COMMITTED, At: timestamppb.New(r.Start.Add(commit))}}})
	}
	for _, a := range []Attempt{{Sent: 10 * ms, Ended: 90 * ms}, {Sent: 96 * ms, Ended: 103 * ms}, {Sent: 290 * ms, Ended: 350 * ms}} {
		a.Result = Reply
		r.Calls = append(r.Calls, &Call{Service: "a", Method: "note", Alone: true, Attempts: []Attempt{a}})
	}
	if got, want := r.stalls(), []stall{{100 * ms, 7 * ms, true}, {300 * ms, 60 * ms, false}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
