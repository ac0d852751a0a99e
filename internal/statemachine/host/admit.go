package host

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/host/sessions"
)

// A gateway decides which groups are overloaded (router/admitter.go), but only a call's handler knows where the call leads.
// So the gateway names those groups in each attempt. If the handler then calls a service that has a backlog in one of them, it is
// undone, and the attempt is refused. The client's other calls to the same service go on.

// longestOnwardWait returns the longest wait that the running handler's calls, or their outcomes, will have in one of some groups,
// and that group. It returns 0 if no such wait is long.
func (t *handler) longestOnwardWait(in grid.GroupSet) (longest time.Duration, at grid.GroupID) {
	s, calls := t.service, t.staged().Calls
	h := s.shard.host
	consider := func(wait time.Duration, group grid.GroupID) {
		if wait > longest && in.Has(group) {
			longest, at = wait, group
		}
	}
	if len(calls) > 0 {
		consider(s.longWait(), h.env.Group)
	}
	if len(h.noticed) == 0 && !h.round.lagging {
		return longest, at
	}
	for i := range calls {
		r := &h.rows[calls[i].Callee]
		if consider(s.shard.streamWait(r.Owner), r.Owner); r.notice != nil {
			consider(h.ifLong(r.notice.drainedAt), r.Owner)
			further := h.beyond(r)
			consider(further.Wait, further.Group)
		}
	}
	return longest, at
}

// leadsTo returns a group for which the running handler is to be undone: it calls one that is shunned, or a backlog in one that is avoided.
func (t *handler) leadsTo(avoid grid.GroupSet, shun grid.GroupList) (group grid.GroupID, any bool) {
	calls := t.staged().Calls
	for i := 0; i < len(calls) && len(shun) > 0; i++ {
		if r := &t.service.shard.host.rows[calls[i].Callee]; calls[i].Callee != grid.Outside && shun.Has(r.Owner) {
			return r.Owner, true
		}
	}
	wait, group := t.longestOnwardWait(avoid)
	return group, wait > 0
}

// streamWait returns how long a call will wait on the stream to a group, or 0 if that isn't long, or the group is down. A group that is
// short of network or disk has its backlog there, and none in its mailboxes. A shorter lag may be only that of its acknowledgements.
func (w *shard) streamWait(to grid.GroupID) time.Duration {
	if lag := w.env.Streams.Lag(to); w.limits.Stalled.Reached(lag) && !w.stalled(to) {
		return lag
	}
	return 0
}

// crowdedGroups returns those in which the running handler's calls, or their outcomes, go to a service that has lately had a backlog.
func (t *handler) crowdedGroups() (groups grid.GroupSet) {
	s, calls := t.service, t.staged().Calls
	h := s.shard.host
	if len(calls) > 0 && (s.longWait() > 0 || h.rows[s.id].crowded()) {
		groups.Add(h.env.Group)
	}
	for i := range calls {
		r := &h.rows[calls[i].Callee]
		if r.crowded() || s.shard.streamWait(r.Owner) > 0 {
			groups.Add(r.Owner)
		}
		if further := h.beyond(r); further.Hops != 0 {
			groups.Add(further.Group)
		}
	}
	return groups
}

// End implements executor.Rules.
func (t *handler) End() error {
	if t.staged().Grown.Bytes > 0 {
		if err := t.checkBytes(); err != nil {
			return err
		}
	}
	if t.avoid == 0 {
		return nil
	}
	return t.checkOnward()
}

// checkOnward follows a handler that has succeeded, and has it undone if it would add to the backlog of a group that its client
// is to avoid. Each of its calls then counts as refused, which shows what their callees are being offered.
func (t *handler) checkOnward() error {
	w, calls := t.service.shard, t.staged().Calls
	if _, refused := t.leadsTo(t.avoid, t.shun); !refused {
		return nil
	}
	for i := range calls {
		w.countRefusal(calls[i].Callee, control.Refused_BACKLOG)
	}
	w.env.Note("call toward an overloaded group")
	t.needs = mailbox.Capacity{}
	return budgets.ErrNoRoomToReply
}

// refuseUndone answers a client's call whose handler has found no room: for a reply of some bytes, or else in a mailbox.
func (w *shard) refuseUndone(s *service, message []byte) {
	var c grid.ClientCall
	if w.handler.needs.Bytes > 0 || c.Decode(message) != nil {
		w.refuse(message, grid.NoRoomToReply)
		return
	}
	a := w.answerToAttempt(s, &c, grid.Overloaded)
	a.Onward.Group, _ = w.handler.leadsTo(c.Avoid, c.Shun)
	a.Onward.Crowded = w.handler.crowdedGroups()
	w.tell(c.Gateway, &a)
}

// deferred tells a gateway that the handler which has just run has put its reply off, and where its calls will wait long.
func (w *shard) deferred(s *service, c *grid.ClientCall) {
	a := w.answerToAttempt(s, c, grid.Taken)
	a.Onward.Wait, a.Onward.Group = w.handler.longestOnwardWait(grid.AllGroups)
	if c.Avoid != 0 {
		a.Onward.Crowded = w.handler.crowdedGroups()
	}
	w.tell(c.Gateway, &a)
}

// nextClient returns the groups that the first attempt in the clients' mailbox is to avoid, and whether it may begin a call.
// A resend doesn't, and neither does one that has come early.
func (s *service) nextClient() (avoid grid.GroupSet, begins bool) {
	var c grid.ClientCall
	if s.mail.Clients.Len() == 0 || c.Decode(s.mail.Clients.At(0)) != nil {
		return 0, false
	}
	return c.Avoid, c.Number == s.sessions.Ran(sessions.IDOf(&c))+1
}

// returnExcess turns back the newest of the clients' calls, if they would wait very long. A gateway sends all that it has until
// it hears of a wait, and that may be minutes of work. Once it has a call back it can refuse it, and say that it has not run.
func (h *Host) returnExcess() {
	returned := 0
	for _, w := range h.shards {
		for s := range w.turns.Listed.All {
			for ; s.hasExcess() && !h.limits.MaxTurnedBack.Reached(returned); returned++ {
				h.env.Note("excess call turned back")
				h.desk().refuse(s.mail.TakeLast(&s.mail.Clients), grid.Busy)
			}
		}
	}
}

// hasExcess believes a service's rate only if it has just served a client.
func (s *service) hasExcess() bool {
	l := s.shard.limits
	return l.KeptClients.Exceeded(s.mail.Clients.Len()) && s.mail.Clients.MovedAt == s.shard.env.Now && l.LongestClientsWait.Exceeded(s.clientsWait())
}
