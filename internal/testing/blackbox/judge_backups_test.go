package blackbox

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/testing/blackbox/testservice"
)

// cutBefore leaves a's ledger without a call, and all after it.
func (s *scenario) cutBefore(name string) {
	a := s.Services["a"]
	a.Ledger, a.Ballast = a.Ledger[:slices.IndexFunc(a.Ledger, func(e testservice.Entry) bool { return e.ID == s.named[name].ID })], nil
}

// A plant breaks a promise in a good record, or none if that is empty.
type plant struct {
	name    string
	promise Promise
	change  func(*scenario)
}

func tryPlants(t *testing.T, judge func(*scenario) []Violation, plants []plant) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			s := tell(t)
			p.change(s)
			found := judge(s)
			if p.promise == "" && len(found) > 0 || p.promise != "" && !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == p.promise }) {
				t.Errorf("want %q broken, got %v", p.promise, found)
			}
		})
	}
}

// backupOf returns a backup that was taken while the third call was under way.
func backupOf(s *scenario) Period { return Period{s.got("third").Sent, s.got("third").Sent} }

func TestARestoredGridIsJudgedByWhatWasConfirmedBeforeItsBackup(t *testing.T) {
	tryPlants(t, func(s *scenario) []Violation {
		s.got("deposit").Sent, s.got("transfer").Sent = 0, 0
		restored := s.asOfBackup(backupOf(s))
		restored.Services = s.Services
		return judgeRestored(restored)
	}, []plant{
		{"it has the call that was under way", "", func(*scenario) {}},
		{"it lacks that call", "", func(s *scenario) { s.cutBefore("third") }},
		{"it lacks an earlier one", Saved, func(s *scenario) { s.cutBefore("timer") }},
		{"it has a call and not its sending", OneHistory, func(s *scenario) { s.cutBefore("hurry") }},
		{"it has an outcome and not its call", Saved, func(s *scenario) { s.Services["b"].Ledger = nil }},
		{"money is in two places", OneOutcome, func(s *scenario) { s.Services["east"].Total = 100 }},
	})
}

func TestARevivalExcusesOnlyWhatItsServicesDidAfterTheBackup(t *testing.T) {
	// end has b call a, which runs the call only in its former life.
	end := func(s *scenario, id, outcome string) {
		s.append("b", testservice.Entry{Kind: testservice.Sent, ID: id, Peer: "a"})
		s.append("b", testservice.Entry{Kind: outcome, ID: id, Peer: "a"})
	}
	tryPlants(t, func(s *scenario) []Violation {
		end(s, "b#98", testservice.Lost)
		former := &Service{Ledger: []testservice.Entry{{Kind: testservice.Ran, ID: "b#98"}, {Kind: testservice.Ran, ID: "b#99"}}}
		return judgeRevived(s.Record, Revival{backupOf(s), time.Hour, map[string]*Service{"a": former}, map[string]int{"b": len(s.Services["b"].Ledger)}})
	}, []plant{
		{"a call from after the backup is gone", "", func(s *scenario) { s.cutBefore("third") }},
		{"one from before it is gone", Saved, func(s *scenario) { s.cutBefore("timer") }},
		{"a survivor has gone back", Saved, func(s *scenario) { s.Services["b"].Ledger = nil }},
		{"a survivor runs a call again", NeverTwice, func(s *scenario) { s.append("b", *s.entry("b", testservice.Ran)) }},
		{"a call that ran is rejected", HonestError, func(s *scenario) { end(s, "b#99", testservice.Rejected) }},
		{"a resend is rejected", OneOutcome, func(s *scenario) {
			s.resend("third", func(a *Attempt) { a.Result, a.Body = Reject, "it is being revived" })
		}},
		{"a call never ends", OneOutcome, func(s *scenario) { s.append("b", testservice.Entry{Kind: testservice.Sent, ID: "b#99", Peer: "a"}) }},
	})
}

func TestAQuotaAndAFloodExcuseNoMoreThanTheyMust(t *testing.T) {
	reject := func(s *scenario) {
		s.add("over", "a", "note", "", Attempt{Result: Reject, Body: "its quota of bytes", Group: 1, Epoch: 2})
	}
	refusal := Attempt{Result: Refusal, Code: overloaded}
	tryPlants(t, func(s *scenario) []Violation { return Judge(s.Record) }, []plant{
		{"a quota rejects a call", "", func(s *scenario) { reject(s); s.Quotas = []Period{{0, s.clock}} }},
		{"one that was lifted does", NoReject, func(s *scenario) { s.Quotas = []Period{{0, s.clock}}; reject(s) }},
		{"a flood's call is refused", "", func(s *scenario) { s.add("shed", "a", "note", "", refusal); s.named["shed"].Client = GoFlood }},
		{"a probe's is", Progress, func(s *scenario) { s.add("shed", "a", "note", "", refusal); s.named["shed"].Client = GoProbe }},
		{"one that ran is", HonestError, func(s *scenario) { *s.got("third"), s.named["third"].Client = refusal, GoFlood }},
	})
}
