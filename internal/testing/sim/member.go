package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/upgrade"
)

// A member is the machine of one replica. It outlasts the replica's lives.
type member struct {
	s             *simulation
	group         *group
	id            grid.NodeID
	disk          *simdisk.Disk
	hardware      simworld.Hardware
	tuning        replica.Tuning
	backup        *simdisk.Image // an old copy of the disk
	compiled      moduleCache
	onCached      func(hash [32]byte) // for a scenario that watches what it opens
	compilerFails bool

	installed, backedUp installation   // on the disk, and on the backup
	agent               *upgrade.Agent // of its last life
	convertsWrongly     bool           // the next time
	inheritsWrongly     bool           // a scenario has changed its own spaces, which the next build will notice

	memory    replica.Memory // of its process
	life      *simworld.Life // nil while it is down
	replica   *replica.Replica
	stop      atomic.Pointer[error] // what this life has passed to Stopped
	applied   uint64                // the last entry that it has run, and knows to be committed
	executed  uint64
	tentative []execution // those between
	drafts    []draft
	begun     callID // by the handler that is running, if that is a call's
	timings   []timing
	attempts  []attemptRun
	held      held

	regain func() // undoes its loss; nil unless it is lost for good

	wasReady bool // in this life
	admitted bool // it has counted toward commits, in this life
	steady   bool // its log has caught up, in this life
	spoiled  bool // its disk was wiped, rewound or damaged, and it has not been ready since
	doomed   bool // a fault is set to end this life
	excused  bool // a fault gives this life cause to stop
	stray    stray

	closedSound bool // its process has closed it while it was ready and its disk sound, so it must count when it is opened

	everSpoiled  bool // so damage may still be found anywhere in its state
	reserveTaken bool // by a fault, so that even the log may find the disk full
}

// stray follows a replica that has been made to diverge, until it agrees with its peers again.
type stray struct {
	armed        bool   // its next handler will write a wrong value
	stubborn     bool   // and again whenever it runs that entry
	since        uint64 // the index by which it had; 0 if it agrees
	index, trace uint64 // the last that it has applied
}

// raves reports whether its handlers make calls that its group doesn't, so that what they say of those means nothing.
func (m *member) raves() bool { return m.s.setup.swayed && m.stray.since != 0 }

// disarm spares a replica that has yet to diverge.
func (m *member) disarm() {
	if m.stray.armed {
		m.stray = stray{}
	}
}

func (m *member) config() replica.Config {
	return replica.Config{
		Self: m.id, Replicas: m.s.setup.sizeOf(m.id.Group), Sizes: m.s.knownSizes(), OldDisks: m.group.oldDisks,
		Zone: m.s.setup.zoneOf(m.id), Preferred: m.s.setup.preferred(m.id),
		FS: m.disk.Mount(), Ballast: m.ballast(), UnrankedCompactions: true, Lockstep: m.s.lockstep(), Dir: simdisk.Dir, Load: m.compile, Cached: m.cached, Log: m.logger(),
		Tuning: m.tuning, Limits: m.s.newLimits(), Memory: &m.memory,
		Upgrade: m.agent, Formats: m.installed.build.set(), Convert: m.convert, Reloads: m.s.setup.reloads && m.id.Index == 1,
		AuditsDeltas: true,
		Secret:       m.secret(),
		Observer:     m,
		Event:        m.event,
		NewStopwatch: func() host.Stopwatch { return stopwatch{m.s} },
		Stopped: func(err error) {
			m.stop.Store(&err)
			m.s.stopped.Store(true)
		},
	}
}

// A stopwatch finds that steps take no time, as they do here, but for a hitch now and then, or a handler that dawdles.
type stopwatch struct{ s *simulation }

func (w stopwatch) Start() { w.s.unclocked = 0 }
func (stopwatch) Stop()    {}

