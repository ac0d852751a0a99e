// Package modules keeps the code that a group has been given, and decides in the log which of it the replicas have loaded.
// It knows no service: the host says which modules are wanted, and when each was last used.
package modules

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/programs"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/machine"
)

// A Hash names a module.
type Hash = programs.Hash

// ToHash returns zero for no bytes.
func ToHash(b []byte) (hash Hash) {
	copy(hash[:], b)
	return hash
}

// A Table is a group's modules. Shards may read it during a round.
type Table struct {
	env    *machine.Env
	limits *limits.Host
	disk   *budgets.DiskCredit
	pool   *programs.Pool

	byHash    map[Hash]*Module
	in        [reloading + 1]int // how many are in each state
	bytes     int                // that those which are not unloaded count for
	budget    int                // as the operator has set it, or 0
	pinned    map[grid.MoveID]Hash
	compiling map[Hash]struct{}

	// These are this replica's own.
	changed bool
	Unloads uint64 // for the budget, since the host was loaded
}

// NewTable returns an empty table, which tells a pool what to keep.
func NewTable(env *machine.Env, disk *budgets.DiskCredit, pool *programs.Pool) Table {
	return Table{
		env: env, limits: &env.Limits.Host, disk: disk, pool: pool,
		byHash: map[Hash]*Module{}, pinned: map[grid.MoveID]Hash{}, compiling: map[Hash]struct{}{},
	}
}

func partKey(hash []byte, number int) []byte { return append(slices.Clone(hash), byte(number)) }

// IsPart reports whether a key of keyspace.Modules holds part of a module's code. The parts sort in order.
func IsPart(key, hash []byte) bool {
	return len(key) == len(hash)+1 && bytes.HasPrefix(key, hash)
}

// Add stores a module that the registry has sent, or a part of one. With the last it has the replicas compile it, or else refuses it.
func (t *Table) Add(given *control.Module, uses LastUses) {
	if len(given.Hash) != sha256.Size {
		return
	}
	hash, before := Hash(given.Hash), int(given.PartsBefore)
	stored := (before == 0 || t.hasPart(given.Hash, before-1)) && t.disk.MayGrowBy(len(given.Code))
	if stored {
		for i, part := range slices.Collect(slices.Chunk(given.Code, control.ModulePartBytes)) {
			t.env.Store.Set(keyspace.Modules, partKey(given.Hash, before+i), part)
		}
	} else if t.byHash[hash] == nil {
		t.erase(given.Hash)
	}
	if given.More {
		return
	} else if !stored {
		t.env.Note("module refused")
		t.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: given.Hash, Refused: true}}})
		return
	}
	if t.byHash[hash] == nil {
		m := &Module{hash: hash, codeBytes: before*control.ModulePartBytes + len(given.Code), since: t.env.Now, rank: t.env.Now}
		t.makeRoom(m.memory(), uses)
		t.add(m)
	}
	t.compiling[hash], t.changed = struct{}{}, true
}

func (t *Table) hasPart(hash []byte, number int) bool {
	_, found := t.env.Store.Get(keyspace.Modules, partKey(hash, number))
	return found
}

// erase frees a module's parts, which have no gap.
func (t *Table) erase(hash []byte) {
	for i := 0; t.hasPart(hash, i); i++ {
		t.env.Store.Unset(keyspace.Modules, partKey(hash, i))
	}
}

// Drop frees a module at the registry's order.
func (t *Table) Drop(hash []byte) {
	if len(hash) != sha256.Size {
		return
	}
	if m := t.byHash[Hash(hash)]; m != nil {
		t.env.Note("module dropped")
		for i := 0; i*control.ModulePartBytes < m.codeBytes; i++ {
			t.env.Store.Unset(keyspace.Modules, partKey(hash, i))
		}
		t.remove(m)
		delete(t.compiling, m.hash)
		t.changed = true
	} else {
		t.erase(hash) // it may have begun to come
	}
	t.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: hash}}})
}

