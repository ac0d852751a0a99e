package host

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

var (
	firstTwinSeed = flag.Uint64("twins.first", 1, "the first seed of the test of twins")
	twinSeeds     = flag.Uint64("twins.seeds", 6, "how many seeds it runs")
)

// The simulation's replicas seldom restart at the very entry in which something rare is held in memory. Here each group has
// twins that do so all the time, among failing handlers, full disks, moves, deletions, jumps of the clock and retirements. The
// test plays the registry and the network. The groups that it retires held nothing, so no outcome may be lost.
func TestTwinsThatRestartAllTheTimeAgreeAndLoseNoOutcome(t *testing.T) {
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(*firstTwinSeed+seed), func(t *testing.T) {
			p := newPlay(t, *firstTwinSeed+seed)
			for range 1200 {
				p.disturb()
				p.entry(p.groups[p.IntN(len(p.groups))])
			}
			p.conclude()
		})
	}
}

// Here services are deleted when their disks have no room for their copies of outcomes, and those stay full for a while.
func TestTwinsAgreeOnServicesThatAreDeletedOnFullDisks(t *testing.T) {
	stripped := 0
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(*firstTwinSeed+seed), func(t *testing.T) {
			p := newPlay(t, *firstTwinSeed+seed)
			p.limits.Host.InlineOutcomesBytes.Set(1) // only copies with keys of their own need space
			for step := range 1200 {
				p.disturb()
				row := p.rows[p.IntN(playServices)]
				g := p.groups[row.Owner]
				s := g.replicas[0].host.rows[row.Service].service
				moving := slices.ContainsFunc(slices.Collect(maps.Values(p.moving)), func(m *playedMove) bool { return m.row == row })
				if step > 300 && s != nil && s.retainedBytes > 0 && !row.Deleted && !moving {
					g.grant(diskspace.SmallOutcome, -1)
					p.entry(g)
					row.Deleted = true
					p.announce(row)
					for end := p.now.Add(2 * grid.OutcomeTTL); !s.stripped && p.now < end; p.entry(g) { // its clients' large outcomes expire first
						p.now = p.now.Add(10 * time.Second)
					}
				}
				p.entry(p.groups[p.IntN(len(p.groups))])
			}
			p.conclude()
			for _, g := range p.groups {
				for s := range g.replicas[0].host.services {
					if s.stripped {
						stripped++
					}
				}
			}
		})
	}
	if t.Log(stripped, "services were stripped"); stripped == 0 {
		t.Fail()
	}
}

const playGroups, playServices = 3, 5

type play struct {
	*rand.Rand
	t       *testing.T
	limits  *limits.Set
	now     grid.Time
	groups  []*twins
	rows    []*control.Row
	moving  map[uint64]*playedMove
	moves   uint64
	retired uint32
	numbers map[[2]uint64]uint64 // of the clients' calls, by service and session
	broken  bool                 // timers' and outcomes' handlers trap
	calm    bool
	tenants *playedTenants // or nil: see twins_tenants_test.go
}

type playedMove struct {
	row         *control.Row
	destination uint32
}

// twins are the replicas of a group. The first never restarts, the second follows, and the third
// runs its shards side by side.
type twins struct {
	id           grid.GroupID
	replicas     [3]twin
	inbox        [grid.Registry + 1][][]byte // slices that it has yet to take
	taken        [grid.Registry + 1]uint64
	observations control.Observations // for its next entry
	calls        []byte
	tasks        *Tasks
	skew         time.Duration
	downTill     grid.Time
	wake         grid.Time
}

type twin struct {
	store   *store.Store
	machine *machine.Machine
	host    *Host
}

func newPlay(t *testing.T, seed uint64) *play { return newPlayOf(t, seed, nil) }

