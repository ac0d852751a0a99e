package fanout

import (
	"slices"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/events"
)

// A batch is a page as it is sent. It is encoded once, and never changes.
type batch struct {
	text   []byte // any gap, and then the events
	marks  []mark // before each event, and after the last
	level  bool   // it reaches the end of the topic, as that was
	period uint64 // see recentPool
}

// A mark is a listener's position, and where in the text that goes on.
type mark struct {
	id     events.ID
	offset int
}

// markBytes is about what one takes.
const markBytes = 24

func newBatch(p *events.Page) *batch {
	b := &batch{marks: make([]mark, 0, 1+len(p.Events))}
	if p.Gap {
		b.text = events.AppendGap(nil, p.From)
	}
	b.marks = append(b.marks, mark{p.From, len(b.text)})
	for _, e := range p.Events {
		b.text = events.AppendEvent(b.text, e)
		b.marks = append(b.marks, mark{e.ID, len(b.text)})
	}
	b.level = b.marks[len(p.Events)].id == p.End
	return b
}

func (b *batch) bytes() int { return cap(b.text) + markBytes*len(b.marks) }

// continues reports whether the batch has the event that follows a position.
func (b *batch) continues(at events.ID) bool {
	i := at.Number - b.marks[0].id.Number
	return i < uint64(len(b.marks)-1) && b.marks[i].id == at
}

// give adds to a delivery all that follows its listener's position, or else the gap and all that follows that.
func (b *batch) give(l *Listener, gap bool) {
	last := len(b.marks) - 1
	if gap {
		l.add(b.text, last)
	} else {
		i := int(l.at.Number - b.marks[0].id.Number)
		l.add(b.text[b.marks[i].offset:], last-i)
	}
	l.at, l.level = b.marks[last].id, b.level
}

// A recentPool keeps each topic's latest batches for a moment, so that listeners who were still writing need no read of their own.
type recentPool struct {
	lane     world.Lane
	limits   *limits.Fanout
	bytes    int
	byTenant map[string]int
	topics   []*topic // that have some, or have had in this period
	period   uint64   // counts RecentTime, while there are any
}

func (p *recentPool) keep(t *topic, b *batch) {
	if p.limits.RecentReads.Reached(len(t.recent)) {
		p.drop(t, 1)
	}
	if pool := (admission.Pool{Size: p.limits.RecentBytes.Get(), Used: p.bytes}); !pool.Admits(p.byTenant[t.tenant], b.bytes()) {
		p.limits.RecentBytes.Use()
		return
	}
	b.period, t.recent = p.period, append(t.recent, b)
	if p.charge(t, b.bytes()); !t.aging {
		if t.aging, p.topics = true, append(p.topics, t); len(p.topics) == 1 {
			p.lane.After(p.limits.RecentTime.Use(), p.endPeriod)
		}
	}
}

func (p *recentPool) charge(t *topic, bytes int) {
	p.bytes += bytes
	if p.byTenant[t.tenant] += bytes; p.byTenant[t.tenant] == 0 {
		delete(p.byTenant, t.tenant)
	}
}

// drop takes a topic's oldest.
func (p *recentPool) drop(t *topic, n int) {
	for _, b := range t.recent[:n] {
		p.charge(t, -b.bytes())
	}
	t.recent = slices.Delete(t.recent, 0, n)
}

func (p *recentPool) endPeriod() {
	p.topics = slices.DeleteFunc(p.topics, func(t *topic) bool {
		for len(t.recent) > 0 && t.recent[0].period < p.period {
			p.drop(t, 1)
		}
		t.aging = len(t.recent) > 0
		return !t.aging
	})
	if p.period++; len(p.topics) > 0 {
		p.lane.After(p.limits.RecentTime.Get(), p.endPeriod)
	}
}
