package client

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// A model plays the gateways and one service to a real link, in any order that they may. An attempt that has timed out, or
// whose connection has broken, may reach the service at any later time.
type model struct {
	*testing.T
	*rand.Rand
	link *link
	conn *connection

	attempts []modelAttempt
	answers  []pipeline.Outcome // on their way, on this connection
	sessions map[string]*modelSession
	stamps   map[string]int    // the step at which each identity was first sent
	acked    map[string]uint64 // by session
	steps    int               // with faults
	step     int
	expired  int // stamps below this are too old

	// The service's era is the step. If its clocks were ahead, it has forgotten every stamp, and runs only calls with recent eras.
	wasAhead bool
	staleEra grid.Era // and all below it

	oldGateways bool // some connections are to gateways that answer no questions
	metOld      bool
	brief       bool // see setting

	ran  []int // calls, in the order in which they did
	told map[int]error
}

type modelAttempt struct {
	pipeline.Call
	stamp int
	stray bool // nobody will hear its answer
}

type modelSession struct {
	bodies  [][]byte // of the calls that have had their turn; nil for one that was withdrawn
	dropped uint64
	newest  int
	era     grid.Era // the highest of those calls
}

func (m *model) collect() {
	var sent bytes.Buffer
	for m.link.batch.Flush(&sent); sent.Len() > 0; {
		frame, _ := pipeline.ReadFrame(&sent)
		for r := wire.Read(frame); r.More(); {
			var a modelAttempt
			if a.Read(&r); a.IsPing() {
				m.answers = append(m.answers, pipeline.Outcome{Tag: a.Tag})
				continue
			}
			if a.AsksForEra() {
				if !m.conn.givesEras {
					m.Fatal("an old gateway is asked for an era")
				}
				m.attempts = append(m.attempts, a)
				continue
			}
			if a.Era == 0 && !a.IsAck() && !m.metOld {
				m.Fatalf("call %s is sent with the era 0", a.Body)
			}
			if name := string(a.Session); a.IsAck() {
				m.acked[name] = max(m.acked[name], a.Number)
			} else if a.Number <= m.acked[name] { // a router would take the two for one
				m.Fatalf("a call has the number %d, which has been acknowledged", a.Number)
			}
			identity := fmt.Sprint(a.Session, a.Number, a.Body)
			if m.stamps[identity] == 0 {
				m.stamps[identity] = m.step
			}
			if slices.ContainsFunc(m.attempts, func(open modelAttempt) bool {
				return open.Era != a.Era && open.Number == a.Number && bytes.Equal(open.Session, a.Session) && bytes.Equal(open.Body, a.Body)
			}) {
				m.Fatalf("call %s has changed its era while an attempt is open", a.Body)
			}
			a.stamp = m.stamps[identity]
			m.attempts = append(m.attempts, a)
		}
	}
}

// serve follows the host's onClientCall.
func (m *model) serve(a modelAttempt) pipeline.Outcome {
	s, era := m.sessions[string(a.Session)], grid.Era(m.step)
	if a.AsksForEra() {
		return pipeline.Outcome{Code: outcome.Replied, Era: era}
	}
	if s == nil || m.step < m.steps && !m.brief && (s.newest < m.expired && m.IntN(16) == 0 || m.wasAhead && s.era <= m.staleEra && m.IntN(2) == 0) {
		s = new(modelSession) // far sooner than a real service would forget it, but as a revived one does
		m.sessions[string(a.Session)] = s
	}
	ran := uint64(len(s.bodies))
	if a.IsAck() {
		s.dropped = max(s.dropped, min(a.Received, ran))
	}
	switch {
	case a.Number <= s.dropped || a.IsAck() || a.stamp < m.expired && (a.Number > ran || m.IntN(2) == 0):
		return pipeline.Outcome{Code: outcome.Expired}
	case a.Number > ran && m.wasAhead && a.Era <= m.staleEra:
		return pipeline.Outcome{Code: outcome.StaleEra, Era: era}
	case a.Number > ran+1:
		return pipeline.Outcome{Code: outcome.Gap}
	case a.Number > ran && a.Deadline == withdrawn:
		s.bodies, s.newest, s.era = append(s.bodies, nil), max(s.newest, a.stamp), max(s.era, a.Era)
		s.dropped = max(s.dropped, min(a.Received, ran))
	case a.Number > ran:
		call, _ := strconv.Atoi(string(a.Body))
		if len(m.ran) > 0 && call <= m.ran[len(m.ran)-1] {
			m.Fatalf("call %d has run after %v", call, m.ran)
		}
		m.ran, s.era = append(m.ran, call), max(s.era, a.Era)
		s.bodies, s.newest, s.dropped = append(s.bodies, a.Body), max(s.newest, a.stamp), max(s.dropped, min(a.Received, ran))
	}
	if s.bodies[a.Number-1] == nil {
		return pipeline.Outcome{Code: outcome.Rejected, Era: era}
	}
	return pipeline.Outcome{Code: outcome.Replied, Era: era, Body: append(bytes.Repeat([]byte(" "), m.IntN(2)*ackIdleBytes), s.bodies[a.Number-1]...)}
}