func newPlayOf(t *testing.T, seed uint64, tenants *playedTenants) *play {
	p := &play{tenants: tenants, Rand: rand.New(rand.NewPCG(seed, 0)), t: t, now: grid.Time(100 * time.Hour), moving: map[uint64]*playedMove{}, numbers: map[[2]uint64]uint64{}}
	p.limits = limits.NewCoverage().NewSet(func(spec limits.Spec) int64 {
		drawn := strings.HasPrefix(spec.Name, "Host.") || strings.HasPrefix(spec.Name, "Machine.") || spec.Name == "Move.HeldCopyBytes"
		if !drawn || p.IntN(4) > 0 || strings.Contains(spec.Name, "Module") {
			return spec.Most
		}
		return spec.Least << p.IntN(bits.Len64(uint64(spec.Most/spec.Least)))
	})
	// No handler is to fail for good, and every move goes through the log.
	l := &p.limits.Host
	l.MaxEffectBytes.Set(1 << 20)
	l.MaxEffects.Set(8)
	l.MaxNoteBytes.Set(100)
	l.MaxTimerBytes.Set(100)
	l.MaxSavedBytes.Set(max(l.MaxSavedBytes.Get(), 16<<10))
	l.TaskWork.Set(time.Microsecond << p.IntN(11))
	l.WaitingBytes.Set(1 << (10 + p.IntN(8)))
	l.ReserveBytes.Set(256 << p.IntN(4))
	l.DefaultWork.Set(time.Microsecond << p.IntN(6))
	if seed%2 == 0 { // handlers run on trial
		l.Crowd.Set(1)
		l.LongStep.Set(20 * time.Microsecond << (seed / 2 % 3))
	}
	p.limits.Move.SmallBytes.Set(1 << 30)
	hash := sha256.Sum256([]byte("code"))
	for id := range grid.GroupID(playGroups) {
		g := &twins{id: id, tasks: new(Tasks)}
		for i := range g.replicas {
			s, err := store.Open(vfs.NewMem(), "state", store.Options{CacheBytes: 1 << (24 - 5*i), BlockCacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
			p.check(err)
			t.Cleanup(func() { s.Close() })
			g.replicas[i].store = s
			p.open(g, &g.replicas[i])
		}
		p.groups = append(p.groups, g)
	}
	p.tellAll(&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: []byte("code")}}})
	for id := range uint32(playServices) {
		p.rows = append(p.rows, &control.Row{Service: id + 1, Address: fmt.Sprint(id + 1), Owner: id % playGroups, Epoch: 1, Module: hash[:]})
		if tenants != nil {
			p.placeTenant(p.rows[id])
		}
		p.announce(p.rows[id])
	}
	p.calm = true
	for _, g := range p.groups {
		p.entry(g)
	}
	p.calm = false
	return p
}

func (p *play) check(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

func (p *play) open(g *twins, r *twin) {
	var err error
	r.machine, err = machine.Open(g.id, r.store, &p.limits.Shared, func(env *machine.Env, saved []byte) (_ machine.Logic, err error) {
		r.host, err = Load(env, saved, func([]byte) (sandbox.Program, error) { return p, nil })
		return r.host, err
	})
	p.check(err)
	if r.machine.Lead(r != &g.replicas[1]); r == &g.replicas[2] {
		r.host.Use(Parallelism{Spread: func(n int, job func(int)) {
			var all sync.WaitGroup
			for i := range n {
				all.Go(func() { job(i) })
			}
			all.Wait()
		}})
	}
}

func (p *play) tell(group uint32, m *control.Message) {
	inbox := &p.groups[group].inbox[grid.Registry]
	*inbox = append(*inbox, wire.Bytes(nil, m.Encode()))
}

func (p *play) tellAll(m *control.Message) {
	for group := range uint32(playGroups) {
		p.tell(group, m)
	}
}

func (p *play) announce(row *control.Row) {
	p.tellAll(&control.Message{Kind: &control.Message_Rows{Rows: &control.Rows{Rows: []*control.Row{row}}}})
}

func (p *play) abort(move uint64) {
	if m := p.moving[move]; m != nil {
		delete(p.moving, move)
		p.tellAll(&control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: move}}})
	}
}

