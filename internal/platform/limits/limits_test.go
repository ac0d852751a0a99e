package limits

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestADeclarationGivesADefaultAndARange(t *testing.T) {
	s := parseSpec("Some.Bytes", `default:"4MiB" draw:"1KiB.."`)
	if s.Default != 4<<20 || s.Least != 1<<10 || s.Most != 4<<20 || s.Format(5) != "5B" {
		t.Errorf("got %+v", s)
	}
	s = parseSpec("Some.Time", `default:"300ms" draw:"1us..1m"`)
	if s.Default != int64(300*time.Millisecond) || s.Least != 1000 || s.Most != int64(time.Minute) || s.Format(1000) != "1µs" {
		t.Errorf("got %+v", s)
	}
}

func TestALimitIsReachedOnlyWhenItTakesEffect(t *testing.T) {
	const name = "Replica.FlightBytes"
	coverage := NewCoverage()
	l := &coverage.NewSet(func(Spec) int64 { return 10 }).Replica.FlightBytes
	if l.Reached(9) || l.Exceeded(10) || l.Undercut(10) || l.Clamp(10) != l.Get() || coverage.Has(name) {
		t.Error("the limit counts as reached too soon")
	}
	if l.Clamp(11) != 10 || !coverage.Has(name) || coverage.Has("Replica.FrameBytes") {
		t.Error("the limit, and no other, should count as reached")
	}
}

func TestClientsAreToldTheDefaults(t *testing.T) {
	c := Default().Client
	if c.OutcomeTTL.Get() != grid.OutcomeTTL || c.SessionTTL.Get() != grid.SessionTTL || c.MaxStampLead.Get() != grid.MaxStampLead ||
		c.MaxGapWait.Get() != grid.MaxGapWait {
		t.Error("the defaults differ from the constants in package grid")
	}
}
