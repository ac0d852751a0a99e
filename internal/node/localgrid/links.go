package localgrid

import (
	"context"
	"errors"
	"net"
	"sync"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// proxyBufferBytes is how much a proxy reads from a connection at a time.
const proxyBufferBytes = 32 << 10

// A link is one direction between two nodes.
type link struct{ from, to grid.NodeID }

// proxies carries the nodes' connections through this process, so that single links can be cut without the nodes'
// help. Each node's configuration gives it an address of its own for each peer, which is how a proxy knows both ends.
//
// A cut link holds its bytes back, as TCP does when packets are lost, and delivers them when it heals.
type proxies struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu   sync.Mutex
	cuts map[link]chan struct{} // each is closed when its link heals
}

func newProxies() *proxies {
	p := &proxies{cuts: map[link]chan struct{}{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// CutLinks stops all that each node in from sends to each node in to. The other direction still works, until a node
// gives up on the connection. It needs Options.Proxied, and has no effect on connections that are dialled to a node
// which was added or replaced after the start: its peers learn its real address.
func (g *Grid) CutLinks(from, to []*Node) error {
	p := g.proxies
	if p == nil {
		return errors.New("single links can be cut only in a grid that was started with Options.Proxied")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	eachLink(from, to, func(l link) {
		if p.cuts[l] == nil {
			p.cuts[l] = make(chan struct{})
		}
	})
	return nil
}

// HealLinks undoes CutLinks.
func (g *Grid) HealLinks(from, to []*Node) {
	p := g.proxies
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	eachLink(from, to, func(l link) {
		if healed := p.cuts[l]; healed != nil {
			close(healed)
			delete(p.cuts, l)
		}
	})
}

func eachLink(from, to []*Node, do func(link)) {
	for _, a := range from {
		for _, b := range to {
			do(link{a.ID, b.ID})
		}
	}
}

// interpose starts a proxy for each of a node's peers, and puts their addresses in its configuration.
func (p *proxies) interpose(config *topology.Config, real *topology.Topology) error {
	for i := range config.Grid.Members {
		peer := &config.Grid.Members[i]
		if peer.ID() == config.ID() {
			continue
		}
		member, _ := real.Find(peer.ID())
		host, _, _ := net.SplitHostPort(member.Address)
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return err
		}
		peer.Address = listener.Addr().String()
		context.AfterFunc(p.ctx, func() { listener.Close() })
		l := link{config.ID(), peer.ID()}
		p.workers.Go(func() { p.serve(listener, l, member.Address) })
	}
	return nil
}

func (p *proxies) serve(listener net.Listener, l link, address string) {
	for p.ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			p.workers.Go(func() { p.forward(conn, l, address) })
		}
	}
}

// forward joins a connection to a new one to address, until either ends.
func (p *proxies) forward(dialler net.Conn, l link, address string) {
	defer dialler.Close()
	p.await(l)
	peer, err := (&net.Dialer{}).DialContext(p.ctx, "tcp", address)
	if err != nil {
		return
	}
	ctx, end := context.WithCancel(p.ctx)
	p.workers.Go(func() { defer end(); p.copy(peer, dialler, l) })
	p.workers.Go(func() { defer end(); p.copy(dialler, peer, link{l.to, l.from}) })
	<-ctx.Done()
	peer.Close()
}

// copy carries one direction. The news that an end has closed doesn't cross a cut link either.
func (p *proxies) copy(to, from net.Conn, l link) {
	buffer := make([]byte, proxyBufferBytes)
	for {
		n, err := from.Read(buffer)
		if p.await(l); err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			p.await(link{l.to, l.from})
			return
		}
	}
}

// await returns when the link isn't cut, or the proxies are closed.
func (p *proxies) await(l link) {
	p.mu.Lock()
	healed := p.cuts[l]
	p.mu.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-p.ctx.Done():
		}
	}
}

func (p *proxies) close() {
	if p != nil {
		p.cancel()
		p.workers.Wait()
	}
}