// register is the registry's part.
func (p *play) register(from uint32, message *control.Message) {
	if p.tenants != nil {
		p.registerTenants(from, message)
	}
	switch k := message.Kind.(type) {
	case *control.Message_Begun:
		if m := p.moving[k.Begun.Move]; m != nil {
			p.tell(m.destination, &control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: k.Begun.Move, Service: m.row.Service, Source: from}}})
		}
	case *control.Message_Failed:
		if strings.Contains(k.Failed.Reason, "digest") {
			p.t.Fatal(k.Failed.Reason)
		}
		p.abort(k.Failed.Move)
	case *control.Message_Prepared:
		if m := p.moving[k.Prepared.Move]; m != nil && p.IntN(5) > 0 {
			delete(p.moving, k.Prepared.Move)
			m.row.Owner, m.row.Epoch, m.row.Move = m.destination, m.row.Epoch+1, k.Prepared.Move
			p.announce(m.row)
			m.row.Move = 0
		}
		p.abort(k.Prepared.Move)
	case *control.Message_Flush:
		for group := range uint32(playGroups) {
			flush := &control.Flush{Asker: from}
			if group == from {
				flush.Groups = []uint32{0, 1, 2}
			}
			p.tell(group, &control.Message{Kind: &control.Message_Flush{Flush: flush}})
		}
	}
}

func (p *play) disturb() {
	g, row := p.groups[p.IntN(playGroups)], p.rows[p.IntN(playServices)]
	moving := false
	for _, m := range p.moving {
		moving = moving || m.row == row
	}
	p.now = p.now.Add(time.Duration(p.Int64N(1 << (10 + p.IntN(19)))))
	switch n := p.IntN(1000); {
	case n < 300:
		g, session := p.groups[row.Owner], p.Uint64N(1+uint64(len(p.numbers))/2)
		id := [2]uint64{uint64(row.Service), session}
		p.numbers[id] += p.Uint64N(2)
		c := grid.ClientCall{
			To: grid.ServiceID(row.Service), Epoch: grid.Epoch(row.Epoch), Session: grid.SessionID{session << 60, session}, Number: max(1, p.numbers[id]),
			FirstSent: p.now.Add(g.skew), Method: []byte("do"), Body: drawErrand(p.Rand, 3).append(nil),
		}
		if p.IntN(4) == 0 {
			c.Received = c.Number - 1
		}
		g.calls = wire.Bytes(g.calls, c.Append(nil))
	case n < 340 && !moving:
		p.moves++
		m := &playedMove{row, (row.Owner + 1 + p.Uint32N(playGroups-1)) % playGroups}
		p.moving[p.moves] = m
		p.tell(row.Owner, &control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: p.moves, Service: row.Service, Destination: m.destination, GivesWay: p.moves%2 == 0}}})
	case n < 360:
		p.broken = p.IntN(3) == 0
	case n < 400:
		ranks := [...]diskspace.Rank{diskspace.Growth, diskspace.Write, diskspace.LargeReply, 1000, 1000, 1000}
		g.grant(ranks[p.IntN(len(ranks))], p.Int64N(20000)-10000)
	case n < 408:
		p.retired++
		p.tellAll(&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: playGroups + p.retired, Dead: true}}})
	case n < 410 && !moving && row.Service <= 2:
		row.Deleted = true
		p.announce(row)
	case n < 415:
		g.skew = time.Duration(p.Int64N(int64(40 * time.Second)))
	case n < 425:
		g.downTill = p.now.Add(time.Duration(p.Int64N(int64(3 * time.Second))))
	case n < 428:
		p.now = p.now.Add(time.Duration(p.Int64N(int64(4 * time.Minute))))
	case n < 438:
		g.observations.Overtime = []*control.Overtime{{Service: row.Service, Nanos: p.Int64N(int64(30 * time.Millisecond)), Factor: 2}}
	case n < 460:
		g.observations.StoreBehind = true
	}
}

func (g *twins) grant(rank diskspace.Rank, spare int64) {
	const reserve = 4 << 20
	limit := g.replicas[0].host.disk.Written + spare - diskspace.Usage{Reserve: reserve}.Spare(rank)
	g.observations.Disk = &control.DiskCredit{Limit: limit, Reserve: reserve}
}

// idle reports whether no leader would make an entry.
func (g *twins) idle(now grid.Time) bool {
	news := slices.ContainsFunc(g.inbox[:], func(waiting [][]byte) bool { return len(waiting) > 0 })
	return now < g.wake && !news && g.observations.Disk == nil && !g.replicas[0].host.departures.WantsToFreeze() &&
		g.replicas[0].machine.StreamBytes()+len(g.calls)+len(g.tasks.Checks) == 0
}

