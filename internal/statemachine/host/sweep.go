package host

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
)

// sweepBy has the service swept at about this time, if not sooner.
func (s *service) sweepBy(at grid.Time) {
	if at < s.sweepAt {
		grain := grid.Time(s.shard.limits.SweepGrain.Use())
		s.sweepAt = min(s.sweepAt, at-at%grain+grain)
	}
}

// sweep ends whatever has waited too long in one service, and returns the fuel to charge for finding that.
func (w *shard) sweep(s *service) int64 {
	read := s.tickets.len() + s.callers.len() + s.sessions.len() + len(s.earlyClients)
	w.trimShelves(s)
	idle := min(w.expireSessions(s), w.nextTrim(s, &s.marks), w.nextTrim(s, &s.overdueOutcomes))
	awaited := min(w.expireTickets(s), w.expireHolds(s))
	next := min(idle, awaited, w.askToForget(s), w.retryDeletion(s))
	s.sweepAt = grid.Never
	if next > s.clock {
		next = max(next, s.clock.Add(w.limits.SweepRest.Use()))
	}
	if s.sweepBy(max(next, s.clock)); awaited <= s.clock {
		s.sweepAt = s.clock // callers are waiting for what is left
	}
	return int64(read) * reviewWork
}

// due returns, in order, the first SweepItems keys of the records whose time has come, and the next time after that. If
// any is left over, the next sweep is due at once.
func due[K, V any](s *service, records iter.Seq2[K, V], at func(V) grid.Time, compare func(a, b K) int) (keys []K, next grid.Time) {
	most, cut := &s.shard.limits.SweepItems, false
	trim := func() {
		if slices.SortFunc(keys, compare); most.Exceeded(len(keys)) {
			keys, cut, next = keys[:most.Get()], true, 0
		}
	}
	next = grid.Never
	for key, value := range records {
		if when := at(value); when > s.clock {
			next = min(next, when)
		} else if !cut || compare(key, keys[most.Get()-1]) < 0 {
			if keys = append(keys, key); len(keys) > 2*most.Get() {
				trim()
			}
		}
	}
	trim()
	return keys, next
}

// Each of the following returns when it next has something to do.

func (w *shard) expireHolds(s *service) grid.Time {
	ids, next := due(s, maps.All(s.earlyClients), func(held *hold) grid.Time { return held.until }, clientCallID.compare)
	for _, id := range ids {
		w.charge(recordWork, 0)
		w.env.Limits.Client.MaxGapWait.Use()
		status := s.gapStatus(id.session)
		for _, attempt := range s.endHold(id) {
			s.countMail(attempt, -1)
			w.refuse(attempt, status)
		}
	}
	return next
}

// askToForget asks idle callers for their consent. Without it a record can't go: a call on its way may
// name the last one that ran.
func (w *shard) askToForget(s *service) grid.Time {
	ids, next := due(s, s.callers.rows.all, func(c caller) grid.Time { return c.askAt }, cmp.Compare)
	for _, id := range ids {
		w.charge(recordWork, 0)
		c, _ := s.callers.get(id)
		c.askAt = s.clock.Add(w.limits.ForgetAfter.Use())
		s.callers.put(s, id, c)
		next = min(next, c.askAt)
		// Questions must not pile up toward a group that is down.
		if to := grid.ServiceID(id); !w.stalled(w.host.rows[to].Owner) {
			w.send(&grid.Message{Kind: grid.KindMayForget, To: to, From: s.id, Number: c.lastRun})
		}
	}
	return next
}

func (w *shard) expireSessions(s *service) grid.Time {
	ids, next := due(s, s.sessions.rows.all, func(k session) grid.Time { return k.checkAt }, sessionID.compare)
	for _, id := range ids {
		if w.tasksDone() {
			return 0
		}
		known, _ := s.sessions.get(id)
		w.dropOutcomes(s, id, &known, known.ran, s.clock)
		w.charge(recordWork, 0)
		if known.dropped == known.ran {
			known.checkAt = known.latest.Add(w.env.Limits.Client.SessionTTL.Get())
			if w.env.Limits.Client.SessionTTL.Reached(s.clock.Sub(known.latest)) {
				if s.longCalls.bySession[id] == 0 && w.forgetSession(s, id, known) {
					continue
				}
				known.checkAt = s.clock.Add(w.env.Limits.Client.OutcomeTTL.Get())
			}
		}
		s.sessions.put(s, id, known)
		next = min(next, known.checkAt)
	}
	return next
}

// forgetSession leaves a mark for an idle session's record, unless its stamps are so new that fresh calls might have the same.
// A service that is short of room for sessions takes the wall time at its word: after an outage the settled time is
// behind for up to a day, and new sessions would be refused that long.
func (w *shard) forgetSession(s *service, id sessionID, known session) bool {
	wall := w.env.SettledWall()
	if s.shortOfSessions() {
		wall = w.env.Wall()
	}
	if !w.env.Limits.Client.OutcomeTTL.Exceeded(wall.Sub(known.newestStamp)) {
		w.env.Note("session kept for its stamp")
		return false
	}
	w.env.Note("session expired")
	s.forget(id, known.newestStamp)
	s.subjects.add(id, -1, -known.saved)
	s.sessions.remove(s, id)
	return true
}

// shortOfSessions reports whether the sessions take half of what mayRecord allows them. The reserve and the equal part
// count as they do there, so that neighbours who fill the pool don't make every service short. So do its other records.
func (s *service) shortOfSessions() bool {
	pool, bytes := &s.shard.host.round.records, s.sessions.len()*sessionBytes
	others := s.recordBytes() - s.stranded() - bytes
	return 2*bytes > pool.Reserve && others+4*bytes > max(pool.Share(), pool.EqualPart())
}