func (w stopwatch) Lap(time.Duration) time.Duration {
	if took := w.s.unclocked; took > 0 {
		w.s.unclocked = 0
		return took
	}
	if chance := w.s.setup.hitches; chance == 0 || !w.s.Chance(chance) {
		return 0
	}
	return w.s.Between(time.Millisecond, 200*time.Millisecond)
}

func (m *member) load(code []byte) (sandbox.Program, error) {
	program, ok := testservice.Load(code, m)
	switch {
	case !ok:
		return m.s.load(code)
	case m.hardware.Pace > 0:
		program = paced{program, m}
	case m.s.wrap != nil:
		program = m.s.wrap(program)
	case m.s.setup.wide != nil:
		program = watched{program, m}
	}
	return &retractable{Program: program, m: m}, nil
}

// A paced program takes time on its member's machine.
type paced struct {
	sandbox.Program
	m *member
}

func (p paced) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	used, err := p.Program.Run(h, m, fuel)
	p.m.s.Spend(time.Duration(p.m.hardware.Pace*float64(used/sandbox.FuelPerMicrosecond)) * time.Microsecond)
	return used, err
}

func (m *member) running() bool { return m.life != nil && !m.life.Ended() }

// start begins a life, unless one is under way or the machine is lost.
func (m *member) start() {
	if m.life != nil || m.lost() {
		return
	}
	m.s.say("%v starts", m.id)
	m.stop.Store(nil)
	m.everSpoiled = m.everSpoiled || m.spoiled
	life := m.s.NewLife(m.id, &m.hardware)
	m.agent = m.s.newAgent(m.id, life, &m.installed, m.exec)
	r, err := replica.Open(m.config(), life)
	if err != nil {
		life.End()
		m.stoppedBy(err)
		return
	}
	if index := r.Health().Checkpoint; machine.FirstIndex < index && index < m.agent.View().Since {
		m.s.fail("replica %v has opened an earlier build's checkpoint, from before the halt", m.id)
	}
	// servesWithout takes the replica's word for what its process remembers, so that word is checked here.
	if m.closedSound && !m.steady && !m.spoiled && !m.s.diskShort {
		m.s.fail("replica %v doesn't count, though its process has only closed it and opened it again", m.id)
	}
	m.life, m.replica, m.wasReady, m.applied, m.closedSound = life, r, false, 0, false
	m.executed, m.tentative = 0, nil
	life.AfterStep, m.held.diskRead = m.observe, false
	if h := r.Holdings().Host; h != nil && m.s.origin != nil && len(m.group.committed.terms) == 0 {
		m.group.committed.offered = h.Departures().Offered() // a restored group serves those before its first entry
	}
	life.Listen(process{r, m.agent})
	m.awaitReady(life)
}

func (m *member) awaitReady(life *simworld.Life) {
	m.s.After(20*time.Millisecond, func() {
		switch {
		case life.Ended():
		case m.replica.Health().Ready:
			m.s.say("%v is ready", m.id)
			m.wasReady, m.spoiled = true, false
			m.observe()
		default:
			m.awaitReady(life)
		}
	})
}

// end ends the process. To be a crash, it must follow one of the disk.
func (m *member) end() {
	m.endLife()
	m.memory, m.closedSound = replica.Memory{}, false
}

// endLife closes the replica, if it is open.
func (m *member) endLife() {
	if m.life == nil {
		return
	}
	m.life.End()
	_ = m.replica.Close() // a replica whose disk has failed may say so again
	m.life, m.replica, m.disk.BeforeSync = nil, nil, nil
	m.wasReady, m.admitted, m.steady, m.doomed = false, false, false, false
	m.disarm()
}

// kill is the death of the process, which its peers soon hear of.
func (m *member) kill() {
	if m.running() {
		m.disk.Kill()
		m.s.hangUp(m.id)
	}
	m.end()
}

// cutPower is the death of the machine, which nobody hears of.
func (m *member) cutPower() {
	clear(m.compiled)
	m.disk.PowerCut(m.s.Rand)
	m.end()
}

