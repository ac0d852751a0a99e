package workload

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A Burst is what a generator sends in one go: a client's call, or a drive call that makes a service
// call others.
type Burst struct {
	ID       uint64 // differs from that of every other burst
	Due      time.Duration
	Block    int   // its place among the workload's blocks of traffic; 0 for a probe
	Caller   int   // a service, or Client
	Instance int32 // the caller, if that is a partition
	Depth    int
	Work     time.Duration // in each call
	Deadline time.Duration // how long after Due its calls may still begin, or 0 for any time
	Write    bool          // each call rewrites its keys; otherwise it reads its one key
	Query    bool          // its one call is a query
	Calls    []Call        // each first call, followed by the Depth-1 that it leads to
	keys     []uint32
}

// A Call is one call of a Burst.
type Call struct {
	Callee   int
	Instance int32 // if that is a partition
	Payload  int   // bytes
	Keys     []uint32
}

// Door is the service that the generator itself calls.
func (b *Burst) Door() int {
	if b.Caller == Client {
		return b.Calls[0].Callee
	}
	return b.Caller
}

// DoorInstance is the door's instance, if it is a partition.
func (b *Burst) DoorInstance() int32 {
	if b.Caller == Client {
		return b.Calls[0].Instance
	}
	return b.Instance
}

// InstanceOf returns the instance that makes Calls[i], if a partition does.
func (b *Burst) InstanceOf(i int) int32 {
	if i%b.Depth == 0 {
		return b.Instance
	}
	return b.Calls[i-1].Instance
}

// CallerOf returns who makes Calls[i].
func (b *Burst) CallerOf(i int) int {
	if i%b.Depth == 0 {
		return b.Caller
	}
	return b.Calls[i-1].Callee
}

// A Share is the part of the traffic that one of several generators sends: all bursts for some doors.
// So one generator sees all the calls that one service is driven to make, and can check their order.
//
// It also has its own keys, by their remainder, in every service. So it knows each one's last write.
type Share struct{ Index, Of int }

// Whole is all of the traffic.
var Whole = Share{0, 1}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Of) }

// Has reports whether the bursts for a door belong to s.
func (s Share) Has(door int) bool { return scatter(door)%s.Of == s.Index }

// scatter keeps shares from following groups, to which services are dealt by remainder too.
func scatter(door int) int { return int(uint32(door) * 0x9e3779b1 >> 8) }

// A flow is one block of traffic.
type flow struct {
	*Traffic
	seed          random
	bursts        int64
	gap           float64     // between bursts, in nanoseconds
	first, onward *callees    // for first calls, and for those that callees make
	callers       *population // or nil
	keys          []zipf      // by callee
	in, out       []float64   // calls a second, by service
}

func (p *Plan) newFlow(block int) flow {
	t := &p.Traffic[block]
	from, to := span{Client, 1}, p.span(t.To)
	if t.From != Outside {
		from = p.span(t.From)
	}
	f := flow{Traffic: t, callers: p.populations[t.From], seed: newRandom(p.Seed, forBursts, uint64(block))}
	f.bursts = int64(math.Round(t.Rate * t.For.D().Seconds() / float64(t.Burst)))
	f.gap = float64(t.For) / float64(max(f.bursts, 1))
	f.first = p.newCallees(from, to, t, newRandom(p.Seed, forPeers, uint64(block), 0))
	switch {
	case from == to:
		f.onward = f.first
	case t.Depth > 1:
		f.onward = p.newCallees(to, to, t, newRandom(p.Seed, forPeers, uint64(block), 1))
	}
	for _, s := range p.Services[to.first:][:to.count] {
		f.keys = append(f.keys, newZipf(s.Keys, t.KeySkew))
	}
	f.in, f.out = f.rates(len(p.Services))
	return f
}

func (f *flow) rates(services int) (in, out []float64) {
	in, out = make([]float64, services), make([]float64, services)
	made := slices.Repeat([]float64{f.Rate / float64(f.first.from.count)}, f.first.from.count)
	for hop, c := 0, f.first; hop < f.Depth; hop, c = hop+1, f.onward {
		for i, rate := range made {
			if caller := c.from.first + i; caller != Client {
				out[caller] += rate
			}
		}
		made = c.spread(made)
		for i, rate := range made {
			in[c.to.first+i] += rate
		}
	}
	return in, out
}

// A head is the start of a burst: enough to tell when it is due and whose it is.
type head struct {
	number   int64
	id       uint64
	due      time.Duration
	door     int
	instance int32
	rest     random
}

// head computes the start of a burst. Each burst falls at a random point of its own stretch of time:
// the count is exact, and arrivals can't fall into step with a timer of the grid.
func (f *flow) head(number int64) head {
	r := newRandom(uint64(f.seed) + uint64(number))
	h := head{number: number, id: r.next(), due: f.At.D() + time.Duration((float64(number)+r.float())*f.gap)}
	if f.From == Outside {
		h.door, h.instance = f.first.draw(Client, &r)
	} else if f.callers != nil {
		h.door, h.instance = f.callers.place(r.below(len(f.callers.partition)))
	} else {
		h.door = f.first.from.first + r.below(f.first.from.count)
	}
	h.rest = r
	return h
}

