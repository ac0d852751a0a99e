package registry

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Request implements machine.Logic.
func (r *Registry) Request(in machine.Request) {
	r.tick()
	asker := &record.Asker{Gateway: uint32(in.Gateway), Id: in.ID}
	c := new(request.Command)
	if proto.Unmarshal(in.Body, c) != nil {
		// The response is in the state hash, and protobuf's own words differ on purpose from one build to the next.
		r.respond(asker, request.NewResponse(nil, invalid("the command is malformed")))
		return
	}
	if where := c.GetWhere(); where != nil { // a read: answering it again is right
		if c.ToExport {
			r.respond(asker, request.NewResponse(r.whereToExport(c, where)))
		} else if c.ToChange {
			r.respond(asker, request.NewResponse(r.whereToChange(c, where)))
		} else {
			r.respond(asker, request.NewResponse(r.whereFor(c, where)))
		}
		return
	}
	if waits := c.GetLongestWaits(); waits != nil { // a repeat changes nothing, so it needs no memo
		r.moves.KeepLongestWaits(waits)
		r.respond(asker, request.NewResponse(nil, nil))
		return
	}
	if memo := new(record.Memo); r.records.Get(record.Key(record.MemoKeys, in.ID), memo) {
		r.respond(asker, memo.Response)
		return
	}
	if slices.ContainsFunc(r.pending, func(p *record.Pending) bool {
		return slices.ContainsFunc(p.Askers, func(a *record.Asker) bool { return a.Id == asker.Id })
	}) {
		return
	}
	c.AsOf = min(c.AsOf, r.env.Index) // or a client could shut out all later commands
	p := &record.Pending{Askers: []*record.Asker{asker}, Command: c, Account: c.Account()}
	if err := identify(p); err != nil {
		r.conclude(p, request.NewResponse(nil, err))
		return
	}
	if r.repeatsKey(p) {
		return
	}
	if c.Refusal != "" {
		r.answer(p, request.NewResponse(nil, conflict("%s", c.Refusal)))
		return
	}
	switch c.Kind.(type) {
	case *request.Command_Deploy, *request.Command_Upgrade, *request.Command_Delete, *request.Command_SetAudience:
		r.beginPending(p)
	default:
		r.answer(p, request.NewResponse(r.carryOut(c)))
	}
}

// carryOut runs a command that is answered in its own entry.
func (r *Registry) carryOut(c *request.Command) (proto.Message, error) {
	switch kind := c.Kind.(type) {
	case *request.Command_Order:
		return r.order(c, kind.Order)
	case *request.Command_Cancel:
		return r.cancel(c, kind.Cancel)
	case *request.Command_Steer:
		return r.steer(c, kind.Steer)
	case *request.Command_Pin:
		return nil, r.pin(c, kind.Pin)
	case *request.Command_SetAutopilot:
		return r.setAutopilot(c, kind.SetAutopilot)
	case *request.Command_SetModuleBudget:
		return nil, r.setModuleBudget(c, kind.SetModuleBudget)
	case *request.Command_AddGroup:
		return r.addGroup(c, kind.AddGroup)
	case *request.Command_Drain:
		return r.drain(c, kind.Drain)
	case *request.Command_ProbeGroup:
		return r.probe(kind.ProbeGroup), nil
	case *request.Command_CondemnGroup:
		return nil, r.condemn(c, kind.CondemnGroup)
	case *request.Command_RetireGroup:
		return nil, r.retire(c, kind.RetireGroup)
	case *request.Command_SetReplica:
		return nil, r.setReplica(c, kind.SetReplica)
	case *request.Command_IssueToken:
		return kind.IssueToken, r.issueToken(c, kind.IssueToken)
	case *request.Command_RevokeToken:
		return nil, r.revokeToken(c, kind.RevokeToken)
	case *request.Command_Rollout:
		return r.rollout(c, kind.Rollout)
	case *request.Command_Backup:
		return r.backup(c, kind.Backup)
	case *request.Command_CreateTenant:
		return r.createTenant(c, kind.CreateTenant)
	case *request.Command_SetTenant:
		return r.setTenant(c, kind.SetTenant)
	case *request.Command_DeleteTenant:
		return nil, r.deleteTenant(c, kind.DeleteTenant.Name)
	case *request.Command_AddUserKey:
		return r.addUserKey(c, kind.AddUserKey)
	case *request.Command_RemoveUserKey:
		return r.removeUserKey(c, kind.RemoveUserKey)
	case *request.Command_MeterMethods:
		return r.meterMethods(c, kind.MeterMethods)
	case *request.Command_SetEgress:
		return r.setEgress(c, kind.SetEgress)
	case *request.Command_SetSecret:
		return r.setSecret(c, kind.SetSecret)
	case *request.Command_ResumeEgress:
		return r.resumeEgress(c), nil
	case *request.Command_Note:
		r.audit(c, 0, kind.Note.Action, "%s", kind.Note.Detail)
		return nil, nil
	}
	return nil, invalid("the registry doesn't know this command")
}

