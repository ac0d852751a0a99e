package host

import (
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/storage/store"
)

// A partition of a class is an ordinary service, each of whose handlers runs for one instance. Package instances divides its data.
// Its sessions, its order of calls and its moves know nothing of instances. Its timers, tickets and unanswered calls each name theirs.

const errNoInstance = instances.ErrNoInstance

// Partition implements sessions.Service.
func (s *service) Partition() bool { return s.partition }

// forInstance has a partition's handler run for the instance with a key.
func forInstance[T string | []byte](t *handler, key T) {
	if s := t.service; s.partition && len(key) > 0 && grid.CheckKey(key) == nil {
		t.message.Self = grid.InstanceAddress(s.shard.host.rows[s.id].Address, key)
		t.instance = t.message.Self[len(t.message.Self)-len(key):]
	}
}

// between follows handler.from, if the handler's service or the other is a partition. It has the key at each end.
func (t *handler) between(own []byte, other *row, others []byte) {
	if forInstance(t, own); other.Partition {
		t.message.Caller = grid.InstanceAddress(other.Address, others)
	}
}

// scope returns a partition's module as the handler's instance runs it.
func (w *shard) scope(t *handler, code sandbox.Program) sandbox.Program {
	switch {
	case t.instance == "":
		return failing{errNoInstance}
	case t.erases:
		code = nil
	}
	t.scoped = true
	return w.instance.Begin(instances.Run{
		Key: t.instance, Code: code, Trial: t.trial, Effects: w.executor.Staged(), Limits: w.limits,
		OnlyMigrates: t.source == fromClients && string(t.message.Method) == grid.MethodMigrate,
	})
}

// destroyed reports whether the running handler has destroyed its instance.
func (t *handler) destroyed() bool { return t.scoped && t.service.shard.instance.Destroyed }

// instanceHasRoom reports whether the handler's instance, if any, may hold more records.
func (t *handler) instanceHasRoom(more int) bool {
	return !t.scoped ||
		t.service.account.AllowsInstance(t.instance, t.staged().Sent.Charge()+t.timerBytes, more, t.message.Kind == sandbox.KindOutcome)
}

// namedTimers counts those that the handler's service or instance had when it began, and has not destroyed.
func (t *handler) namedTimers() int {
	switch {
	case t.destroyed():
		return 0
	case t.scoped:
		return t.service.account.HoldingOf(t.instance).Timers
	}
	return t.service.timers.Named()
}

// findInstance returns the partition and the key of an instance's address, and the partition 0 if its class is unknown here.
func (h *Host) findInstance(address []byte) (partition grid.ServiceID, key []byte) {
	name, key, _ := grid.CutInstance(address)
	first, known := h.routes.FindClass(name)
	if !known {
		return 0, nil
	}
	class := h.rows[first].Class
	return first + grid.ServiceID(grid.HashKey(class.Secret, key).Partition(class.Partitions)), key
}

// ends returns the instances at both ends of one of a service's calls, and the call's context.
func (s *service) ends(p *calls.Pending) (_ calls.Ends, context []byte) {
	if s.partition || s.shard.host.rows[p.Callee].Partition {
		return p.Ends()
	}
	return calls.Ends{}, p.Note[p.Handler:]
}

// makes reports whether one of a partition's calls is an instance's.
func makes(key string, p *calls.Pending) bool {
	ends, _ := p.Ends()
	return string(ends.From) == key
}

// commitInstance comes before the rest of the commit of an instance's handler.
func (w *shard) commitInstance(t *handler, e *executor.Effects) {
	s := t.service
	if w.instance.Destroyed && s.account.HoldingOf(t.instance).Bytes > 0 {
		w.forgetInstance(s, t.instance, e.Replies)
	}
	if w.instance.EndedTopics() {
		w.headlines = append(w.headlines, events.OfAll(t.message.Self))
	}
	if w.instance.Unerased() {
		s.eraseLater(t.instance)
	}
}

