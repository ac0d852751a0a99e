package sim

import (
	"slices"

	"meridian/internal/protocol/grid"
)

// An execution is what a replica did in one entry. The checks take it once the replica says that the entry is committed. If it
// says so wrongly, another entry comes to have that index, and checkTrace finds that.
type execution struct {
	index, trace       uint64
	wall               grid.Time
	drafts             []draft
	timings            []timing
	attempts           []attemptRun
	strayed            bool
	byteQuota          int64 // of the metered tenant, after the entry
	takenOver, offered []grid.MoveID
}

// Executed implements replica.Observer. What handlers did in an earlier step belongs to an entry that was abandoned.
func (m *member) Executed(index, trace uint64, wall grid.Time) {
	e := execution{
		index: index, trace: trace, wall: wall, strayed: m.stray.since != 0,
		drafts:   slices.DeleteFunc(m.drafts, func(d draft) bool { return d.step != m.s.Steps() }),
		timings:  slices.DeleteFunc(m.timings, func(t timing) bool { return t.step != m.s.Steps() }),
		attempts: slices.DeleteFunc(m.attempts, func(a attemptRun) bool { return a.step != m.s.Steps() }),
	}
	if m.drafts, m.timings, m.attempts = nil, nil, nil; !m.running() {
		return
	}
	if host := m.replica.Holdings().Host; host != nil && !e.strayed {
		m.noteCopies()
		e.takenOver, e.offered, e.byteQuota = host.Arrivals().TakenOver(), host.Departures().Offered(), host.ByteQuota(meteredTenant)
	}
	m.executed, m.tentative = index, append(m.tentative, e)
}

// Committed implements replica.Observer.
func (m *member) Committed(index uint64) {
	for len(m.tentative) > 0 && m.tentative[0].index <= index && m.running() {
		e := m.tentative[0]
		m.applied, m.tentative = e.index, m.tentative[1:]
		m.checkDeadlines(e)
		m.checkTrace(e)
	}
}

// Dropped implements replica.Observer.
func (m *member) Dropped() { m.tentative = nil }

// checkTrace holds each replica, in each life, to what the first to reach an index did there. So it also
// catches a committed entry that was lost, and its index used again.
func (m *member) checkTrace(e execution) {
	if e.strayed {
		m.group.strayLines = append(m.group.strayLines, e.drafts...)
		if m.stray.since != 0 {
			m.stray.index, m.stray.trace = e.index, e.trace
			m.agrees()
		}
		return
	}
	m.checkLines(e.drafts)
	for _, a := range e.attempts {
		m.s.noteAttempt(a.serial, attemptRan)
	}
	if first, ok := m.group.traces[e.index]; !ok {
		m.group.traces[e.index] = e.trace
		m.noteMoves(e)
		m.s.quotas.noteEntry(m.group.byteQuota, e.byteQuota)
		m.group.byteQuota = e.byteQuota
	} else if first != e.trace {
		m.s.fail("promise 4 or 6: replica %v differs at index %d from what its group did there before", m.id, e.index)
	}
}
