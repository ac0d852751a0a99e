package placement

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
)

// ModuleUse counts the living services of each module on each group. It mirrors the table, so it isn't saved.
type ModuleUse struct {
	CodeBytes map[string]int64          // of each stored module, by hash
	users     map[uint32]map[string]int // by group and hash
	counted   []moduleOnGroup           // by service; the zero value for one that is not
}

type moduleOnGroup struct {
	hash  []byte // shared with the service's record
	group uint32
}

// LoadModuleUse counts the stored modules and the services.
func LoadModuleUse(records record.Store, services []*record.Service) *ModuleUse {
	u := &ModuleUse{map[string]int64{}, map[uint32]map[string]int{}, nil}
	for m := range record.Each[record.Module](records, record.Key(record.ModuleQueueKeys), nil) {
		u.CodeBytes[string(m.Hash)] = m.Bytes
	}
	for _, s := range services {
		u.Update(s)
	}
	return u
}

// Update counts a service as it is now.
func (u *ModuleUse) Update(s *record.Service) {
	u.counted = append(u.counted, make([]moduleOnGroup, max(0, int(s.Id)+1-len(u.counted)))...)
	if was := u.counted[s.Id]; was.hash != nil {
		users, hash := u.users[was.group], string(was.hash)
		if users[hash]--; users[hash] == 0 {
			delete(users, hash)
		}
		u.counted[s.Id] = moduleOnGroup{}
	}
	if s.Deleted {
		return
	}
	if u.users[s.Owner] == nil {
		u.users[s.Owner] = map[string]int{}
	}
	u.users[s.Owner][string(s.Module)]++
	u.counted[s.Id] = moduleOnGroup{s.Module, s.Owner}
}

func (u *ModuleUse) memory(hash string) int64 {
	return int64(grid.ModuleMemory(int(u.CodeBytes[hash])))
}

// A moduleSet is some modules, and the memory that they count for.
type moduleSet struct {
	use    *ModuleUse
	has    map[string]bool
	memory int64
}

func (u *ModuleUse) newSet() *moduleSet { return &moduleSet{use: u, has: map[string]bool{}} }

func (s *moduleSet) add(hash string) {
	if !s.has[hash] {
		s.has[hash], s.memory = true, s.memory+s.use.memory(hash)
	}
}
