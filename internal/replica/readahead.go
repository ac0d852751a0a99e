package replica

import (
	"cmp"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/host/arrival"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/wal"
)

// A machine that waits at a takeover knows only of the moves before it. So it would make one after another the copies that its peers
// made side by side, and lose ground for as long as moves keep coming. While it waits, it therefore reads on in the committed log, and
// has the copies fetched that it is going to ask for.
//
// The disk then holds copies of which the state knows nothing yet, as it may after any restart. A copy is begun only if its source has
// started the mirror, and so the group has accepted it. The entries that take it over or drop it are then sure to follow.
// See journal/bugs/S641-moves-outpace-a-slow-follower.md.

// laterCopies is what the applier has read beyond its machine.
type laterCopies struct {
	read    uint64 // the last entry
	reading bool
	taken   map[grid.GroupID]uint64 // see machine.NewControls
	copies  map[grid.MoveID]laterCopy
	wanted  []host.Copy // what the puller was last given, with the machine's own
}

type laterCopy struct {
	host.Copy
	expectedAt, mirroredAt uint64 // the entries' indices, or 0
}

// readOn has the next few committed entries read, if the machine is waiting for a copy.
func (a *applier) readOn() {
	r, l, m := a.r, &a.later, a.machine
	if a.awaited.Move == 0 || l.reading || r.limits.MaxLaterCopies.Reached(len(l.wanted)-len(a.tasks.Copies)) {
		return
	}
	if l.read <= m.Index() {
		l.read, l.taken, l.copies = m.Index(), map[grid.GroupID]uint64{}, map[grid.MoveID]laterCopy{}
	}
	l.reading = true
	after := l.read
	a.tellControl(func() {
		var entries []wal.Entry
		var err error
		if base, _ := r.log.Base(); base <= after && after < r.node.Commit() {
			entries, err = r.log.Entries(after+1, r.node.Commit()+1, r.limits.FeedBytes.Get())
		}
		if err != nil {
			r.fail(err)
			return
		}
		a.lane.Do(func() {
			if a.machine == m {
				a.takeLater(entries)
			}
		})
	})
}

func (a *applier) takeLater(entries []wal.Entry) {
	l := &a.later
	l.reading = false
	for _, e := range entries {
		entry, err := a.r.build.OpenEntry(e.Data)
		if err != nil { // it is the next build's
			return
		}
		l.read = e.Index
		for from, m := range a.machine.NewControls(entry, l.taken) {
			a.noteLater(from, m)
		}
	}
	if len(entries) > 0 {
		a.wantCopies()
		a.readOn()
	}
}

// noteLater takes a message of the last entry that has been read.
func (a *applier) noteLater(from grid.GroupID, m *control.Message) {
	l := &a.later
	if expect := m.GetExpect(); expect != nil && from == grid.Registry {
		l.copies[grid.MoveID(expect.Move)] = laterCopy{Copy: arrival.CopyFor(expect), expectedAt: l.read}
	}
	if mirror := m.GetMirror(); mirror != nil && !mirror.NoCopy {
		move := grid.MoveID(mirror.Move)
		c, known := l.copies[move]
		if !known {
			c.Copy, known = a.host.Arrivals().BeforeMirror(move)
		}
		if known && c.Source == from && c.mirroredAt == 0 {
			c.Until, c.mirroredAt = mirror.Start.GetSourceIndex(), l.read
			l.copies[move] = c
		}
	}
}

// wantCopies gives the puller the machine's copies, and the later ones. Those take only disk space that the others can well spare.
func (a *applier) wantCopies() {
	r, l, index := a.r, &a.later, a.machine.Index()
	wanted, room := slices.Clone(a.tasks.Copies), r.space.Usage().Spare(diskspace.Copy)/2
	for _, c := range wanted {
		room -= c.Bytes
	}
	for _, move := range slices.Sorted(maps.Keys(l.copies)) {
		c := l.copies[move]
		switch _, expected := a.host.Arrivals().BeforeMirror(move); {
		case c.expectedAt <= index && !expected: // the machine has asked for it itself, or has aborted it
			delete(l.copies, move)
		case c.mirroredAt == 0 || c.Bytes > room || r.limits.MaxLaterCopies.Reached(len(wanted)-len(a.tasks.Copies)):
		case !slices.ContainsFunc(a.tasks.Copies, func(own host.Copy) bool { return own.Move == move }):
			r.cfg.Event("copy wanted ahead of the machine")
			wanted, room = append(wanted, c.Copy), room-c.Bytes
		}
	}
	for i, c := range wanted {
		wanted[i].Discarded = a.discarded[c.Move]
	}
	slices.SortFunc(wanted, func(a, b host.Copy) int { return cmp.Compare(a.Move, b.Move) })
	if !slices.Equal(wanted, l.wanted) {
		l.wanted = wanted
		r.puller.Lane.Do(func() { r.puller.Want(wanted) })
	}
}
