package registry

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/machine"
	"meridian/internal/registry/record"
	"meridian/internal/registry/request"
)

// Request implements machine.Logic.
func (r *Registry) Request(in machine.Request) {
	r.tick()
	asker := &record.Asker{Gateway: uint32(in.Gateway), Id: in.ID}
	c := new(request.Command)
	if err := proto.Unmarshal(in.Body, c); err != nil {
		r.respond(asker, request.NewResponse(nil, err))
		return
	}
	if where := c.GetWhere(); where != nil { // a read: answering it again is right
		if err := r.mayChange(c, where.Address); c.ToChange && err != nil {
			r.respond(asker, request.NewResponse(nil, err))
		} else {
			r.respond(asker, request.NewResponse(r.where(where)))
		}
		return
	}
	if waits := c.GetLongestWaits(); waits != nil { // a repeat changes nothing, so it needs no memo
		r.keepLongestWaits(waits)
		r.respond(asker, request.NewResponse(nil, nil))
		return
	}
	if memo := new(record.Memo); r.shelf.get(key(memoKeys, in.ID), memo) {
		r.respond(asker, memo.Response)
		return
	}
	switch c.Kind.(type) {
	case *request.Command_Deploy, *request.Command_Upgrade, *request.Command_Delete:
		r.beginPending(asker, c)
	default:
		r.conclude(asker, request.NewResponse(r.carryOut(c)))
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
	case *request.Command_AddGroup:
		return r.addGroup(c, kind.AddGroup)
	case *request.Command_Drain:
		return nil, r.drain(c, kind.Drain)
	case *request.Command_RetireGroup:
		return nil, r.retire(c, kind.RetireGroup)
	case *request.Command_SetReplica:
		return nil, r.setReplica(c, kind.SetReplica.Replica)
	case *request.Command_IssueToken:
		return nil, r.issueToken(c, kind.IssueToken)
	case *request.Command_RevokeToken:
		return nil, r.revokeToken(c, kind.RevokeToken)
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
		Index: r.env.Index, Moving: r.moves.Len() > 0,
	})
}

// conclude responds, and keeps the response for a repeat. Refusals are kept too: a repeat that ran after
// its first copy had been refused would make that refusal a lie.
func (r *Registry) conclude(to *record.Asker, response *request.Response) {
	r.remember(key(memoKeys, to.Id), &record.Memo{Response: response})
	r.respond(to, response)
}

// remember keeps a memo, and forgets the oldest beyond the bounds. They are not forgotten by age, because a
// clock that jumped would then let a repeat run twice.
func (r *Registry) remember(name []byte, memo *record.Memo) {
	s := r.state
	s.LastMemo++
	s.Memos++
	s.MemoBytes += int64(proto.Size(memo))
	r.shelf.put(name, memo)
	r.shelf.putBytes(key(memoQueueKeys, s.LastMemo), name)
	for r.limits.MaxMemos.Exceeded(uint64(s.Memos)) || r.limits.MaxMemoBytes.Exceeded(s.MemoBytes) {
		place := key(memoQueueKeys, s.LastMemo-s.Memos+1)
		oldest, ok := r.shelf.getBytes(place)
		if !ok {
			return // the store has failed, and says so itself
		}
		encoded, _ := r.shelf.getBytes(oldest)
		s.Memos--
		s.MemoBytes -= int64(len(encoded))
		r.shelf.delete(oldest)
		r.shelf.delete(place)
	}
}

// A command that changes rows is answered only when its services can be called. It may first have to wait
// for their groups to compile a module. Meanwhile it holds nothing: it is checked again afterwards, so of
// two commands that race, the later one to be carried out is refused.

// uncompiled is the error of a command that has to wait for groups to compile a module.
type uncompiled struct {
	module []byte
	groups []uint32
}

func (*uncompiled) Error() string { return "waiting for a module" }

func (r *Registry) beginPending(asker *record.Asker, c *request.Command) {
	for _, p := range r.pending {
		if slices.ContainsFunc(p.Askers, func(a *record.Asker) bool { return a.Id == asker.Id }) {
			return
		}
	}
	p := &record.Pending{Askers: []*record.Asker{asker}, Command: c, Key: c.GetDeploy().GetKey()}
	err := r.storeModule(c)
	if err == nil && p.Key != "" {
		p.Fingerprint = fingerprint(c.GetDeploy())
		if r.repeatsKey(asker, p) {
			return
		}
	}
	if err == nil && r.limits.MaxPending.Reached(len(r.pending)) {
		err = request.Refuse(request.Response_FULL, "%d commands are waiting for their groups: try again later", len(r.pending))
	}
	if err != nil {
		r.conclude(asker, request.NewResponse(nil, err))
		return
	}
	r.state.LastPending++
	p.Number = r.state.LastPending
	r.attempt(p)
	r.pending = append(r.pending, p)
}