// pick takes the first of a list half of the time, and else any.
func pick[T any](m *model, from *[]T, calm bool) (item T, ok bool) {
	if len(*from) == 0 {
		return item, false
	}
	i := 0
	if !calm && m.IntN(2) == 0 {
		i = m.IntN(len(*from))
	}
	item = (*from)[i]
	*from = slices.Delete(*from, i, i+1)
	return item, true
}

func (m *model) handle(calm bool) {
	a, ok := pick(m, &m.attempts, m.step >= m.steps)
	if !ok {
		return
	}
	var o pipeline.Outcome
	switch roll := m.IntN(12); {
	case calm || roll > 3:
		o = m.serve(a)
	case roll < 2:
		o.Code = outcome.Timeout
		m.attempts = append(m.attempts, modelAttempt{a.Call, a.stamp, true})
	default:
		o.Code = []outcome.Code{outcome.Busy, outcome.Overloaded, outcome.Overloaded, outcome.Unavailable, outcome.BadStamp}[m.IntN(5)]
		if m.wasAhead && o.Code == outcome.BadStamp { // as for an era from the future
			o.Era = grid.Era(m.step)
		}
	}
	if o.Tag = a.Tag; !a.stray {
		m.answers = append(m.answers, o)
	}
}

func (m *model) answer(calm bool) {
	if o, ok := pick(m, &m.answers, calm); ok {
		m.locked(func() {
			if o.Tag == m.link.pacer.ping {
				m.link.settlePing()
			} else if a := m.link.acks[o.Tag]; a != nil {
				m.link.settleAck(a, o.Code)
			} else if c := m.link.attempts[o.Tag]; c != nil {
				m.link.settle(c, &o)
			} else if f := m.link.questions[o.Tag]; f != nil {
				m.link.settleQuestion(f, &o)
			}
		})
	}
}

func (m *model) locked(f func()) {
	m.link.lock()
	defer m.link.unlock()
	f()
}

func (m *model) pass(d time.Duration) {
	m.link.client.epoch = m.link.client.epoch.Add(-d)
	m.locked(func() {
		m.link.sweepAll()
		m.link.dropIdleFlows()
		m.link.retry()
	})
}

func (m *model) reconnect() {
	m.link.disconnected(net.ErrClosed)
	for i := range m.attempts {
		m.attempts[i].stray = true
	}
	m.answers = nil
	m.conn.givesEras = !m.oldGateways || m.IntN(2) == 0
	m.metOld = m.metOld || !m.conn.givesEras
	m.locked(func() {
		if m.IntN(4) == 0 { // as after an outage
			m.link.eras.outdate()
		}
		m.link.conn, m.link.pacer = m.conn, pacer{rate: m.conn.rate, window: m.conn.rate}
		for _, f := range m.link.busy {
			m.link.resend(f)
		}
	})
}

func (m *model) call(number int) {
	m.link.client.session.Go("s", "m", strconv.AppendInt(nil, int64(number), 10), func(reply Reply, err error) {
		if _, twice := m.told[number]; twice || err == nil && string(bytes.TrimSpace(reply.Body)) != strconv.Itoa(number) {
			m.Errorf("call %d was told twice (%t), or got another's reply: %s", number, twice, bytes.TrimSpace(reply.Body))
		}
		m.told[number] = err
	})
}