// A cappedBallast refuses to grow beyond a size.
type cappedBallast struct {
	diskspace.Ballast
	most int64
}

func (b cappedBallast) Resize(bytes int64) error {
	if bytes > b.most {
		return syscall.ENOSPC
	}
	return b.Ballast.Resize(bytes)
}

func (m *member) ballast() diskspace.Ballast {
	if m.s.setup.noClaims {
		return cappedBallast{m.disk.Ballast(), crampedReserve}
	}
	return m.disk.Ballast()
}

// crampedReserve is one that a scenario can use up.
const crampedReserve = 1 << 20

// fill leaves the disk with so many bytes free, and so many thirty-seconds of what its reserve holds.
func (m *member) fill(free uint64, thirtySeconds int64) {
	ballast := m.disk.Ballast()
	_ = ballast.Resize(ballast.Size() / 32 * thirtySeconds) // freeing never fails
	m.disk.SetFree(free)
	m.s.diskShort, m.group.diskShort = true, true
	m.reserveTaken = m.reserveTaken || thirtySeconds < 32 || ballast.Size() == 0
}

// reopenStopped does for each replica that has called Stopped what a real node does.
func (s *simulation) reopenStopped() {
	s.stopped.Store(false)
	for _, m := range s.members() {
		if err := m.stop.Swap(nil); err != nil && m.running() {
			m.endLife()
			m.stoppedBy(*err)
		}
	}
}

func (m *member) stoppedBy(err error) {
	m.s.say("%v has stopped: %v", m.id, err)
	m.s.count("replica stopped itself")
	full := m.reserveTaken && errors.Is(err, diskspace.ErrNoSpace)
	if errors.Is(err, replica.ErrFormat) || !m.excused && !m.spoiled && !full {
		m.s.fail("replica %v stopped for no fault of its own: %w", m.id, err)
	}
	m.excused = false
	m.s.After(m.s.Between(10*time.Millisecond, time.Second), m.start)
}

// agrees reports whether the replica has not diverged, or has been rebuilt since.
func (m *member) agrees() bool {
	if trace, ok := m.group.traces[m.stray.index]; ok && trace == m.stray.trace && m.stray.index >= m.stray.since && m.stray.since != 0 {
		m.s.count("diverged replica agrees again")
		m.stray = stray{}
	}
	return m.stray.since == 0 && !m.stray.armed
}

func (m *member) event(name string) {
	if opening := m.life == nil; opening || m.running() {
		m.s.say("%v: %s", m.id, name)
		m.s.count("event: " + name)
		m.admitted = m.admitted || name == "admitted"
		m.steady = m.steady || name == "log caught up" || name == "log remembered"
		if name == "wrong digest" && !m.s.hasDivergedSource(m.group) {
			m.s.fail("a copy on replica %v did not match its digest, though nothing from its sources was forged", m.id)
		}
		if name == "damaged state set aside" && !m.everSpoiled {
			m.s.fail("replica %v has given up its whole state, though at most a copy in it was damaged", m.id)
		}
		if name == "wrong state refused" && !m.group.wrongState {
			m.s.fail("replica %v has refused a peer's state, though nothing has changed one behind its checksums", m.id)
		}
		m.checkNothingForged(name)
		m.followDelta(name)
		m.s.aimAtRollout(m, name)
		m.s.loseAt(m.group, name)
		m.s.offerEvent(m.group, m.s.reached["event: "+name])
	}
}

// hasDivergedSource reports whether a group has had a move from one whose frames were forged. A copy that doesn't
// match only aborts its move, which breaks no promise. But a divergence alone must not spoil one.
func (s *simulation) hasDivergedSource(g *group) bool {
	for _, move := range s.watch.moves {
		if move.destination == g.id && s.group(move.source).diverged {
			return true
		}
	}
	return false
}