// Observe acts on what the leader has heard from the replicas. It returns the modules that have been loaded again.
func (t *Table) Observe(observations *control.Observations) (reloaded []Hash) {
	for _, hash := range observations.Uncompiled {
		if len(hash) == sha256.Size && t.MayRun(Hash(hash)) {
			t.env.Note("module uncompiled")
			t.set(t.byHash[Hash(hash)], unloaded)
		}
	}
	for _, hash := range observations.Compiled {
		if len(hash) != sha256.Size {
			continue
		}
		if _, ok := t.compiling[Hash(hash)]; ok {
			delete(t.compiling, Hash(hash))
			t.changed = true
			if m := t.byHash[Hash(hash)]; m.state == reloading {
				t.set(m, loaded)
				reloaded = append(reloaded, m.hash)
			}
			t.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_ModuleReady{ModuleReady: &control.ModuleReady{Hash: hash}}})
		}
	}
	return reloaded
}

// TakeChanged reports, once, that the replicas' tasks may have changed.
func (t *Table) TakeChanged() (changed bool) {
	changed, t.changed = t.changed, false
	return changed
}

// Compiling returns, in order, the modules that the replicas are to compile or load.
func (t *Table) Compiling() []Hash {
	return slices.SortedFunc(maps.Keys(t.compiling), func(a, b Hash) int { return bytes.Compare(a[:], b[:]) })
}

// Len returns how many modules the group has.
func (t *Table) Len() int { return len(t.byHash) }

// WasGiven reports whether the group has a module's code.
func (t *Table) WasGiven(hash Hash) bool { return t.byHash[hash] != nil }

// Code returns a module that the group has been given.
func (t *Table) Code(hash Hash) []byte {
	var code bytes.Buffer
	if m := t.byHash[hash]; m != nil {
		code.Grow(m.codeBytes)
	}
	for i := 0; ; i++ {
		part, ok := t.env.Store.Get(keyspace.Modules, append(hash[:], byte(i)))
		if !ok {
			return code.Bytes()
		}
		code.Write(part)
	}
}

// MayRun reports whether the group takes a module to be ready on its replicas.
func (t *Table) MayRun(hash Hash) bool {
	m := t.byHash[hash]
	_, awaited := t.compiling[hash]
	return m != nil && m.state == loaded && !awaited
}

// Ready returns those that may run: first the busy ones, and otherwise by rank.
func (t *Table) Ready(busy map[Hash]bool) (hashes []Hash) {
	var others []Hash
	for _, m := range t.byAge() {
		switch {
		case !t.MayRun(m.hash):
		case busy[m.hash]:
			hashes = append(hashes, m.hash)
		default:
			others = append(others, m.hash)
		}
	}
	return append(hashes, others...)
}

// Save adds to a checkpoint's message what the store doesn't have.
func (t *Table) Save(saved *layout.Host) {
	for _, m := range t.byAge() {
		saved.Residences = append(saved.Residences, &layout.Residence{
			Hash: m.hash[:], CodeBytes: int64(m.codeBytes), State: uint32(m.state), Since: int64(m.since), Rank: int64(m.rank),
		})
	}
	for _, hash := range t.Compiling() {
		saved.Compiling = append(saved.Compiling, hash[:])
	}
}

// Load undoes Save.
func (t *Table) Load(saved *layout.Host) {
	if value, ok := t.env.Store.Get(keyspace.Modules, budgetKey); ok {
		r := wire.Read(value)
		t.budget = int(r.Uint())
	}
	for _, m := range saved.Residences {
		t.add(&Module{hash: ToHash(m.Hash), codeBytes: int(m.CodeBytes), state: min(state(m.State), reloading), since: grid.Time(m.Since), rank: grid.Time(m.Rank)})
	}
	for _, hash := range saved.Compiling {
		t.compiling[ToHash(hash)] = struct{}{}
	}
}