func (m *model) settle() {
	for range 40 {
		for m.collect(); len(m.attempts)+len(m.answers) > 0; m.collect() {
			m.step++
			m.handle(true)
			m.answer(true)
		}
		m.pass(longestPause)
	}
}

func TestNoCallRunsTwiceOutOfOrderOrAfterItsRefusal(t *testing.T) {
	t.Run("with right clocks", func(t *testing.T) { searchModel(t, setting{}) })
	t.Run("after clocks were ahead", func(t *testing.T) { searchModel(t, setting{wasAhead: true}) })
	t.Run("at a token's rate", func(t *testing.T) { searchModel(t, setting{tokensRate: 3}) })
	t.Run("amid a rollout", func(t *testing.T) { searchModel(t, setting{wasAhead: true, oldGateways: true}) })
}

// L31.
func TestNoFreshCallExpiresAmongForgottenStampsWhateverIsLost(t *testing.T) {
	searchModel(t, setting{wasAhead: true, brief: true})
}

type setting struct {
	wasAhead, oldGateways bool
	tokensRate            int
	brief                 bool // no stamp or era grows old, so no call may expire
}

func searchModel(t *testing.T, in setting) {
	wasAhead, tokensRate := in.wasAhead, in.tokensRate
	for seed := range uint64(5000) {
		c, err := New(Config{Gateways: []string{"http://localhost:1"}, Connections: 1, Timeout: 20 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		socket, far := net.Pipe()
		far.Close()
		m := &model{
			T: t, Rand: rand.New(rand.NewPCG(seed, 0)), link: c.links[0], conn: &connection{Conn: socket, socket: socket, takesEras: true, givesEras: true, rate: tokensRate, roundTrip: longestSilence},
			wasAhead: wasAhead, oldGateways: in.oldGateways, brief: in.brief,
			sessions: map[string]*modelSession{}, stamps: map[string]int{}, acked: map[string]uint64{}, told: map[int]error{},
		}
		m.link.started, m.link.conn = true, m.conn // the test plays the link's goroutines
		m.link.pacer = pacer{rate: tokensRate, window: tokensRate}
		m.steps = 20 + m.IntN(200)
		calls, rate, faults := 0, 5+m.IntN(20), m.IntN(4) // one kind of fault is left out, or it would hide others
		for m.step = 1; m.step < m.steps; m.step++ {
			switch roll := m.IntN(100); {
			case roll < rate:
				calls++
				m.call(calls)
			case roll < 50:
				m.handle(faults == 0)
			case roll < 75:
				m.answer(false)
			case roll < 85:
				m.pass(time.Duration(m.IntN(1500)) * time.Millisecond)
			case roll < 93:
				m.reconnect()
			case in.brief:
			case roll < 97 && wasAhead:
				m.staleEra = max(m.staleEra, grid.Era(max(0, m.step-m.IntN(20))))
			case roll < 99 && faults != 1:
				m.expired = max(m.expired, m.step-m.IntN(20))
			case roll == 99 && faults != 2:
				m.pass(flowTTL)
			}
			m.collect()
		}
		m.settle()
		m.call(calls + 1)
		if m.settle(); m.told[calls+1] != nil || len(m.told) != calls+1 {
			t.Errorf("the session is stuck: %d of %d calls have ended, the last with %v", len(m.told), calls+1, m.told[calls+1])
		}
		for number, err := range m.told {
			if ran := slices.Contains(m.ran, number); ran && errors.Is(err, ErrRefused) || errors.Is(err, ErrRejected) || !ran && err == nil {
				t.Errorf("call %d has run: %t, and was told: %v", number, ran, err)
			}
			if e, ok := errors.AsType[*Error](err); ok && in.brief && e.Code == outcome.Expired.String() {
				t.Errorf("call %d was told: %v", number, err)
			}
		}
		if c.Close(); t.Failed() {
			t.Fatal("with the seed", seed)
		}
	}
}
