package balance

// A Module is a service's code. A group needs memory for it once, however many of its services have it.
type Module struct {
	ID    uint64
	Bytes int64 // that it counts for in a group's budget
}

// Modules are those of a group's services. The zero value has room for any.
type Modules struct {
	Users         map[uint64]int // how many services have each
	Bytes, Budget int64
}

// level is above 1 if the modules have to take turns in memory, which a single one never does.
func (m *Modules) level() float64 {
	level := Space{Size: m.Budget}.share(m.Bytes)
	if len(m.Users) <= 1 {
		return min(level, 1)
	}
	return level
}

func (m *Modules) fit(module Module) bool {
	return m.Budget == 0 || m.Bytes+module.Bytes <= m.Budget || m.Users[module.ID] > 0
}

func (m *Modules) add(module Module) {
	if m.Users[module.ID]++; m.Users[module.ID] == 1 {
		m.Bytes += module.Bytes
	}
}

func (m *Modules) remove(module Module) {
	if users := m.Users[module.ID]; users > 1 {
		m.Users[module.ID]--
	} else if users == 1 {
		delete(m.Users, module.ID)
		m.Bytes -= module.Bytes
	}
}
