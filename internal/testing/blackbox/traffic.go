package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/blackbox/testservice"
)

// A session is one client's numbered calls to one service. It has up to window of them under way.
type session struct {
	*run
	name, service string
	window        int
	acknowledges  bool
	plain         bool // it plays no tricks, so its waits are the grid's doing
	client        Client
	script        func(*rand.Rand) (method, args string) // chooses its calls, if the kind of its service shouldn't

	mu       sync.Mutex
	received uint64          // all numbers up to this have their outcome
	ahead    map[uint64]bool // and so have these
}

// probeGap is the mean time between a probe's calls, and so how much of a stall its latency may miss.
const probeGap = 10 * time.Millisecond

// traffic runs all clients until stop is done, and returns when each of their calls has ended.
func (r *run) traffic(stop context.Context) {
	var sessions []*session
	for _, address := range r.addresses {
		windows := map[string][]int{kindAnchor: {1}, kindWitness: {1, 4, 16}, kindMortal: {4}, kindCounter: {1, 1, 3}, kindBank: {4}}
		kind := r.record.Services[address].Kind
		for i, window := range windows[kind] {
			sessions = append(sessions, &session{run: r, name: fmt.Sprintf("%s.%d", address, i), service: address,
				window: window, acknowledges: i == 1, plain: kind == kindAnchor, ahead: map[uint64]bool{}})
		}
	}
	var all sync.WaitGroup
	gap := time.Duration(len(sessions)) * time.Second / time.Duration(r.Rate)
	for _, s := range sessions {
		if s.plain {
			s.client = HTTPProbe
			all.Go(func() { s.drive(stop, probeGap) })
		} else {
			all.Go(func() { s.drive(stop, gap) })
		}
	}
	all.Go(func() { r.probeWithGoClient(stop) })
	all.Wait()
}

func (s *session) drive(stop context.Context, gap time.Duration) {
	var calls sync.WaitGroup
	defer calls.Wait()
	rng, slots := s.random(s.name), make(chan struct{}, s.window)
	for number := uint64(1); ; number++ {
		if int(number)%s.window == 0 { // a burst, whose calls overtake each other
			sleep(stop, upTo(rng, 2*gap*time.Duration(s.window)))
		}
		if s.forsaken() {
			return
		}
		select {
		case slots <- struct{}{}:
		case <-stop.Done():
			return
		}
		c := &Call{ID: fmt.Sprint(s.name, "/", number), Service: s.service, Session: s.name, Number: number, Acknowledges: s.acknowledges, Alone: s.window == 1, Client: s.client}
		c.Method, c.Args = s.choose(rng)
		mine := rand.New(rand.NewPCG(rng.Uint64(), number))
		calls.Go(func() { s.call(stop, c, mine, func() { <-slots }) })
		if s.record.Services[s.service].Kind == kindWitness && !s.plain && rng.IntN(20) == 0 {
			mine := rand.New(rand.NewPCG(rng.Uint64(), number))
			calls.Go(func() { s.stray(c.ID+"x", mine) })
		}
	}
}

// forsaken reports whether the session's service has been deleted for long enough that more calls show nothing.
func (s *session) forsaken() (yes bool) {
	s.write(func(rec *Record) { yes = rec.Services[s.service].doomedBy(s.now() - 5*time.Second) })
	return yes
}

func (s *session) choose(rng *rand.Rand) (method, args string) {
	if s.script != nil {
		return s.script(rng)
	}
	switch s.record.Services[s.service].Kind {
	case kindAnchor:
		return pick(rng, []string{"note", "peek"}), ""
	case kindCounter:
		if rng.IntN(3) == 0 {
			return "get", ""
		}
		return "add", strconv.Itoa(1 + rng.IntN(1000))
	case kindBank:
		account := pick(rng, []string{"main", "main", "main", "nobody"})
		return "transfer", fmt.Sprint("main ", 1+rng.IntN(deposit/10), " ", pick(rng, s.byKind[kindBank]), " ", account)
	}
	return s.errand(rng, 0)
}

