//go:build linux

package main

import (
	"context"
	"strings"
	"testing"
)

// In a scenario, "+" sends a call, and anything else answers the oldest that is in flight.
func TestTheLedgerCatchesWrongAnswers(t *testing.T) {
	for scenario, want := range map[string]string{
		"+ 1 + 2":         "",
		"+ + 2 1 + 3":     "",
		"+ 1 + 1":         "second time",
		"+ + + 3 3":       "second time",
		"+ 2":             "after only 1 calls",
		"+ + + 3 + 2 4 1": "was sent after 3",
		"+ busy":          "no number",
	} {
		var a account
		var floors []int
		var got string
		for step := range strings.FieldsSeq(scenario) {
			if step == "+" {
				floors = append(floors, a.send())
				continue
			}
			if err := a.answer(floors[0], step); err != nil {
				got = err.Error()
				break
			}
			floors = floors[1:]
		}
		if (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", scenario, got, want)
		}
	}
}

// A stuck line gives the same reply to every call.
type stuck string

func (s stuck) call(context.Context, call) ([]byte, error) { return []byte(s), nil }
func (stuck) close()                                       {}

func TestTheAuditCatchesALostOrRepeatedWrite(t *testing.T) {
	book := new(ledger)
	if err := book.add(t.Context(), stuck("1"), call{}); err != nil {
		t.Fatal(err)
	}
	for total, good := range map[stuck]bool{"0": false, "1": true, "2": false} {
		if err := book.audit(t.Context(), total, 0); (err == nil) != good {
			t.Errorf("a total of %s: %v", total, err)
		}
	}
}
