package timers

import (
	"cmp"
	"iter"
	"math"
	"sort"
	"strings"

	"github.com/tidwall/btree"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/tickets"
)

// A Place is where a timer stands among those of its service or instance.
type Place struct {
	Instance string // its key, or "" for a plain service
	slot[Name]
	DueAt grid.Time // the earliest time at which it can run
}

// Name returns the timer's name.
func (p Place) Name() Name { return p.name }

// At returns the time that orders it.
func (p Place) At() grid.Time { return p.at }

var noPlace = Place{slot: slot[Name]{at: grid.Never}, DueAt: grid.Never}

// An instanceOrder has a partition's timers. Each instance's are in the order that a service's would have. Instances take turns
// by when their first timers could run, so one that sets timers for past times passes only its own.
type instanceOrder struct {
	all, firsts *btree.BTreeG[Place]
	owners      map[tickets.ID]string // of the timeouts, which may outlast their tickets by a moment
}

func newInstanceOrder() *instanceOrder {
	byInstance := func(a, b Place) bool {
		order := strings.Compare(a.Instance, b.Instance)
		return order < 0 || order == 0 && a.before(b.slot)
	}
	byDueTime := func(a, b Place) bool { return a.DueAt < b.DueAt || a.DueAt == b.DueAt && a.before(b.slot) }
	unlocked := btree.Options{NoLocks: true}
	return &instanceOrder{btree.NewBTreeGOptions(byInstance, unlocked), btree.NewBTreeGOptions(byDueTime, unlocked), map[tickets.ID]string{}}
}

// of yields an instance's timers, in their order.
func (o *instanceOrder) of(instance string) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		from := Place{Instance: instance, slot: slot[Name]{at: math.MinInt64, askedFor: math.MinInt64}}
		o.all.Ascend(from, func(p Place) bool { return p.Instance == instance && yield(p) })
	}
}

func (o *instanceOrder) firstOf(instance string) (first Place, found bool) {
	for p := range o.of(instance) {
		return p, true
	}
	return noPlace, false
}

func (o *instanceOrder) add(p Place) {
	if p.name.Ticket != 0 {
		o.owners[p.name.Ticket] = p.Instance
	}
	first, found := o.firstOf(p.Instance)
	if o.all.Set(p); found && first.before(p.slot) {
		return
	} else if found {
		o.firsts.Delete(first)
	}
	o.firsts.Set(p)
}

func (o *instanceOrder) remove(p Place) {
	delete(o.owners, p.name.Ticket)
	o.all.Delete(p)
	if _, wasFirst := o.firsts.Delete(p); wasFirst {
		if next, found := o.firstOf(p.Instance); found {
			o.firsts.Set(next)
		}
	}
}

// placeOf is for a partition's timer, once the order exists.
func (t *Table) placeOf(name Name, timer *Timer) Place {
	instance, _, _ := name.Instance()
	if name.Ticket != 0 {
		instance = cmp.Or(t.instances.owners[name.Ticket], t.tickets.Owner(name.Ticket))
	}
	s := t.slotOf(name, *timer)
	return Place{instance, s, max(s.at, timer.NotBefore)}
}

func (t *Table) byInstance() *instanceOrder {
	if t.instances == nil {
		t.instances = newInstanceOrder()
		for name, timer := range t.All {
			t.instances.add(t.placeOf(name, timer))
		}
	}
	return t.instances
}

// Set adds a timer, or replaces that with the same name. A partition's timeout needs its ticket to have an owner.
func (t *Table) Set(name Name, timer Timer) {
	t.Take(name)
	if t.schedule.Set(name, timer); t.instances != nil {
		t.instances.add(t.placeOf(name, &timer))
	}
}

// Take removes a timer, if it is there, and returns it.
func (t *Table) Take(name Name) Timer {
	if t.instances != nil {
		if timer := t.Find(name); timer != nil {
			t.instances.remove(t.placeOf(name, timer))
		}
	}
	return t.schedule.Take(name)
}

// Reorder follows a change in the service's count of chances.
func (t *Table) Reorder() {
	t.schedule.Reorder()
	t.instances = nil
}

// Clear forgets all, for a service whose pairs have been dropped.
func (t *Table) Clear() {
	t.schedule.Clear()
	t.instances = nil
}

// Next returns the timer that is to run next. If there is none, its times are grid.Never.
func (t *Table) Next() Place {
	switch {
	case t.Len() == 0:
		return noPlace
	case t.account.Divided():
		first, _ := t.byInstance().firsts.Min()
		return first
	}
	first, _ := t.sorted().Min()
	return Place{"", first, max(first.at, t.Find(first.name).NotBefore)}
}

// FirstOf is Next among the timers of one instance, or for "" those of a plain service.
func (t *Table) FirstOf(instance string) Place {
	if !t.account.Divided() || t.Len() == 0 {
		return t.Next()
	}
	first, _ := t.byInstance().firstOf(instance)
	return first
}

// Of yields all timers and timeouts of one of a partition's instances.
func (t *Table) Of(instance string) iter.Seq[Place] { return t.byInstance().of(instance) }

// DrawDue returns the first timer of one of a partition's instances that have one due, as a drawn number picks it. There must be such an instance.
func (t *Table) DrawDue(now grid.Time, drawn uint64) Place {
	firsts := t.byInstance().firsts
	at := func(rank int) Place {
		p, _ := firsts.GetAt(rank)
		return p
	}
	due := sort.Search(firsts.Len(), func(rank int) bool { return at(rank).DueAt > now })
	return at(int(drawn % uint64(due)))
}
