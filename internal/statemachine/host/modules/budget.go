package modules

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/storage/store"
)

// Beside the parts of modules, whose keys are longer, keyspace.Modules has the operator's budget, and the module and space of each arrival.
var budgetKey = []byte{'b'}

func arrivalKey(move grid.MoveID) []byte { return wire.Uint([]byte{'a'}, move) }

// Budget is the memory that the loaded modules may be counted for, by grid.ModuleMemory.
func (t *Table) Budget() int {
	if t.budget > 0 {
		return t.budget
	}
	return t.limits.ModuleBudget.Use()
}

// SetBudget takes an operator's figure, or 0 for the default.
func (t *Table) SetBudget(bytes int64, uses LastUses) {
	t.budget = int(max(0, bytes))
	t.env.Store.Set(keyspace.Modules, budgetKey, wire.Uint(nil, t.budget))
	t.makeRoom(0, uses)
}

// Pin has an arriving service's module loaded, and kept so until the move ends. The source doesn't freeze without it.
func (t *Table) Pin(move grid.MoveID, hash []byte, space store.SpaceID) {
	if len(hash) == len(Hash{}) {
		t.pinned[move] = Hash(hash)
		t.env.Store.Set(keyspace.Modules, arrivalKey(move), wire.Uint(wire.Bytes(nil, hash), space))
	}
}

// LoadPin returns the arrival's space, which may depend on its module.
func (t *Table) LoadPin(move grid.MoveID) store.SpaceID {
	value, ok := t.env.Store.Get(keyspace.Modules, arrivalKey(move))
	if !ok {
		return keyspace.Arrived(move)
	}
	r := wire.Read(value)
	t.pinned[move] = ToHash(r.Bytes())
	return store.SpaceID(r.Uint())
}

// Unpin undoes Pin.
func (t *Table) Unpin(move grid.MoveID) {
	delete(t.pinned, move)
	t.env.Store.Unset(keyspace.Modules, arrivalKey(move))
}

// HoldsUp reports whether a move waits for its module.
func (t *Table) HoldsUp(move grid.MoveID) bool { return t.awaitedBy(move) != nil }

func (t *Table) awaitedBy(move grid.MoveID) *Module {
	if m := t.byHash[t.pinned[move]]; m != nil && m.state != loaded {
		return m
	}
	return nil
}

// ID stands for a module in reports.
func ID(hash Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

// Describe is given each living service's module, and whether it has messages.
func (t *Table) Describe(services iter.Seq2[Hash, bool]) *control.ModuleLoad {
	used, users, waiting := map[uint64]*Module{}, map[uint64]uint32{}, uint32(0)
	for hash, hasMessages := range services {
		if m := t.byHash[hash]; m != nil {
			users[ID(hash)]++
			if used[ID(hash)] = m; m.state != loaded && hasMessages {
				waiting++
			}
		}
	}
	load := &control.ModuleLoad{Budget: int64(t.Budget()), Waiting: waiting, Unloads: t.Unloads, CompilerWaits: t.pool.CompilerWaits()}
	for _, id := range slices.Sorted(maps.Keys(used)) {
		m := used[id]
		load.Ids, load.Users = append(load.Ids, id), append(load.Users, users[id])
		load.Sizes, load.Bytes = append(load.Sizes, int64(m.memory())), load.Bytes+int64(m.memory())
		if m.state == loaded && t.pool.Has(m.hash) {
			load.Loaded++
		}
	}
	return load
}
