package convert

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
)

func TestAGridThatFormat26RestoredKeepsItsErasAndItsTrust(t *testing.T) {
	const steady, wallOffset, series = time.Hour, 10 * time.Hour, 77
	for _, c := range []struct{ since, restorersClock, wantAt time.Duration }{
		{time.Second, 12 * time.Hour, 12 * time.Hour},
		{time.Second, 2 * time.Hour, steady + wallOffset}, // it was behind the group's
		{time.Hour, 12 * time.Hour, 0},
	} {
		machine := wire.Uint(wire.Fixed(wire.Uint(wire.Uint(nil, 1), steady+c.since), 0), wallOffset)
		r := wire.Read(wire.Uint(wire.Uint(wire.Bool(wire.Uint(wire.Uint(nil, c.restorersClock), steady), true), time.Minute), series))
		got := readRestore(&r, machine)
		if got.GetEraSeries() != series || got.GetRestore().GetUnvouched() || got.GetRestore().GetAt() != int64(c.wantAt) {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}

// Two rollouts can follow a restore within minutes.
func TestAGridThatFormat25HasJustRestoredRefusesTheOldGridsStamps(t *testing.T) {
	const steady, restoredAt = time.Hour, 12 * time.Hour
	read := func(since time.Duration) *control.Losses {
		machine := wire.Uint(wire.Fixed(wire.Uint(wire.Uint(nil, 1), steady+since), 0), 0)
		r := wire.Read(wire.Bool(wire.Uint(wire.Uint(nil, restoredAt), steady), true))
		return readRestore(&r, machine)
	}
	if got := read(time.Minute); got.GetRestore().GetAt() != int64(restoredAt-time.Minute) {
		t.Errorf("a minute later it has %v", got)
	}
	if got := read(time.Hour); got != nil {
		t.Errorf("an hour later it has %v", got)
	}
}
