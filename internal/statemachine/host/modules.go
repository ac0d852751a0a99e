package host

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
)

type moduleHash = [sha256.Size]byte

// modulePartBytes is the size of the parts that a module is stored in, so that none is a giant in the cache.
const modulePartBytes = 256 << 10

func readModuleHash(r *wire.Reader) moduleHash { return toModuleHash(r.Bytes()) }

func toModuleHash(b []byte) (hash moduleHash) {
	copy(hash[:], b)
	return hash
}

// ModuleSpace is where a group's store has its modules. Their parts sort in order.
const ModuleSpace = moduleSpace

// IsPartOfModule reports whether a key of ModuleSpace holds part of a module's code.
func IsPartOfModule(key, hash []byte) bool {
	return len(key) == len(hash)+1 && bytes.HasPrefix(key, hash)
}

func (h *Host) onModule(m *control.Module) {
	if len(m.Hash) != sha256.Size {
		return
	}
	if !h.mayGrowBy(len(m.Code)) {
		h.env.Note("module refused")
		h.tellRegistry(&control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: m.Hash, Refused: true}}})
		return
	}
	for i, part := range slices.Collect(slices.Chunk(m.Code, modulePartBytes)) {
		h.env.Store.Set(moduleSpace, append(slices.Clone(m.Hash), byte(i)), part)
	}
	hash := moduleHash(m.Hash)
	if h.residences.byHash[hash] == nil {
		r := &residence{hash: hash, codeBytes: len(m.Code), since: h.env.Now, rank: h.env.Now}
		h.makeRoom(r.memory())
		h.addResidence(r)
	}
	h.compiling[hash] = struct{}{}
	h.tasksChanged = true
}

func (h *Host) onDropModule(m *control.DropModule) {
	if len(m.Hash) != sha256.Size {
		return
	}
	if r := h.residences.byHash[moduleHash(m.Hash)]; r != nil {
		h.env.Note("module dropped")
		for i := 0; i*modulePartBytes < r.codeBytes; i++ {
			h.env.Store.Unset(moduleSpace, append(slices.Clone(m.Hash), byte(i)))
		}
		h.removeResidence(r)
		delete(h.compiling, r.hash)
		h.tasksChanged = true
	}
	h.tellRegistry(&control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: m.Hash}}})
}

func (h *Host) noteCompiled(observations *control.Observations) {
	for _, hash := range observations.Uncompiled {
		if len(hash) == sha256.Size && h.MayRun(moduleHash(hash)) {
			h.env.Note("module uncompiled")
			h.setResidence(h.residences.byHash[moduleHash(hash)], unloaded)
		}
	}
	for _, hash := range observations.Compiled {
		if len(hash) != sha256.Size {
			continue
		}
		if _, ok := h.compiling[moduleHash(hash)]; ok {
			delete(h.compiling, moduleHash(hash))
			h.tasksChanged = true
			if r := h.residences.byHash[moduleHash(hash)]; r.state == reloading {
				h.reloaded(r)
			}
			h.tellRegistry(&control.Message{Kind: &control.Message_ModuleReady{ModuleReady: &control.ModuleReady{Hash: hash}}})
		}
	}
}

func (h *Host) compilingInOrder() []moduleHash {
	return slices.SortedFunc(maps.Keys(h.compiling), func(a, b moduleHash) int { return bytes.Compare(a[:], b[:]) })
}

// WasGiven reports whether the group has a module's code.
func (h *Host) WasGiven(hash [sha256.Size]byte) bool { return h.residences.byHash[hash] != nil }

// Code returns a module that the group has been given.
func (h *Host) Code(hash [sha256.Size]byte) []byte {
	var code bytes.Buffer
	if r := h.residences.byHash[hash]; r != nil {
		code.Grow(r.codeBytes)
	}
	for i := 0; ; i++ {
		part, ok := h.env.Store.Get(moduleSpace, append(hash[:], byte(i)))
		if !ok {
			return code.Bytes()
		}
		code.Write(part)
	}
}

// LoadedModules returns the modules that the next entries may run: first those of the services that have work.
func (h *Host) LoadedModules() (hashes [][sha256.Size]byte) {
	busy := map[moduleHash]bool{}
	for s := range h.services {
		busy[s.module] = busy[s.module] || s.inTurns
	}
	var others [][sha256.Size]byte
	for _, r := range h.residences.byAge() {
		switch {
		case !h.MayRun(r.hash):
		case busy[r.hash]:
			hashes = append(hashes, r.hash)
		default:
			others = append(others, r.hash)
		}
	}
	return append(hashes, others...)
}

// MayRun reports whether the group takes a module to be ready on its replicas.
func (h *Host) MayRun(hash [sha256.Size]byte) bool {
	r := h.residences.byHash[hash]
	_, awaited := h.compiling[hash]
	return r != nil && r.state == loaded && !awaited
}
