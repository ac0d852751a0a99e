package host

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// Beside the parts of modules, whose keys are longer, moduleSpace has the operator's budget, and the module and space of each arrival.
var budgetKey = []byte{'b'}

func arrivalKey(move grid.MoveID) []byte { return wire.Uint([]byte{'a'}, move) }

// moduleBudget is the memory that the loaded modules may be counted for, by grid.ModuleMemory.
func (h *Host) moduleBudget() int {
	if h.residences.budget > 0 {
		return h.residences.budget
	}
	return h.limits.ModuleBudget.Use()
}

func (h *Host) onModuleBudget(bytes int64) {
	h.residences.budget = int(max(0, bytes))
	h.env.Store.Set(moduleSpace, budgetKey, wire.Uint(nil, h.residences.budget))
	h.makeRoom(0)
}

func (h *Host) loadModuleBudget() {
	if value, ok := h.env.Store.Get(moduleSpace, budgetKey); ok {
		r := wire.Read(value)
		h.residences.budget = int(r.Uint())
	}
}

// pinModule has an arriving service's module loaded, and kept so until the move ends. The source doesn't freeze without it.
func (h *Host) pinModule(a *arrival, hash []byte) {
	if len(hash) == len(moduleHash{}) {
		h.residences.pinned[a.move] = moduleHash(hash)
		h.env.Store.Set(moduleSpace, arrivalKey(a.move), wire.Uint(wire.Bytes(nil, hash), a.service.space))
	}
}

// loadPin returns the arrival's space, which may depend on its module.
func (h *Host) loadPin(move grid.MoveID) store.SpaceID {
	value, ok := h.env.Store.Get(moduleSpace, arrivalKey(move))
	if !ok {
		return arrivedSpace(move)
	}
	r := wire.Read(value)
	h.residences.pinned[move] = readModuleHash(&r)
	return store.SpaceID(r.Uint())
}

func (h *Host) unpinModule(move grid.MoveID) {
	delete(h.residences.pinned, move)
	h.env.Store.Unset(moduleSpace, arrivalKey(move))
}

// awaitedBy returns the module that a move waits for, or nil.
func (rs *residences) awaitedBy(move grid.MoveID) *residence {
	if r := rs.byHash[rs.pinned[move]]; r != nil && r.state != loaded {
		return r
	}
	return nil
}

// moduleID stands for a module in reports.
func moduleID(hash moduleHash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (h *Host) describeModules() *control.ModuleLoad {
	used, users, waiting := map[uint64]*residence{}, map[uint64]uint32{}, uint32(0)
	for s := range h.services {
		if r := h.residences.byHash[s.module]; r != nil && !s.deleted {
			users[moduleID(r.hash)]++
			if used[moduleID(r.hash)] = r; r.state != loaded && s.mail.Queued() > 0 {
				waiting++
			}
		}
	}
	load := &control.ModuleLoad{Budget: int64(h.moduleBudget()), Waiting: waiting, Unloads: h.meters.unloads, CompilerWaits: h.meters.compilerWaits}
	h.programs.mu.Lock()
	defer h.programs.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(used)) {
		r := used[id]
		load.Ids, load.Users = append(load.Ids, id), append(load.Users, users[id])
		load.Sizes, load.Bytes = append(load.Sizes, int64(r.memory())), load.Bytes+int64(r.memory())
		if r.state == loaded && h.programs.modules[r.hash] != nil {
			load.Loaded++
		}
	}
	return load
}