// entry has a group's twins apply one with some of what waits for them.
func (p *play) entry(g *twins) {
	if p.now < g.downTill || p.calm && g.idle(p.now) {
		return
	}
	in := machine.Inputs{}.Calls(g.calls)
	for _, from := range [...]grid.GroupID{grid.Registry, 0, 1, 2} {
		for len(g.inbox[from]) > 0 && (p.calm || p.IntN(4) > 0) {
			g.taken[from]++
			in, g.inbox[from] = in.Slice(from, g.taken[from], g.inbox[from][0]), g.inbox[from][1:]
		}
		if from == grid.Registry {
			in = in.Ack(from, g.replicas[0].host.env.Streams.Mark(from))
		} else if from != g.id && (p.calm || p.IntN(4) > 0) {
			in = in.Ack(from, p.groups[from].taken[g.id])
		}
	}
	observations, wall := &g.observations, int64(p.now.Add(g.skew))
	observations.Wall, observations.Reachable = &wall, []uint32{0, 1, 2, uint32(grid.Registry)}
	if p.calm || p.IntN(2) == 0 {
		observations.WorkMicros = 3000
	}
	if p.calm || p.IntN(3) == 0 {
		observations.MayFreeze = g.replicas[0].host.departures.WantsToFreeze()
	}
	for _, check := range g.tasks.Checks {
		observations.Verified = append(observations.Verified, uint64(check.Move))
	}
	data := machine.Entry(p.now, observations, in)
	g.calls, g.observations = nil, control.Observations{}

	var outputs [len(g.replicas)]machine.Output
	for i := range g.replicas {
		r := &g.replicas[i]
		for move, a := range r.host.arrivals.All() {
			if a.State == movestate.Prepared {
				r.host.arrivals.Verified(move, true)
			}
		}
		entry, err := machine.OpenEntry(data)
		p.check(err)
		outputs[i], err = r.machine.Apply(entry)
		p.check(err)
		sameFrames := i == 1 || slices.EqualFunc(outputs[0].Frames, outputs[i].Frames, func(a, b machine.Frame) bool { return bytes.Equal(a.Data, b.Data) })
		if r.machine.StateHash() != g.replicas[0].machine.StateHash() || !sameFrames || r.describe() != g.replicas[0].describe() {
			p.t.Fatalf("twin %d of group %d differs after entry %d:\n%s\n%s", i, g.id, r.machine.Index(), g.replicas[0].describe(), r.describe())
		}
		if i > 0 && !p.calm && p.IntN(40/i/i) == 0 || i == 1 && p.tenants != nil {
			c := r.machine.Cut()
			p.check(c.Write())
			r.store.Finish(c)
			p.checkSums(r)
			p.open(g, r)
		} else if i > 0 && p.IntN(20) == 0 {
			r.host.Tidy()
		}
	}
	g.wake = outputs[0].Wake
	if tasks := g.replicas[0].host.Tasks(); tasks != nil {
		g.tasks = tasks
	}
	for _, u := range outputs[0].Streams {
		for _, slice := range u.Slices {
			if u.Peer != grid.Registry {
				p.groups[u.Peer].inbox[g.id] = append(p.groups[u.Peer].inbox[g.id], slice.Data)
				continue
			}
			for r := wire.Read(slice.Data); r.More(); {
				m, err := control.Decode(r.Bytes())
				p.check(err)
				p.register(uint32(g.id), m)
			}
		}
	}
}

// describe returns what the state hash doesn't cover, much of which is derived anew after a restart.
func (r *twin) describe() string {
	h := r.host
	b := fmt.Appendln(nil, h.disk, h.waitingMemory(), h.recordPool(), h.unansweredPool(), h.stranded, h.overrun, h.slowUntil, h.condemned, h.overflows, control.Append(nil, h.doubts.save()))
	for s := range h.services {
		b = fmt.Appendf(b, "%x", s.head.appendValue(nil))
		b = fmt.Appendln(b, "", s.id, s.debt, s.inTurns, s.wokenTurns, s.mail.Bytes(), s.outgoing.Unanswered(), s.account.Held(budgets.Timers), s.tickets.ForClients(), s.timers.Failed(), s.account.Held(budgets.Retries), s.retries.BodyBytes(),
			s.account.Total(), s.nextTimer(), s.nextRetry(), s.conduct, s.mail.OutcomeBytes(), s.mail.Bytes()-s.mail.ActiveBytes(), s.nextLook(), s.shard.mail.Lines, s.tickets.Plain())
	}
	return string(b)
}

