package registry

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/diskspace"
)

// A module is in use while a living service, a move of one or a pending command names it. The registry keeps the latest
// of the others, so that an upgrade can be undone by the old hash. A group gives up those that it doesn't
// use whenever one of its services is upgraded or deleted, and when it has no space for another.

// storeModule keeps the code that a command brings, and leaves only its hash in the command.
func (r *Registry) storeModule(c *request.Command) error {
	var m *apiv1.Module
	switch kind := c.Kind.(type) {
	case *request.Command_Deploy:
		m = kind.Deploy.Module
	case *request.Command_Upgrade:
		m = kind.Upgrade.Module
	default:
		return nil
	}
	code := m.GetCode()
	if len(code) == 0 {
		if !r.hasModule(m.GetHash()) || !r.knowsCode(c, m.Hash) { // one answer for both, or it would tell what code others run
			return notFound("the grid has no module %.32x: send its code", m.GetHash())
		}
		return nil
	}
	sum := sha256.Sum256(code)
	if len(m.Hash) > 0 && !bytes.Equal(m.Hash, sum[:]) {
		return invalid("the module's hash is %x, not %.32x", sum, m.Hash)
	}
	m.Code, m.Hash = nil, sum[:]
	if r.hasModule(m.Hash) {
		return r.addSender(c, m.Hash)
	}
	size := int64(len(code))
	if err := r.makeRoomForCode(size, c.Operator && c.GetDeploy().GetRevival()); err != nil {
		return err
	}
	r.state.ModuleBytes, r.use.CodeBytes[string(m.Hash)] = r.state.ModuleBytes+size, size
	r.state.LastModule++
	stored := &record.Module{Number: r.state.LastModule, Hash: m.Hash, Bytes: size}
	senders, name := sendersLike(c, stored)
	*senders = []string{name}
	r.records.Put(record.Key(record.ModuleQueueKeys, stored.Number), stored)
	r.records.Put(record.NamedKey(record.ModuleKeys, m.Hash), stored)
	r.audit(c, 0, "store-module", "%x, %d bytes", m.Hash, len(code))
	r.records.PutLong(record.NamedKey(record.ModuleKeys, m.Hash), code)
	return nil
}

// makeRoomForCode forgets unused modules as needed, and says why the registry can't store one more, if it can't.
func (r *Registry) makeRoomForCode(size int64, revival bool) error {
	// A backup's code may use half of the disks' reserve. It pushes out no module: that may be another revived service's, just stored.
	if revival && r.vetDisks(diskspace.CatchUp, int(size)) == nil {
		return nil
	}
	if err := r.vetDisks(diskspace.Growth, int(size)); err != nil {
		r.freeModules(size) // their space comes back only later
		return err
	}
	if total := r.state.ModuleBytes + size; r.limits.MaxModuleBytes.Exceeded(total) && !r.freeModules(total-r.limits.MaxModuleBytes.Get()) {
		return request.Refuse(request.Response_FULL, "services use %d MiB of modules, and the registry has no room for more: "+
			"delete some, or upgrade them to modules that others use", r.state.ModuleBytes>>20)
	}
	if r.limits.UnusedModuleBytes.Exceeded(r.state.ModuleBytes) {
		r.forgetUnusedModules()
	}
	return nil
}

// knowsCode reports whether a subject may name a module by its hash. Any token can learn a hash, and whoever has
// a service can export its code. So that is only for one who has sent the code, or could export it already.
func (r *Registry) knowsCode(c *request.Command, hash []byte) bool {
	senders, name := sendersLike(c, r.storedModule(hash))
	return c.Operator || slices.Contains(*senders, name) || slices.ContainsFunc(r.services, func(s *record.Service) bool {
		return owns(c, s) && !s.Deleted && bytes.Equal(s.Module, hash)
	})
}

// sendersLike returns the list of a module's senders that a command's giver belongs in, and its name there.
func sendersLike(c *request.Command, m *record.Module) (*[]string, string) {
	if c.Tenant != "" {
		return &m.Tenants, c.Tenant
	}
	return &m.Senders, c.Subject
}

// addSender needs no bound of its own: only an operator can make a tenant, or a subject that has none.
func (r *Registry) addSender(c *request.Command, hash []byte) error {
	stored := r.storedModule(hash)
	senders, name := sendersLike(c, stored)
	if slices.Contains(*senders, name) {
		return nil
	}
	if err := r.vetDisks(diskspace.ClientCall, 0); err != nil {
		return err
	}
	*senders = append(*senders, name)
	r.records.Put(record.NamedKey(record.ModuleKeys, hash), stored)
	return nil
}

func (r *Registry) storedModule(hash []byte) *record.Module {
	m := new(record.Module)
	r.records.Get(record.NamedKey(record.ModuleKeys, hash), m)
	return m
}

// modulesInUse returns the hashes of the modules that some groups use, or may be about to.
func (r *Registry) modulesInUse(by func(group uint32) bool) map[string]bool {
	used, condemned := map[string]bool{}, r.Condemned()
	use := func(s *record.Service, group uint32) {
		// Any group may be the heir of a condemned one's service.
		if !s.Deleted && (by(group) || slices.Contains(condemned, s.Owner)) && !used[string(s.Module)] {
			used[string(s.Module)] = true
		}
	}
	for _, s := range r.services {
		use(s, s.Owner)
	}
	for _, m := range r.moves.Active() {
		use(r.services[m.Service-1], m.View.Destination)
	}
	for _, p := range r.pending {
		used[string(p.Module)] = true
	}
	return used
}

// forgetUnusedModules keeps only so many bytes of those.
func (r *Registry) forgetUnusedModules() {
	excess := r.state.ModuleBytes - r.limits.UnusedModuleBytes.Get()
	for hash := range r.modulesInUse(func(uint32) bool { return true }) {
		excess -= r.use.CodeBytes[hash]
	}
	if excess > 0 {
		r.freeModules(excess)
	}
}

