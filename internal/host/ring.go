package host

// A ring holds the services of a crew that have work. Those that were idle before are kept apart, and go first while
// they have used less than half of a round. So a service with little to do doesn't wait for a turn of each that has a
// backlog. FQ-CoDel (RFC 8290) treats sparse flows in the same way.
type ring struct {
	woken queue[*service] // they have had no turn since they were idle
	busy  queue[*service]
}

func (r *ring) len() int { return r.woken.len() + r.busy.len() }

func (r *ring) all(yield func(*service) bool) {
	for _, q := range r.queues() {
		for s := range q.all {
			if !yield(s) {
				return
			}
		}
	}
}

func (r *ring) queues() [2]*queue[*service] { return [...]*queue[*service]{&r.woken, &r.busy} }

// next takes out the service whose turn it is, when so much of the round's budget has been spent.
func (r *ring) next(spent, budget int64) *service {
	if r.busy.len() == 0 || r.woken.len() > 0 && 2*spent < budget {
		return r.woken.pop()
	}
	return r.busy.pop()
}

func (r *ring) remove(s *service) {
	for _, q := range r.queues() {
		for range q.len() {
			if other := q.pop(); other != s {
				q.push(other)
			}
		}
	}
}