// errand chooses a call to a witness, at the given depth of a chain of calls.
func (s *session) errand(rng *rand.Rand, depth int) (method, args string) {
	switch n := rng.IntN(100); {
	case n < 25 && depth < 2:
		method, args = s.errand(rng, depth+1)
		kind := kindWitness
		if n < 3 && len(s.byKind[kindMortal]) > 0 {
			kind = kindMortal
		}
		return "relay", fmt.Sprint(pick(rng, s.byKind[kind]), " ", 1+rng.IntN(4), " ", method, " ", args)
	case n >= 25 && n < 40 && depth == 0:
		return "peek", ""
	case n >= 40 && n < 48:
		return "later", strconv.Itoa(rng.IntN(1 + 400>>rng.IntN(8)))
	case n >= 48 && n < 52:
		return pick(rng, []string{"fail", "trap"}), ""
	case n >= 52 && n < 56 && depth < 2:
		return "hurry", fmt.Sprint(pick(rng, s.byKind[kindWitness]), " ", 1+rng.IntN(4), " ", timeToDeadline(rng).Milliseconds())
	case n >= 56 && n < 58 && s.Thorough:
		return "stumble", fmt.Sprint(pick(rng, s.byKind[kindWitness]), " ", 1+rng.IntN(2500))
	}
	return "note", ""
}

// timeToDeadline is often so short that the call races with its deadline. Some deadlines have long passed, and some
// are missed only because of a fault.
func timeToDeadline(rng *rand.Rand) time.Duration {
	d := upTo(rng, 4*clockError>>(2*rng.IntN(5)))
	if rng.IntN(4) == 0 {
		return -d
	}
	return d
}

// call resends a call until it has an outcome, and then frees its slot. Some calls are sent late, with a
// stamp that must be refused, with a deadline, twice at once, or once more long after their outcome.
func (s *session) call(stop context.Context, c *Call, rng *rand.Rand, free func()) {
	trick := rng.IntN(1000)
	if s.plain {
		trick = -1
	}
	if trick == 0 && s.window > 1 {
		sleep(stop, 6*time.Second) // longer than the numbers behind it will wait
	}
	stamp := time.Now()
	if trick >= 130 && trick < 230 && s.record.Services[s.service].Kind == kindWitness {
		c.Deadline = s.now() + timeToDeadline(rng)
	}
	if trick >= 10 && trick < 20 {
		s.attempt(c, s.request(c, rng, stamp.Add(time.Hour)))
	}
	var twin sync.WaitGroup
	defer twin.Wait()
	if trick >= 100 && trick < 150 {
		q := s.request(c, rng, stamp)
		twin.Go(func() { s.attempt(c, q) })
	}
	s.insist(c, rng, stamp)
	s.mu.Lock()
	for s.ahead[c.Number] = true; s.ahead[s.received+1]; s.received++ {
		delete(s.ahead, s.received+1)
	}
	s.mu.Unlock()
	free()
	if trick >= 900 {
		sleep(stop, upTo(rng, 20*time.Second>>rng.IntN(8)))
		s.insist(c, rng, stamp)
	}
}

func (s *session) insist(c *Call, rng *rand.Rand, stamp time.Time) {
	for wait := 5 * time.Millisecond; s.alive.Err() == nil; wait = min(2*wait, 200*time.Millisecond) {
		if a := s.attempt(c, s.request(c, rng, stamp)); a.isLast() {
			return
		}
		sleep(s.alive, wait)
	}
}

func (s *session) request(c *Call, rng *rand.Rand, stamp time.Time) request {
	q := request{gateway: pick(rng, s.gateways), timeout: 8 * time.Second}
	q.identity = c.identity(stamp)
	if c.Deadline != 0 {
		q.deadline = s.start.Add(c.Deadline)
	}
	if s.plain {
		q.gateway = s.gateways[0]
	} else if rng.IntN(3) == 0 {
		q.timeout, q.hangUp = time.Millisecond+upTo(rng, time.Second>>rng.IntN(8)), rng.IntN(4) == 0
	}
	q.api = !s.plain && !q.hangUp && rng.IntN(8) == 0
	if s.acknowledges {
		s.mu.Lock()
		q.received = min(s.received, c.Number-1)
		s.mu.Unlock()
	}
	return q
}