func (r *Registry) respond(to *record.Asker, response *request.Response) {
	r.env.Respond(machine.Request{Gateway: uint16(to.Gateway), ID: to.Id}, r.encode(response))
}

func (r *Registry) encode(response *request.Response) []byte {
	return control.Append(nil, &request.Response{
		Code: response.GetCode(), Reason: response.GetReason(), Body: response.GetBody(),
		Index: r.env.Index, Moving: r.moves.Busy(),
	})
}

// conclude responds, and keeps the response for a repeat. Refusals are kept too: a repeat that ran after
// its first copy had been refused would make that refusal a lie.
func (r *Registry) conclude(p *record.Pending, response *request.Response) {
	for _, to := range p.Askers {
		r.remember(record.MemoKeys, p.Account, record.Key(record.MemoKeys, to.Id), &record.Memo{Response: response})
		r.respond(to, response)
	}
}

// remember keeps a memo until others of its kind need the room. Age alone never ends one, because a clock that jumped would
// then let a repeat run twice. Only other keys push a key out: every copy of any command has a memo for its request.
func (r *Registry) remember(kind byte, account string, name []byte, memo *record.Memo) {
	ring := record.Ring{
		Store: r.records, Space: kind, Queues: &r.state.RequestMemos,
		MaxRecords: &r.limits.MaxMemos, MaxBytes: &r.limits.MaxMemoBytes, StaleAfter: &r.limits.StaleAfter,
	}
	if kind == record.CommandKeys {
		ring.Queues = &r.state.KeyMemos
	}
	ring.Add(account, "memo", name, memo, r.state.Clock)
}

// A command that changes rows is answered only when its services can be called. It may first have to wait
// for their groups to compile a module. Meanwhile it holds nothing: it is checked again afterwards, so of
// two commands that race, the later one to be carried out is refused. Two upgrades don't exclude each other, but an
// earlier one must not undo a later.

// uncompiled is the error of a command that has to wait for groups to compile a module.
type uncompiled struct {
	module []byte
	groups []uint32
}

func (*uncompiled) Error() string { return "waiting for a module" }

func (r *Registry) beginPending(p *record.Pending) {
	err := r.checkNotOvertaken(p.Command)
	if err == nil {
		err = r.storeModule(p.Command)
	}
	if err == nil {
		err = r.vetPendingShare(p.Account)
	}
	if err != nil {
		r.answer(p, request.NewResponse(nil, err))
		return
	}
	p.Everywhere = needsEveryGroup(p.Command)
	r.addPending(p)
	r.attempt(p)
}

// checkNotOvertaken refuses an upgrade that has been held up on its way here while another was made. Its client may be long gone.
func (r *Registry) checkNotOvertaken(c *request.Command) error {
	if u := c.GetUpgrade(); u != nil && c.CheckedVersion != nil && r.mayChange(c, u.Address) == nil { // or it would show that the service exists
		if s, err := r.live(u.Address); err == nil && s.Upgraded > *c.CheckedVersion {
			return overtaken(u)
		}
	}
	return nil
}

func overtaken(u *apiv1.UpgradeRequest) error {
	return conflict("another upgrade of %q has overtaken this one, which has changed nothing", u.Address)
}

func (r *Registry) addPending(p *record.Pending) {
	r.state.LastPending++
	p.Number, p.Since = r.state.LastPending, r.state.Clock
	r.pending = append(r.pending, p)
}

// needsEveryGroup is true of a new audience, since a call between services is checked in the caller's group.
func needsEveryGroup(c *request.Command) bool { return c.GetSetAudience() != nil }

// attempt tries to carry out a pending command.
func (r *Registry) attempt(p *record.Pending) {
	body, owners, err := r.changeRows(p.Command)
	p.Since = r.state.Clock
	if wait, ok := errors.AsType[*uncompiled](err); ok {
		p.Module, p.Compiling = wait.module, wait.groups
		r.records.Put(record.Key(record.PendingKeys, p.Number), p)
		return
	}
	if upgrade := p.Command.GetUpgrade(); upgrade != nil && (err == nil || err == errMigrateFirst) {
		for _, earlier := range r.pending {
			if u := earlier.Command.GetUpgrade(); u != nil && u.Address == upgrade.Address && earlier.Number < p.Number {
				r.decide(earlier, request.NewResponse(nil, overtaken(u)), nil)
			}
		}
	}
	if err == errMigrateFirst {
		r.beginMigration(p)
		return
	}
	r.decide(p, request.NewResponse(body, err), owners)
}