func (p *play) checkSums(r *twin) {
	var stored, listed uint64
	r.store.Scan(keyspace.Overflow, nil, nil, func(_, _ []byte) bool { stored++; return true })
	for _, o := range r.host.overflows {
		listed += o.next - o.first
	}
	if stored != listed {
		p.t.Fatalf("the overflows list %d outcomes, and the store has %d", listed, stored)
	}
	if spilled, stubs := r.host.countSpilled(); spilled != stubs {
		p.t.Fatalf("%d messages are stowed, and %d have stubs", spilled, stubs)
	}
	for s := range r.host.services {
		var sum store.Sum
		var bytes [256]int64
		r.store.Scan(s.space, nil, nil, func(key, value []byte) bool {
			sum, bytes[key[0]] = sum.Plus(store.SumOf(key, value)), bytes[key[0]]+int64(len(key)+len(value))
			return true
		})
		counted := [...]int64{s.retainedBytes, s.Overdue.Bytes, s.Watermarks.Bytes}
		if stored := [...]int64{bytes[record.TagRetained], bytes[record.TagOverdue], bytes[record.TagWatermark] + bytes[record.TagWatermarkOrder]}; counted != stored && (s.deleted == s.buried || s.stripped) {
			p.t.Fatalf("service %d counts %v bytes of copies, shelved outcomes and marks, and has %v", s.id, counted, stored)
		}
		if sum != s.sum {
			p.t.Fatalf("service %d has the sum %v, and its space adds up to %v", s.id, s.sum, sum)
		}
	}
}

// conclude ends the trouble, and waits for every call to have been heard of, and every copy of an outcome and deleted service to have been freed.
func (p *play) conclude() {
	p.calm, p.broken = true, false
	for _, g := range p.groups {
		g.grant(1<<20, 0)
	}
	for end := p.now.Add(50 * time.Minute); ; {
		var left []string
		next := p.now.Add(500 * time.Millisecond)
		for _, g := range p.groups {
			if g.wake > p.now {
				next = min(next, g.wake)
			}
		}
		p.now = next
		for _, g := range p.groups {
			p.entry(g)
			h := g.replicas[0].host
			for s := range h.services {
				owed := 0
				h.env.Store.Scan(s.space, []byte{record.TagData, 'o'}, []byte{record.TagData, 'o' + 1}, func(_, _ []byte) bool { owed++; return true })
				if counts := [...]int{owed, s.outgoing.Len(), s.retries.Len(), s.timers.Len(), s.tickets.Len(), s.mail.Services.Len(), s.mail.Bytes() - s.mail.ActiveBytes(), int(s.retainedBytes)}; counts != [len(counts)]int{} || s.deleted != s.buried {
					left = append(left, fmt.Sprint("service ", s.id, counts, h.stuck(nil)))
				}
			}
		}
		if len(left)+len(p.moving) == 0 {
			return
		} else if p.now > end {
			p.t.Fatalf("%d moves are left, and %q", len(p.moving), left)
		}
	}
}

// An errand says what a call is to do.
type errand struct{ how, replyBytes, depth uint64 }

const (
	replyAtOnce = iota
	replyAfterCall
	replyAfterTimer
	forget
	rejectIt
)

func drawErrand(r *rand.Rand, depth uint64) errand {
	return errand{r.Uint64N(12) / 2 % (rejectIt + 1), 1 << min(r.IntN(20), 13), depth}
}

func (e errand) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, e.how), e.replyBytes), e.depth)
}

func readErrand(r *wire.Reader) errand { return errand{r.Uint(), r.Uint(), r.Uint()} }