// ask puts a question to the replica directly. The report is nil if there is none within a second.
func (m *member) ask(q *control.Question) (report *control.Report) {
	if m.running() {
		m.replica.Ask(q, func(r *control.Report) { report = proto.CloneOf(r) })
		for deadline := m.s.Now() + time.Second; report == nil && m.s.Now() < deadline; {
			m.s.pass(200 * time.Microsecond)
		}
	}
	return report
}

// A draft is a line that a handler has written in an entry that the replica may yet abandon.
type draft struct {
	step    uint64 // of the universe
	service string
	head    testservice.Mark
	call    callID
}

// Wrote implements testservice.Observer.
func (m *member) Wrote(service string, head testservice.Mark) {
	m.drafts = append(m.drafts, draft{m.s.Steps(), service, head, m.begun})
}

// checkLines catches a fork in the act, even in a service that is later deleted.
func (m *member) checkLines(drafts []draft) {
	for _, d := range drafts {
		id, here := lineID{d.service, d.head.Line}, authorship{m.id.Group, d.head}
		switch first, ok := m.s.lines[id]; {
		case m.s.lostLines[lostLine{id, here}]:
		case !ok && d.call != callID{} && m.s.handled[d.call] && m.s.isRevived(d.service):
			m.s.fail("promise 1: %s has run call %d from %s again after its revival", d.service, d.call.number, d.call.caller)
		case !ok:
			m.s.quotas.noteLinesUpTo(id)
			if m.s.lines[id], m.s.handled[d.call] = here, true; m.group.retired {
				m.s.stale[id] = true
			}
		case first != here:
			m.s.fail("promise 3: %s has forked: group %v wrote its line %d, and replica %v another", d.service, first.group, id.line, m.id)
		}
	}
}

// Alarm implements testservice.Observer.
func (m *member) Alarm(service, what string) {
	if m.running() && !m.raves() && m.stop.Load() == nil {
		m.s.fail("promise 3: %s on replica %v: %s", service, m.id, what)
	}
}

// Failed implements testservice.Observer. A full disk may put a timer or an outcome off, whose handler must then
// run later: the audit finds any that never did.
func (m *member) Failed(address string, kind sandbox.Kind, err error) {
	if errors.Is(err, errStumble) {
		m.s.count("timer or outcome put off by a trap")
	} else if kind != sandbox.KindOutcome && m.s.diskFull(err.Error()) {
		m.s.count("timer put off by a full disk")
	} else if m.s.diskFull(err.Error()) {
		m.s.count("outcome put off by a full disk")
	} else if loweredQuotaIn(address, err.Error()) != 0 {
		m.s.count("timer or outcome put off by a quota")
	} else if m.running() && m.stop.Load() == nil {
		m.s.fail("promise 1: %s lost an outcome or a timer, whose handler was stopped: %w", address, err)
	}
}

// Stray implements testservice.Observer. Replicas that diverge in the same entry do so alike, which is the hardest to outvote.
func (m *member) Stray() bool {
	if !m.stray.armed {
		return m.stray.stubborn && m.stray.since == m.executed+1
	}
	m.s.say("%v diverges after index %d", m.id, m.executed)
	m.s.count("replica diverged")
	m.stray = stray{since: m.executed + 1, stubborn: m.stray.stubborn}
	return true
}

func (m *member) logger() *slog.Logger {
	if m.s.log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(memberLog{m}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type memberLog struct{ m *member }

func (l memberLog) Write(line []byte) (int, error) {
	l.m.s.say("%v: %s", l.m.id, line[:len(line)-1])
	return len(line), nil
}

func (m *member) String() string {
	if m.lost() {
		return fmt.Sprintf("%v is lost", m.id)
	}
	if !m.running() {
		return fmt.Sprintf("%v is down", m.id)
	}
	h := m.replica.Health()
	return fmt.Sprintf("%v: %s, ready %t, term %d, commit %d, applied %d, checkpoint %d %s",
		m.id, h.Role, h.Ready, h.Term, h.Commit, h.Applied, h.Checkpoint, h.WaitingFor)
}