// eraseLater sets the timer that erases what an instance has destroyed.
func (s *service) eraseLater(key string) {
	if eraser := (timers.Name{Text: key}); s.timers.Find(eraser) == nil {
		s.shard.env.Note("instance erased in pages")
		s.timers.Set(eraser, timers.Timer{At: s.calendar + 1})
	}
}

// forgetInstance ends what a destroyed instance has among its partition's records, but for the tickets that are about to be answered.
func (w *shard) forgetInstance(s *service, key string, replies []executor.Reply) {
	w.env.Note("instance destroyed with work under way")
	var names []string
	var numbers []uint64
	var retries []timers.RetryID
	var open []tickets.ID
	for p := range s.timers.Of(key) {
		if _, _, erases := p.Name().Instance(); p.Name().Ticket == 0 && !erases {
			names = append(names, p.Name().Text)
		}
	}
	for number, p := range s.outgoing.All {
		if p.Handler > 0 && makes(key, p) {
			numbers = append(numbers, number)
		}
	}
	for id, r := range s.retries.All {
		if makes(key, &r.Pending) {
			retries = append(retries, id)
		}
	}
	for id := range s.tickets.All {
		if s.tickets.Owner(id) == key && !slices.ContainsFunc(replies, func(r executor.Reply) bool { return r.Ticket == id }) {
			open = append(open, id)
		}
	}
	w.ledger.Charge((s.outgoing.Len()+s.retries.Len()+s.tickets.Len())*budgets.ReviewWork+(len(names)+len(numbers)+len(retries)+len(open))*budgets.RecordWork, 0)
	for _, name := range sorted(names) {
		s.timers.Take(timers.Name{Text: name})
	}
	for _, number := range sorted(numbers) {
		s.outgoing.IgnoreOutcome(number)
	}
	for _, id := range sorted(retries) {
		s.retries.Take(id)
		body, _ := s.records.Get(id.BodyKey())
		w.ledger.Charge(0, len(body)*budgets.ReadByteWork)
		s.records.Erase(id.BodyKey(), store.SumOf(id.BodyKey(), body))
	}
	for _, id := range sorted(open) {
		w.redeem(s, id, grid.NoReply, nil)
	}
}

func sorted[T ~string | ~uint64](list []T) []T {
	slices.Sort(list)
	return list
}

// firstInstance returns the one on which an upgrade tries its migration, or "".
func (s *service) firstInstance() (string, error) {
	return instances.First(func(from []byte) (key, value []byte) {
		s.shard.ledger.Charge(budgets.RecordWork, 0)
		return s.nextOwnPair(from)
	})
}

func (s *service) nextOwnPair(from []byte) (key, value []byte) {
	s.records.Scan(append([]byte{record.TagData}, from...), []byte{record.TagData + 1}, func(k, v []byte) bool {
		key, value = slices.Clone(k[1:]), slices.Clone(v)
		return false
	})
	return key, value
}

// countInstance notes a run for meridian top.
func (t *handler) countInstance(fuel int64) {
	m, load := &t.service.meter, instances.Load{Key: t.instance, Fuel: budgets.StepWork + fuel}
	if m.hot == nil {
		m.hot = new(instances.Hot)
	}
	if t.isCall() {
		load.Calls = 1
	}
	m.hot.Count(load)
}

// hotInstances divides a partition's load by what its busiest instances have had of the last period's.
func (s *service) hotInstances() (loads []*apiv1.InstanceLoad) {
	if s.meter.hot == nil {
		return nil
	}
	lately, all := s.meter.hot.Lately()
	for _, l := range lately {
		loads = append(loads, &apiv1.InstanceLoad{
			Address: grid.InstanceAddress(s.shard.host.rows[s.id].Address, l.Key),
			Busy:    s.meter.busy * float64(l.Fuel) / float64(all.Fuel), CallsPerSecond: s.meter.callsPerSecond() * float64(l.Calls) / float64(max(1, all.Calls)),
		})
	}
	return loads
}