// Run is every service's handler. It stores a key for each outcome and timer that it waits for.
func (p *play) Run(h sandbox.Host, m *sandbox.Message, allowed int64) (int64, error) {
	random := rand.New(rand.NewPCG(m.Seed, 0))
	if p.tenants != nil {
		return runAtRandom(h, m, allowed, random)
	}
	fuel := sandbox.FuelPerMicrosecond * int64(1+random.IntN(100))
	if fuel > allowed {
		_ = h.Put([]byte("latest"), nil)
		return allowed, sandbox.ErrOutOfFuel
	}
	if m.Kind == sandbox.KindCall {
		return fuel, p.runErrand(h, m, random)
	}
	if p.broken {
		return fuel, sandbox.ErrTrap
	} else if string(m.Method) == "give up" {
		return fuel, nil
	}
	r := wire.Read(m.Context)
	if m.Kind != sandbox.KindOutcome {
		r = wire.Read(m.Body)
	}
	key, asked, ticket, replyBytes := r.Bytes(), readErrand(&r), r.Uint(), r.Uint()
	if m.Kind == sandbox.KindTimeout {
		r = wire.Read(m.Context)
		ticket = r.Fixed()
	}
	if _, waits := h.Get(key); !waits {
		p.t.Errorf("%s has heard twice", m.Self)
	}
	if m.Kind == sandbox.KindOutcome {
		deleted := p.rows[m.Caller[0]-'1'].Deleted
		if m.Status == sandbox.Lost || bytes.Contains(m.Body, []byte(budgets.ErrNoRoomToReply.Error())) || m.Status == sandbox.NoReply && asked.how != forget && !deleted || m.Status == sandbox.Replied && uint64(len(m.Body)) != asked.replyBytes {
			p.t.Errorf("%s asked %s for %v, and has heard status %d with %d bytes", m.Self, m.Caller, asked, m.Status, len(m.Body))
		}
	}
	err := errors.Join(h.Delete(key), h.Put([]byte("latest"), m.Body[:len(m.Body)/64]))
	if err == nil && ticket != 0 {
		if err = h.ReplyTo(ticket, make([]byte, replyBytes)); err == sandbox.ErrNoTicket {
			p.t.Errorf("the ticket of %s has not waited for a handler of kind %d", m.Self, m.Kind)
			err = nil
		}
	}
	return fuel, err
}

func (p *play) runErrand(h sandbox.Host, m *sandbox.Message, random *rand.Rand) (err error) {
	r := wire.Read(m.Body)
	e, ticket := readErrand(&r), uint64(0)
	if e.depth == 0 && e.how == replyAfterCall {
		e.how = replyAtOnce
	}
	timesOut := e.how == replyAfterTimer && m.Seed>>32%2 == 0
	switch {
	case e.how == rejectIt:
		return sandbox.Reject("as asked")
	case e.how == replyAtOnce:
		err = h.Reply(make([]byte, e.replyBytes))
	case e.how == forget && m.Caller != "": // a client's ticket ends once that has left
		_, err = h.DeferUntil(m.Now+int64(2*time.Minute), []byte("give up"), nil)
	case !timesOut:
		ticket, err = h.Defer()
	}
	note := func(asked errand, owes bool) []byte {
		key, owed := wire.Fixed([]byte{'o'}, random.Uint64()), uint64(0)
		if err = errors.Join(err, h.Put(key, nil)); owes {
			owed = ticket
		}
		return wire.Uint(wire.Uint(asked.append(wire.Bytes(nil, key)), owed), e.replyBytes)
	}
	if e.how == replyAfterTimer {
		body := note(errand{}, true)
		at := m.Now + random.Int64N(2)*int64(time.Second)
		if timesOut {
			_, refused := h.DeferUntil(at, []byte("fire"), body)
			err = errors.Join(err, refused)
		} else {
			err = errors.Join(err, h.SetTimer(body[:10], at, []byte("fire"), body))
		}
	}
	for i := range min(e.depth, 1+random.Uint64N(3)) {
		next := drawErrand(random, e.depth-1)
		context := note(next, i == 0 && e.how == replyAfterCall)
		err = errors.Join(err, h.Call(fmt.Append(nil, 1+random.IntN(playServices)), []byte("do"), next.append(nil), []byte("heard"), context, 0))
	}
	return err
}