// decide gives a pending command its response, which may yet wait for the groups.
func (r *Registry) decide(p *record.Pending, response *request.Response, owners []uint32) {
	p.Command, p.Module, p.Compiling = nil, nil, nil
	p.Response, p.Owners = response, owners
	r.records.Put(record.Key(record.PendingKeys, p.Number), p)
}

func (r *Registry) changeRows(c *request.Command) (body proto.Message, owners []uint32, err error) {
	switch kind := c.Kind.(type) {
	case *request.Command_Deploy:
		return r.deploy(c, kind.Deploy)
	case *request.Command_Upgrade:
		return r.upgrade(c, kind.Upgrade)
	case *request.Command_SetAudience:
		return r.setAudience(c, kind.SetAudience)
	}
	return r.delete(c, c.GetDelete())
}

func (r *Registry) advancePending() {
	for _, p := range r.pending {
		if p.Command != nil && len(r.lacking(p.Module, p.Compiling)) == 0 {
			r.attempt(p)
		}
	}
	r.sendRows()
	r.pending = slices.DeleteFunc(r.pending, func(p *record.Pending) bool {
		response := r.responseIfDue(p)
		if response == nil {
			return false
		}
		r.answer(p, response)
		r.records.Delete(record.Key(record.PendingKeys, p.Number))
		return true
	})
}

// responseIfDue returns nil while a pending command should go on waiting.
func (r *Registry) responseIfDue(p *record.Pending) *request.Response {
	if p.Migration != nil {
		return nil
	}
	waited := r.since(p.Since)
	if p.Command != nil {
		for _, group := range r.lacking(p.Module, p.Compiling) {
			if r.limits.MaxCompile.Reached(min(waited, r.sinceCompiled(group))) || r.limits.OwnerWait.Reached(min(waited, r.silence(group))) {
				return request.NewResponse(nil, conflict("group %d has not taken the module, so nothing was changed: see meridian status", group))
			}
		}
		return nil
	}
	if p.Response.Code == request.Response_OK && (len(p.Owners) > 0 || p.Everywhere) {
		r.mark(p)
	}
	for _, mark := range p.Marks {
		switch {
		case !mark.Withheld && r.env.Streams.Acked(grid.GroupID(mark.Group)) >= mark.Slice:
		case !slices.Contains(p.Owners, mark.Group) && r.group(mark.Group).Retired:
		case !slices.Contains(p.Owners, mark.Group) && !p.Everywhere:
			if !r.limits.OthersWait.Reached(waited) && !r.silent(mark.Group) {
				return nil
			}
		case !r.limits.OwnerWait.Reached(waited):
			return nil
		default:
			return request.NewResponse(nil, unconfirmed(p, mark.Group))
		}
	}
	return p.Response
}

func unconfirmed(p *record.Pending, group uint32) error {
	if slices.Contains(p.Owners, group) {
		return request.Refuse(request.Response_UNAVAILABLE, "the change is saved, and will take effect when group %d answers: see meridian status", group)
	}
	return request.Refuse(request.Response_UNAVAILABLE,
		"the change is saved, but group %d has not heard of it, and its services go by the old audience until it has: see meridian status", group)
}

// mark notes how far each group has to acknowledge to have a command's rows, once those have been sent to it.
func (r *Registry) mark(p *record.Pending) {
	if len(p.Marks) == 0 {
		for _, g := range r.state.Groups {
			if !g.Retired {
				p.Marks = append(p.Marks, &record.Mark{Group: g.Id, Withheld: true})
			}
		}
	} else if !slices.ContainsFunc(p.Marks, func(m *record.Mark) bool { return m.Withheld && r.group(m.Group).MissedFrom == 0 }) {
		return
	}
	for _, m := range p.Marks {
		if m.Withheld {
			m.Slice, m.Withheld = r.env.Streams.Mark(grid.GroupID(m.Group)), p.Everywhere && r.group(m.Group).MissedFrom != 0
		}
	}
	r.records.Put(record.Key(record.PendingKeys, p.Number), p)
}

func fingerprint(m proto.Message) uint64 { return xxh3.Hash(control.Append(nil, m)) }

// maxNameBytes is the size of a key, a subject, a token's id or a replica's address.
const maxNameBytes = 256

func invalid(format string, args ...any) error {
	return request.Refuse(request.Response_INVALID, format, args...)
}

func notFound(format string, args ...any) error {
	return request.Refuse(request.Response_NOT_FOUND, format, args...)
}

func conflict(format string, args ...any) error {
	return request.Refuse(request.Response_CONFLICT, format, args...)
}

func keyTaken(key string) error {
	return request.Refuse(request.Response_EXISTS, "the key %.64q was used for a different request: choose another", key)
}