// freeModules forgets unused modules, and reports whether that has freed so many bytes.
func (r *Registry) freeModules(bytes int64) bool {
	freed := map[string]bool{}
	for m := range r.spareModules {
		r.env.Note("module forgotten")
		r.records.DeleteLong(record.NamedKey(record.ModuleKeys, m.Hash), m.Bytes)
		r.records.Delete(record.NamedKey(record.ModuleKeys, m.Hash))
		r.records.Delete(record.Key(record.ModuleQueueKeys, m.Number))
		r.state.ModuleBytes -= m.Bytes
		delete(r.use.CodeBytes, string(m.Hash))
		freed[string(m.Hash)] = true
		if bytes -= m.Bytes; bytes <= 0 {
			break
		}
	}
	for _, g := range r.state.Groups {
		r.dropModules(g, func(hash []byte) bool { return freed[string(hash)] })
	}
	return bytes <= 0
}

// dropUnusedModules ends an entry.
func (r *Registry) dropUnusedModules() {
	slices.Sort(r.untidied)
	for _, id := range slices.Compact(r.untidied) {
		used := r.modulesInUse(func(group uint32) bool { return group == id })
		r.dropModules(r.group(id), func(hash []byte) bool { return !used[string(hash)] })
	}
	r.untidied = nil
}

// dropModules takes modules back from a group. Until it has answered, what else it says of them is out of date.
func (r *Registry) dropModules(g *record.Group, unwanted func(hash []byte) bool) {
	for _, d := range g.GetModules() {
		if !d.Dropping && unwanted(d.Hash) {
			r.sendRows() // the group has to hear first why it no longer needs the module
			d.Ready, d.QueuedAt, d.Dropping = false, 0, true
			r.tell(g.Id, &control.Message{Kind: &control.Message_DropModule{DropModule: &control.DropModule{Hash: d.Hash}}})
		}
	}
}

// moduleGone sees to the moves and commands that wait for a module which a group doesn't have. They fail if the group
// has refused it. Otherwise they came while it was being taken back, and it is sent again.
func (r *Registry) moduleGone(from uint32, gone *control.ModuleGone) {
	g := r.group(from)
	i, sent := findDelivery(g, gone.Hash)
	if !sent || g.Modules[i].Ready || g.Modules[i].Dropping == gone.Refused {
		return
	}
	if g.Modules = slices.Delete(g.Modules, i, i+1); gone.Refused {
		r.untidied = append(r.untidied, from)
	}
	refusal := request.Refuse(request.Response_FULL, "the disks of group %d have no space for the module, so nothing was changed: "+
		"delete or move some of its services, or add disk space", from)
	for _, m := range r.moves.Active() {
		switch s := r.services[m.Service-1]; {
		case m.View.Destination != from || !moves.Undecided(m) || s.Deleted || !bytes.Equal(s.Module, gone.Hash):
		case gone.Refused:
			r.moves.Abort(m, "the disks of group %d have no space for the service's module", from)
		default:
			r.sendModule(from, gone.Hash)
		}
	}
	for _, p := range r.pending {
		switch {
		case !slices.Contains(p.Compiling, from) || !bytes.Equal(p.Module, gone.Hash):
		case gone.Refused:
			p.Command, p.Module, p.Compiling, p.Response = nil, nil, nil, request.NewResponse(nil, refusal)
			r.records.Put(record.Key(record.PendingKeys, p.Number), p)
		default:
			r.sendModule(from, gone.Hash)
		}
	}
}

func (r *Registry) hasModule(hash []byte) bool {
	return len(hash) == sha256.Size && r.records.HasLong(record.NamedKey(record.ModuleKeys, hash))
}

func (r *Registry) module(hash []byte) (*apiv1.Module, error) {
	if !r.hasModule(hash) {
		return nil, notFound("the grid has no module %.32x", hash)
	}
	return &apiv1.Module{Hash: hash, Code: r.records.GetLong(record.NamedKey(record.ModuleKeys, hash))}, nil
}

// requireModule sends a module to those of the groups that lack it, and if any does returns *uncompiled.
func (r *Registry) requireModule(hash []byte, groups []uint32) error {
	for _, group := range groups {
		if r.backedUp(group) {
			return errBackedUp(group)
		}
	}
	lacking := r.lacking(hash, groups)
	if len(lacking) == 0 {
		return nil
	}
	for _, group := range lacking {
		r.sendModule(group, hash)
	}
	return &uncompiled{module: hash, groups: lacking}
}

func findDelivery(g *record.Group, hash []byte) (int, bool) {
	return slices.BinarySearchFunc(g.GetModules(), hash, func(d *record.Delivery, hash []byte) int { return bytes.Compare(d.Hash, hash) })
}

func (r *Registry) moduleReady(from uint32, hash []byte) {
	g := r.group(from)
	if i, sent := findDelivery(g, hash); sent && !g.Modules[i].Dropping {
		g.Modules[i].Ready, g.CompiledAt = true, r.state.Clock
	}
}

// sinceCompiled is for how long a group's compiler may have stood still. It takes one module at a time, so others wait their turn.
func (r *Registry) sinceCompiled(group uint32) time.Duration {
	return r.since(r.group(group).CompiledAt)
}

func (r *Registry) compiled(group uint32, hash []byte) bool {
	g := r.group(group)
	i, sent := findDelivery(g, hash)
	return sent && g.Modules[i].Ready
}

// lacking returns those of the groups that have not compiled a module.
func (r *Registry) lacking(hash []byte, groups []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(groups), func(group uint32) bool { return r.compiled(group, hash) || r.group(group).Retired })
}
