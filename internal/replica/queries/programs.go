package queries

import (
	"slices"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	hostprograms "meridian/internal/statemachine/host/programs"
)

// programs holds one instance of each module that queries have lately used. They are not the host's, so no entry waits for one,
// and a query needs no entry to have its module loaded.
type programs struct {
	cfg    *Config
	lane   world.Lane
	loader world.Lane // made for the first module
	loaded func()

	byHash   map[[32]byte]*program
	all      []*program // that are ready
	inUse    *program
	bytes    int
	sweeping bool
}

type program struct {
	sandbox.Program // nil until it is ready
	hash            [32]byte
	bytes           int
	usedAt          time.Duration
}

const (
	// idleTime is how long an instance is kept with no query.
	idleTime = time.Minute
	// leastBytes is what each counts for at least, since each also takes address space and mappings.
	leastBytes = 1 << 20
)

// find returns nil if the module has yet to be loaded, and then has that done. The machine lane must be kept out.
func (ps *programs) find(hash [32]byte, h *host.Host) *program {
	p := ps.byHash[hash]
	if p == nil {
		p = &program{hash: hash}
		ps.byHash[hash] = p
		ps.open(p, h)
	}
	if p.Program == nil {
		return nil
	}
	p.usedAt, ps.inUse = ps.cfg.World.Elapsed(), p
	return p
}

func (ps *programs) open(p *program, h *host.Host) {
	if ps.loader == nil {
		ps.loader = ps.cfg.World.NewLane("query modules", world.Background)
	}
	ps.loader.Do(func() {
		template := h.Programs().Template(p.hash)
		if template == nil && ps.cfg.Cached != nil {
			template = ps.cfg.Cached(p.hash)
		}
		if template == nil {
			ps.lane.Do(func() { ps.compile(p) })
		} else {
			ps.make(p, template.NewInstance)
		}
	})
}

func (ps *programs) compile(p *program) {
	var code []byte
	ps.cfg.Guard.enter()
	if h := ps.cfg.State().Host; h != nil {
		code = h.Modules().Code(p.hash)
	}
	ps.cfg.Guard.leave()
	ps.loader.Do(func() {
		ps.make(p, func() (sandbox.Program, error) { return hostprograms.Compile(p.hash, code, ps.cfg.Load) })
	})
}

// make runs on the loader's lane. After a failure the module's queries go to other replicas, and it is tried again later.
func (ps *programs) make(p *program, newInstance func() (sandbox.Program, error)) {
	instance, err := newInstance()
	if err != nil {
		ps.lane.After(ps.cfg.Limits.Queries.MaxWait.Get(), func() { delete(ps.byHash, p.hash) })
		return
	}
	ps.lane.Do(func() {
		p.Program, p.usedAt, ps.all = instance, ps.cfg.World.Elapsed(), append(ps.all, p)
		ps.sweepLater()
		ps.loaded()
	})
}

// used follows a turn, which may have made an instance larger, or unfit.
func (ps *programs) used(p *program) {
	bytes := leastBytes
	if resident, ok := p.Program.(sandbox.Resident); ok {
		own, _ := resident.Bytes()
		bytes = max(bytes, own)
	}
	p.bytes, ps.bytes, ps.inUse = bytes, ps.bytes+bytes-p.bytes, nil
	if sandbox.TroubleOf(p.Program) != nil {
		ps.drop(p)
		return
	}
	for ps.cfg.Limits.Queries.ProgramBytes.Exceeded(ps.bytes - p.bytes) {
		var oldest *program
		for _, other := range ps.all {
			if other != p && other.bytes > 0 && (oldest == nil || other.usedAt < oldest.usedAt) {
				oldest = other
			}
		}
		ps.drop(oldest)
	}
}

func (ps *programs) drop(p *program) {
	delete(ps.byHash, p.hash)
	ps.all, ps.bytes = slices.DeleteFunc(ps.all, func(other *program) bool { return other == p }), ps.bytes-p.bytes
	if resident, ok := p.Program.(sandbox.Resident); ok {
		resident.Close()
	}
}

func (ps *programs) sweepLater() {
	if ps.sweeping || len(ps.all) == 0 {
		return
	}
	ps.sweeping = true
	ps.lane.After(idleTime, func() {
		for _, p := range slices.Clone(ps.all) {
			if p != ps.inUse && ps.cfg.World.Elapsed()-p.usedAt >= idleTime {
				ps.drop(p)
			}
		}
		ps.sweeping = false
		ps.sweepLater()
	})
}
