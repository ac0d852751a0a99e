package machine

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/layout"
	"meridian/internal/storage/store"
)

// A backup is a cut through all groups' logs. Cuts are numbered, and a group's state at cut N is its state before the first
// entry whose observations have a number of N or more.
//
// Every frame between two groups carries the highest number that its sender has logged or heard of, and the receiving leader logs
// that with or before anything else in the frame. So nothing that was sent after a cut is received before it: neither a slice,
// nor an acknowledgement, nor a message that goes ahead. The states at one cut are therefore a state that the grid could have had.
// What clients carry from group to group is left to replica/backuphold.go.
//
// journal/backups.md compares this with the designs that were rejected.

// cutSpace is used by no Logic. It is empty until the first cut.
const cutSpace store.SpaceID = 340

var cutKey = []byte("cuts")

// LastCut returns the number of the last cut that the machine has passed.
func (m *Machine) LastCut() uint64 { return m.env.Streams.Cut }

// passCut begins an entry.
func (e *Env) passCut(number uint64) {
	if number > e.Streams.Cut {
		e.Streams.Cut = number
		e.AddToHash(number)
		e.saveCuts()
	}
}

func (e *Env) saveCuts() {
	e.Store.Set(cutSpace, cutKey, control.Append(nil, &layout.Cuts{Last: e.Streams.Cut, Losses: e.losses.all}))
}

func (e *Env) loadCuts() error {
	var saved layout.Cuts
	value, _ := e.Store.Get(cutSpace, cutKey)
	if err := proto.Unmarshal(value, &saved); err != nil {
		return fmt.Errorf("%w: the record of cuts: %w", store.ErrDamaged, err)
	}
	e.Streams.Cut, e.losses = saved.Last, indexLosses(saved.Losses)
	return nil
}
