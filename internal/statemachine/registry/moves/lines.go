package moves

import (
	"cmp"

	"github.com/tidwall/btree"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/registry/moves/schedule"
	"meridian/internal/statemachine/registry/record"
)

// lines sort the moves that have not ended, so that a review looks only at those under way and at the first of each line.
// A staged move that is ready is in neither. All of this follows from the moves, and is not saved.
type lines struct {
	underWay btree.Map[uint64, *record.Move]
	queued   map[lineKey]*btree.BTreeG[place]
	places   map[uint64]place // of the queued moves
}

// A lineKey is the same for queued moves that can only differ in their size, load and module.
type lineKey struct {
	schedule.Queue
	paused bool
}

type place struct {
	line  lineKey
	worth float64
	move  *record.Move
}

func (a place) before(b place) bool {
	return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(a.move.View.Id, b.move.View.Id)) < 0
}

func newLines() lines {
	return lines{queued: map[lineKey]*btree.BTreeG[place]{}, places: map[uint64]place{}}
}

// sort puts a move that is new, or has changed, where it belongs.
func (ls *lines) sort(l *limits.Registry, m *record.Move) {
	v := m.View
	if v.Phase > apiv1.Phase_PHASE_QUEUED && !v.Ready {
		ls.dequeue(v.Id)
		ls.underWay.Set(v.Id, m)
		return
	}
	if ls.remove(v.Id); v.Ready {
		return
	}
	job := jobOf(m)
	p := place{lineKey{schedule.QueueOf(l, &job), v.Paused}, job.Worth(l), m}
	if ls.queued[p.line] == nil {
		ls.queued[p.line] = btree.NewBTreeGOptions(place.before, btree.Options{NoLocks: true})
	}
	ls.queued[p.line].Set(p)
	ls.places[v.Id] = p
}

func (ls *lines) remove(id uint64) {
	ls.underWay.Delete(id)
	ls.dequeue(id)
}

func (ls *lines) dequeue(id uint64) {
	p, queued := ls.places[id]
	if !queued {
		return
	}
	delete(ls.places, id)
	if ls.queued[p.line].Delete(p); ls.queued[p.line].Len() == 0 {
		delete(ls.queued, p.line)
	}
}