func (c *Call) identity(stamp time.Time) *apiv1.CallIdentity {
	return &apiv1.CallIdentity{Session: c.Session, Number: c.Number, FirstSentUnixMs: stamp.UnixMilli()}
}

// stray makes a call outside the session: one with no identity, one too old to run, or one that gets no reply.
func (s *session) stray(id string, rng *rand.Rand) {
	c := &Call{ID: id, Service: s.service}
	c.Method, c.Args = s.errand(rng, 1)
	q := request{gateway: pick(rng, s.gateways), timeout: time.Millisecond + upTo(rng, 8*time.Second>>rng.IntN(10))}
	own := &session{run: s.run}
	switch n := rng.IntN(20); {
	case n < 2:
		c.Session, c.Number, c.Ancient = strconv.FormatUint(rng.Uint64(), 36), 1, true
		q = own.request(c, rng, time.Now().Add(-time.Hour))
	case n == 2 && s.now() < time.Duration(s.lastSilence.Load()):
		c.Session, c.Number, c.Method, c.Args = strconv.FormatUint(rng.Uint64(), 36), 1, "never", ""
		if rng.IntN(2) == 0 {
			c.Method, c.Args = "relay", pick(rng, s.byKind[kindWitness])+" 2 never"
		}
		own.insist(c, rng, time.Now())
		return
	}
	s.attempt(c, q)
}

func (r *run) keep(c *Call) { r.write(func(rec *Record) { rec.Calls = append(rec.Calls, c) }) }

// attempt makes one request for a call, and records it. A witness is told the attempt's number, so its ledger
// shows which of the requests ran.
func (r *run) attempt(c *Call, q request) Attempt {
	var n int
	var sent time.Duration
	r.write(func(rec *Record) {
		if n, sent = len(c.Attempts), r.now(); n == 0 {
			rec.Calls = append(rec.Calls, c)
		}
		c.Attempts = append(c.Attempts, Attempt{Sent: sent, Result: Doubt})
	})
	q.service, q.method, q.body = c.Service, c.Method, c.Args
	if c.Method == "carry" || c.Method == "hoard" { // the record has only the payload's size
		size, _ := strconv.Atoi(c.Args)
		q.body = string(testservice.Payload(size))
	}
	if kind := r.record.Services[c.Service].Kind; kind != kindCounter && kind != kindBank {
		q.body = fmt.Sprint(c.ID, " ", n, " ", q.body)
	}
	a := r.post(r.alive, q)
	a.Sent, a.Ended = sent, r.now()
	if c.Method == "shout" && a.Result == Reply {
		a.Body = testservice.Unpad([]byte(a.Body))
	}
	r.write(func(*Record) { c.Attempts[n] = a })
	return a
}

// ask makes a call of the check's own, in a session of its own, and returns it with its outcome.
func (r *run) ask(service, method, args string) (*Call, error) {
	name := fmt.Sprint("check.", r.asked.Add(1))
	c := &Call{ID: name, Service: service, Method: method, Args: args, Session: name, Number: 1}
	rng, identity := r.random(name), c.identity(time.Now())
	for sent := r.now(); ; sleep(r.alive, 50*time.Millisecond) {
		a := r.post(r.alive, request{gateway: pick(rng, r.gateways), service: service, method: method, body: args, identity: identity, timeout: 10 * time.Second})
		a.Sent, a.Ended = sent, r.now()
		if c.Attempts = []Attempt{a}; a.Result == Reply {
			return c, nil
		} else if a.Result != Doubt && a.Result != Refusal || r.alive.Err() != nil {
			return c, fmt.Errorf("no reply to %v", c)
		}
	}
}
