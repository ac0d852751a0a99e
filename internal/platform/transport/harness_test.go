package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

const waitLimit = 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newAuthority() *pki.Authority { return must(pki.ParseAuthority(must(pki.NewAuthority()))) }

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

type delivery struct {
	from  grid.NodeID
	frame []byte
}

// A peer is a Transport with a Directory in memory, and a Node that keeps what it is given.
type peer struct {
	*Transport
	member  topology.Member
	inbox   chan delivery
	losses  atomic.Int32
	receive atomic.Pointer[func(grid.NodeID, []byte)] // instead of the inbox

	learning sync.Mutex
	members  sync.Map
}

type peerOptions struct {
	generation uint32
	sweep      time.Duration
	stretch    int
	address    string
	protocols  []string
}

func newPeer(t testing.TB, authority *pki.Authority, index uint16, o peerOptions) *peer {
	if o.address == "" {
		o.address = "127.0.0.1:0"
	}
	listener := must(net.Listen("tcp", o.address))
	p := &peer{inbox: make(chan delivery, 1<<15)}
	p.member = topology.Member{Node: topology.Name{Index: index}, Address: listener.Addr().String(), Generation: max(o.generation, 1)}
	p.Transport = New(Config{
		Credentials: must(pki.ParseCredentials(authority.Certificate(), must(authority.Issue(p.member)))),
		Directory:   p, Node: p, Log: slog.New(slog.DiscardHandler), sweepInterval: o.sweep, stretch: o.stretch,
	})
	if o.protocols != nil {
		p.tls.NextProtos, p.tls.GetConfigForClient = o.protocols, nil
	}
	p.know(p.member)
	p.Serve(listener)
	t.Cleanup(p.Close)
	return p
}

func newPair(t testing.TB, o peerOptions) (a, b *peer) {
	authority := newAuthority()
	a, b = newPeer(t, authority, 0, o), newPeer(t, authority, 1, o)
	a.know(b.member)
	b.know(a.member)
	return a, b
}

func (p *peer) id() grid.NodeID         { return p.member.ID() }
func (p *peer) know(m topology.Member)  { p.members.Store(m.ID(), m) }
func (p *peer) Unreachable(grid.NodeID) {}
func (p *peer) Lost(grid.NodeID)        { p.losses.Add(1) }

func (p *peer) Receive(from grid.NodeID, frame []byte) {
	if f := p.receive.Load(); f != nil {
		(*f)(from, frame)
		return
	}
	select {
	case p.inbox <- delivery{from, frame}:
	default:
	}
}

func (p *peer) Find(id grid.NodeID) (topology.Member, bool) {
	v, ok := p.members.Load(id)
	m, _ := v.(topology.Member)
	return m, ok
}

func (p *peer) Learn(members ...topology.Member) error {
	p.learning.Lock()
	defer p.learning.Unlock()
	for _, m := range members {
		if old, _ := p.Find(m.ID()); m.Generation > old.Generation {
			p.know(m)
			p.Refresh()
		}
	}
	return nil
}

func (p *peer) Hear(members ...topology.Member) error { return p.Learn(members...) }

func (p *peer) Replacements(grid.GroupID) (members []topology.Member) {
	for _, v := range p.members.Range {
		if m := v.(topology.Member); m.Generation > 1 {
			members = append(members, m)
		}
	}
	return members
}

func (p *peer) next(t testing.TB) delivery {
	t.Helper()
	select {
	case d := <-p.inbox:
		return d
	case <-time.After(waitLimit):
		t.Fatal("no frame came")
		return delivery{}
	}
}

// reach resends a word until it arrives.
func (p *peer) reach(t testing.TB, to *peer, word string) {
	t.Helper()
	eventually(t, word+" arrived", func() bool {
		p.Send(to.id(), grid.Urgent, []byte(word))
		for len(to.inbox) > 0 {
			if string((<-to.inbox).frame) == word {
				return true
			}
		}
		return false
	})
}

func (p *peer) conn(to *peer, channel grid.Channel) *conn {
	l := p.link(linkID{to.id(), channel})
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

// writing reports whether a goroutine has the urgent connection to write to, so that a packet would be queued for it.
func (p *peer) writing(to *peer) bool {
	l := p.link(linkID{to.id(), grid.Urgent})
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn != nil && l.conn.writing
}

// A relay stands between two peers, and can spoil the connections that it has.
type relay struct {
	address string
	mu      sync.Mutex
	pipes   []*pipe
}

type pipe struct {
	to            net.Conn
	swallow, flip atomic.Bool
	delay         atomic.Int64
}

func (p *pipe) Write(b []byte) (int, error) {
	if p.swallow.Load() {
		return len(b), nil
	}
	if p.flip.Load() {
		b = bytes.Clone(b)
		b[len(b)-1] ^= 1
	}
	time.Sleep(time.Duration(p.delay.Load()))
	return p.to.Write(b)
}

// newRelay makes from reach to through a relay.
func newRelay(t testing.TB, from, to *peer) *relay {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	r := &relay{address: listener.Addr().String()}
	from.know(topology.Member{Node: to.member.Node, Address: r.address, Generation: 1})
	t.Cleanup(func() {
		listener.Close()
		r.each(func(p *pipe) { p.to.Close() })
	})
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			if out, err := net.Dial("tcp", to.member.Address); err == nil {
				r.join(in, out)
				r.join(out, in)
			}
		}
	}()
	return r
}

func (r *relay) join(from, to net.Conn) {
	p := &pipe{to: to}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pipes = append(r.pipes, p)
	go func() {
		if io.Copy(p, from); !p.swallow.Load() {
			to.Close()
		}
	}()
}

func (r *relay) each(do func(*pipe)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.pipes {
		do(p)
	}
}