// repeatsKey reports whether p has the key of an earlier command, and if so sees to its answer.
func (r *Registry) repeatsKey(asker *record.Asker, p *record.Pending) bool {
	i := slices.IndexFunc(r.pending, func(earlier *record.Pending) bool { return earlier.Key == p.Key })
	memo := new(record.Memo)
	switch {
	case i >= 0 && r.pending[i].Fingerprint == p.Fingerprint:
		earlier := r.pending[i]
		if earlier.Askers = append(earlier.Askers, asker); r.limits.MaxAskers.Exceeded(len(earlier.Askers)) {
			earlier.Askers = earlier.Askers[1:]
		}
		r.shelf.put(key(pendingKeys, earlier.Number), earlier)
	case i < 0 && !r.shelf.get(named(deployKeyKeys, p.Key), memo):
		return false
	case i < 0 && memo.Fingerprint == p.Fingerprint:
		r.conclude(asker, memo.Response)
	default:
		r.conclude(asker, request.NewResponse(nil, keyTaken(p.Key)))
	}
	return true
}

// attempt tries to carry out a pending command.
func (r *Registry) attempt(p *record.Pending) {
	body, owners, err := r.changeRows(p.Command)
	p.Since = r.state.Clock
	if wait, ok := errors.AsType[*uncompiled](err); ok {
		p.Module, p.Compiling = wait.module, wait.groups
	} else {
		p.Command, p.Module, p.Compiling = nil, nil, nil
		p.Response, p.Owners = request.NewResponse(body, err), owners
	}
	r.shelf.put(key(pendingKeys, p.Number), p)
}

func (r *Registry) changeRows(c *request.Command) (body proto.Message, owners []uint32, err error) {
	switch kind := c.Kind.(type) {
	case *request.Command_Deploy:
		return r.deploy(c, kind.Deploy)
	case *request.Command_Upgrade:
		return r.upgrade(c, kind.Upgrade)
	}
	return r.delete(c, c.GetDelete().GetAddress())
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
		for _, asker := range p.Askers {
			r.conclude(asker, response)
		}
		if p.Key != "" && p.Response != nil && p.Response.Code == request.Response_OK {
			r.remember(named(deployKeyKeys, p.Key), &record.Memo{Response: p.Response, Fingerprint: p.Fingerprint})
		}
		r.shelf.delete(key(pendingKeys, p.Number))
		return true
	})
}

// responseIfDue returns nil while a pending command should go on waiting.
func (r *Registry) responseIfDue(p *record.Pending) *request.Response {
	waited := r.since(p.Since)
	if p.Command != nil {
		for _, group := range r.lacking(p.Module, p.Compiling) {
			if r.limits.MaxCompile.Reached(waited) || r.limits.OwnerWait.Reached(min(waited, r.silence(group))) {
				return request.NewResponse(nil, conflict("group %d has not taken the module, so nothing was changed: see meridian status", group))
			}
		}
		return nil
	}
	if len(p.Owners) > 0 && len(p.Marks) == 0 {
		r.mark(p)
	}
	for _, mark := range p.Marks {
		switch {
		case r.env.Streams.Acked(grid.GroupID(mark.Group)) >= mark.Slice:
		case !slices.Contains(p.Owners, mark.Group):
			if !r.limits.OthersWait.Reached(waited) && !r.silent(mark.Group) {
				return nil
			}
		case !r.limits.OwnerWait.Reached(waited):
			return nil
		default:
			return request.NewResponse(nil, request.Refuse(request.Response_UNAVAILABLE,
				"the change is saved, and will take effect when group %d answers: see meridian status", mark.Group))
		}
	}
	return p.Response
}

// mark notes how far each group has to acknowledge to have the rows that have just been sent.
func (r *Registry) mark(p *record.Pending) {
	for _, g := range r.state.Groups {
		if !g.Retired {
			p.Marks = append(p.Marks, &record.Mark{Group: g.Id, Slice: r.env.Streams.Mark(grid.GroupID(g.Id))})
		}
	}
	r.shelf.put(key(pendingKeys, p.Number), p)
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