func (f *flow) fill(b *Burst, h head, share Share) {
	keysEach, r := max(f.Writes, 1), &h.rest
	*b = Burst{
		ID: h.id, Due: h.due, Caller: h.door, Instance: h.instance, Depth: f.Depth, Work: f.Work.D(), Deadline: f.Deadline.D(), Write: f.Writes > 0, Query: f.Query,
		Calls: b.Calls[:0], keys: slices.Grow(b.keys[:0], f.Burst*f.Depth*keysEach),
	}
	for i := range f.Burst * f.Depth {
		var callee int
		var instance int32
		switch {
		case i%f.Depth > 0:
			callee, instance = f.onward.draw(b.Calls[i-1].Callee, r)
		case f.From == Outside:
			b.Caller, b.Instance, callee, instance = Client, 0, h.door, h.instance
		default:
			callee, instance = f.first.draw(b.Caller, r)
		}
		keys := &f.keys[callee-f.first.to.first]
		for range keysEach {
			b.keys = append(b.keys, share.key(keys.draw(r), keys.n))
		}
		b.Calls = append(b.Calls, Call{callee, instance, int(f.Payload.draw(r)), b.keys[i*keysEach:]})
	}
}

// key turns a rank into one of the share's own keys. Ranks are scattered, so that the hot keys don't
// share a block of the store. A service with fewer keys than there are generators gains some.
func (s Share) key(rank, keys int) uint32 {
	const prime = 2654435761 // above maxKeys, so it has no factor in common with keys
	key := uint32(uint64(rank) * prime % uint64(keys))
	if s.Of == 1 {
		return key
	}
	key += uint32(s.Index) - key%uint32(s.Of)
	if key >= uint32(keys) {
		return uint32(s.Index)
	}
	return key
}

// A Source yields bursts in the order in which they fall due.
type Source struct {
	flows       []flow
	share       Share
	lane, lanes int
	heads       []head // the next burst of each flow
}

// Sources divides a share into lanes that can be sent side by side. All bursts for one door are in one lane.
func (p *Plan) Sources(share Share, lanes int) []*Source {
	var sources []*Source
	for lane := range lanes {
		s := &Source{flows: p.flows, share: share, lane: lane, lanes: lanes, heads: make([]head, len(p.flows))}
		for i := range s.flows {
			s.seek(i, 0)
		}
		sources = append(sources, s)
	}
	return sources
}

// seek finds the flow's first burst in this lane, from the given number on.
func (s *Source) seek(i int, number int64) {
	for f := &s.flows[i]; number < f.bursts; number++ {
		if h := f.head(number); s.share.Has(h.door) && scatter(h.door)/s.share.Of%s.lanes == s.lane {
			s.heads[i] = h
			return
		}
	}
	s.heads[i] = head{due: math.MaxInt64}
}

// Next fills b, whose memory it reuses, with the next burst. It returns false at the end.
func (s *Source) Next(b *Burst) bool {
	next, due := -1, time.Duration(math.MaxInt64)
	for i := range s.heads {
		if s.heads[i].due < due {
			next, due = i, s.heads[i].due
		}
	}
	if next < 0 {
		return false
	}
	s.flows[next].fill(b, s.heads[next], s.share)
	b.Block = next
	s.seek(next, s.heads[next].number+1)
	return true
}

// Probe fills b with a client's call that reads one value of a service. Only the share with index 0 may
// send it: key 0 is its own.
func (p *Plan) Probe(b *Burst, service int, due time.Duration) {
	r := newRandom(p.Seed, forProbes, uint64(service), uint64(due))
	*b = Burst{ID: r.next(), Due: due, Caller: Client, Depth: 1, Calls: b.Calls[:0], keys: append(b.keys[:0], 0)}
	b.Calls = append(b.Calls, Call{Callee: service, Instance: p.Services[service].AnyInstance(), Keys: b.keys})
}

// Introductions returns, for each group, the bursts in which one of its services reads a value on every other. There are none
// unless the plan has services call each other. Only the share with index 0 may send them, and only before the traffic.
func (p *Plan) Introductions() (byGroup [][]Burst) {
	const burst = 16
	if !slices.ContainsFunc(p.Traffic, func(t Traffic) bool { return t.From != Outside || t.Depth > 1 }) {
		return nil
	}
	var envoys []int
	met := make([]bool, p.Grid.Groups)
	for i, s := range p.Services {
		if !met[s.Group] {
			met[s.Group], envoys = true, append(envoys, i)
		}
	}
	for i, caller := range envoys {
		var bursts []Burst
		for callees := range slices.Chunk(slices.Concat(envoys[i+1:], envoys[:i]), burst) {
			r := newRandom(p.Seed, forIntroductions, uint64(caller), uint64(callees[0]))
			b := Burst{ID: r.next(), Caller: caller, Instance: p.Services[caller].AnyInstance(), Depth: 1}
			for _, callee := range callees {
				b.Calls = append(b.Calls, Call{Callee: callee, Instance: p.Services[callee].AnyInstance(), Keys: []uint32{0}})
			}
			bursts = append(bursts, b)
		}
		byGroup = append(byGroup, bursts)
	}
	return byGroup
}
