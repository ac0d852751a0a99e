package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"meridian/internal/testing/workload"
)

const (
	// measurableRate is the calls a second under which a service's own traffic could miss a stall.
	measurableRate = 100
	probeGap       = time.Second / 200
	maxProbes      = 25 // at one time
)

// A Probe is a steady stream of client's calls to one service, from an order until the end of its move's window.
type Probe struct {
	Address string    `json:"address"`
	From    Seconds   `json:"from_s"`
	Until   Seconds   `json:"until_s"`
	Orders  []Seconds `json:"orders_s"` // those whose move of this service it covers, by when they were due
}

// A prober sends the probes.
type prober struct {
	traffic *traffic
	wake    chan struct{} // tells of a new probe

	mu      sync.Mutex
	all     []*probing
	running []*probing
}

type probing struct {
	Probe
	service int
	next    time.Duration
	holds   int           // orders that have not released it
	needed  time.Duration // by those that have
}

func newProber(t *traffic) *prober { return &prober{traffic: t, wake: make(chan struct{}, 1)} }

func (p *prober) add(probe Probe) *probing {
	service, _ := p.traffic.plan.Find(probe.Address)
	// Probes that start together are spread over their gap.
	offset := probeGap * time.Duration(len(p.all)%maxProbes) / maxProbes
	pr := &probing{Probe: probe, service: service, next: probe.From.D() + offset}
	p.all, p.running = append(p.all, pr), append(p.running, pr)
	select {
	case p.wake <- struct{}{}:
	default:
	}
	return pr
}

// replay sets up the probes of an earlier run.
func (p *prober) replay(probes []Probe) {
	for _, probe := range probes {
		p.add(probe)
	}
}

// cover probes those of an order's services that need it, as far as the limit allows. A probe goes on
// until each order that it covers has released it.
func (p *prober) cover(at time.Duration, choices []workload.Choice) map[string]*probing {
	p.mu.Lock()
	defer p.mu.Unlock()
	plan, probes := p.traffic.plan, map[string]*probing{}
	var quiet []string
	for _, c := range choices {
		address := plan.Services[c.Service].Address
		if i := slices.IndexFunc(p.running, func(pr *probing) bool { return pr.service == c.Service }); i >= 0 {
			probes[address] = p.running[i]
		} else if plan.LeastRate(c.Service, at, at+2*afterMove) < measurableRate {
			quiet = append(quiet, address)
		}
	}
	room := min(len(quiet), maxProbes-len(p.running))
	for i := range room {
		address := quiet[i*len(quiet)/room] // from all over the order, not just its head
		probes[address] = p.add(Probe{Address: address, From: Seconds(max(at, p.traffic.now()))})
	}
	for _, pr := range probes {
		pr.Orders, pr.Until = append(pr.Orders, Seconds(at)), Seconds(plan.Duration)
		pr.holds++
	}
	return probes
}

// release says until when one order needs a probe.
func (p *prober) release(pr *probing, until time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pr.needed = max(pr.needed, until, pr.next)
	if pr.holds--; pr.holds == 0 {
		pr.Until = min(pr.Until, Seconds(pr.needed))
	}
}

func (p *prober) run(ctx context.Context) {
	for now := time.Duration(0); now < p.traffic.plan.Duration.D() && ctx.Err() == nil; {
		now = p.traffic.now()
		next := p.sendDue(now)
		if next-now <= probeGap {
			// A nap in the kernel can't be cut short for a new probe, so it has to be short.
			p.traffic.pace(ctx, min(next, now+time.Millisecond))
			continue
		}
		select {
		case <-p.wake:
		case <-time.After(next - now - probeGap):
		case <-ctx.Done():
		}
	}
}

// sendDue sends the probes that are due, and returns when to look again.
func (p *prober) sendDue(now time.Duration) (next time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	next = p.traffic.plan.Duration.D()
	p.running = slices.DeleteFunc(p.running, func(pr *probing) bool {
		for ; pr.next <= now && pr.next < pr.Until.D(); pr.next += probeGap {
			p.traffic.probe(pr.service, pr.next)
		}
		next = min(next, pr.next)
		return pr.next >= pr.Until.D()
	})
	return next
}

func (p *prober) list() (probes []Probe) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pr := range p.all {
		probes = append(probes, pr.Probe)
	}
	return probes
}
