package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/testservice"
)

// operator is what is known to whoever gives the registry its commands.
type operator struct {
	commands  int // given so far; it makes their keys
	open      int // that have had no response
	last      string
	accepted  []*apiv1.Move   // as their orders were answered
	aborted   map[uint64]bool // moves that a cancel is said to have stopped
	created   int
	prefixes  []string                 // of the tenants that new services are dealt out to
	meddling  bool                     // it gives commands that may be refused
	attending bool                     // see simulation.attend
	expiring  bool                     // see simulation.expireRecords
	reviving  bool                     // see outcome.amidRevival
	loadedAt  map[string]time.Duration // when each revived service was resumed, or else never
	impaired  bool                     // some replicas will not be ready for long, so that doesn't wait for them
	// amend, if set, changes each order that bustle has drawn.
	amend func(*apiv1.OrderRequest)
}

func (o *operator) pending() string {
	return unless(o.open == 0, fmt.Sprint(o.open, " commands have no response, perhaps ", o.last))
}

func (o *operator) key() string {
	o.commands++
	return fmt.Sprint("key-", o.commands)
}

// command submits until the registry responds, which it does into response. The error is a refusal.
func (s *simulation) command(c *request.Command, response proto.Message, done func(error)) {
	const timeout = 10 * time.Second
	s.operator.open++
	s.operator.last = fmt.Sprintf("%T", c.Kind)
	c.Operator = true
	answered, body := false, c.Encode()
	var submit func()
	submit = func() {
		if answered {
			return
		}
		near := slices.DeleteFunc(slices.Clone(s.gateways), func(g *gateway) bool { return g.remote })
		pick(s.Rand, near...).router.Submit(grid.Registry, body, timeout, func(encoded []byte, err error) {
			if err != nil || answered {
				return
			}
			if r, err := request.Decode(encoded, response); r.Code != request.Response_UNAVAILABLE {
				answered = true
				s.operator.open--
				done(err)
			}
		})
		s.After(timeout, submit)
	}
	submit()
}

// must is the done of a command that only one of the registry's limits could refuse.
func (s *simulation) must(what string) func(error) {
	return func(err error) {
		if err != nil && !s.overRegistryLimit(err) {
			s.fail("%s was refused: %w", what, err)
		}
	}
}

// query asks the registry's leader, and waits.
func (s *simulation) query(q *request.Query, response proto.Message) {
	s.await(waitLimit, func() string {
		leader := s.registry.leader()
		if leader == nil {
			return "the registry has no leader"
		}
		report := leader.ask(q.Question())
		if report == nil || report.Error != "" {
			return "the registry answers no query: " + report.GetError()
		}
		if _, err := request.Decode(report.Registry, response); err != nil {
			return err.Error()
		}
		return ""
	})
}

func (s *simulation) announce(g *group) {
	add := &apiv1.AddGroupRequest{Group: uint32(g.id)}
	s.command(&request.Command{Kind: &request.Command_AddGroup{AddGroup: add}}, nil, func(err error) {
		s.must("adding a group")(err)
		if int(g.id) < s.setup.groups {
			return
		}
		for _, gw := range s.gateways { // a real one finds it in the survey that it makes each second, and one that starts is told
			if gw.life != nil && !gw.life.Ended() {
				gw.router.Meet(g.id)
			}
		}
	})
}

// create deploys a service on each of these groups. They join s.services when the registry has responded.
func (s *simulation) create(code []byte, on ...grid.GroupID) []*service {
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Key: s.operator.key()}
	var services []*service
	for _, id := range on {
		address := s.operator.newAddress()
		services = append(services, &service{address: address, edition: 1, born: id})
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: address, Group: proto.Uint32(uint32(id))})
	}
	command, began := &request.Command{Kind: &request.Command_Deploy{Deploy: deploy}}, s.Now()
	if s.operator.meddling && s.Chance(0.3) { // an impatient operator, whose key must keep it from deploying twice
		s.command(command, nil, func(error) {})
	}
	s.command(command, nil, func(err error) {
		squeezed := slices.ContainsFunc(on, func(id grid.GroupID) bool { return s.refusedForBudget(id, began, err) })
		if s.operator.meddling && (refused(err, request.Response_CONFLICT) || refused(err, request.Response_NOT_FOUND) || squeezed) {
			s.count("deploy refused") // its group is being drained, is down, is too new, or has had its budget lowered
			return
		}
		if s.must("a deploy")(err); err == nil {
			s.enrol(services)
		}
	})
	return services
}

// deployOn creates witnesses, and waits for them.
func (s *simulation) deployOn(on ...grid.GroupID) []*service {
	services := s.create(testservice.Module(1), on...)
	s.await(waitLimit, s.operator.pending)
	return services
}

// deploy deals n witnesses out to the groups, or as many as the registry has room for.
func (s *simulation) deploy(n int) []*service {
	n = min(n, s.shared.Registry.MaxServices.Get())
	before := len(s.services)
	s.await(waitLimit, func() string {
		var on []grid.GroupID
		for i := len(s.services) - before; i < n && len(on) < s.shared.Registry.MaxBatch.Get(); i++ {
			on = append(on, grid.GroupID(i%len(s.groups)))
		}
		s.deployOn(on...)
		return unless(len(s.services)-before == n, "the services have not been deployed")
	})
	return slices.Clone(s.services[before:])
}

func (s *simulation) upgrade(c *service) { s.upgradeTo(c, uint8(2+s.Rand.IntN(3))) }

func (s *simulation) upgradeTo(c *service, edition uint8) {
	c.edition = unsureEdition
	upgrade := &apiv1.UpgradeRequest{Address: c.address, Module: &apiv1.Module{Code: testservice.Module(edition)}}
	s.command(&request.Command{Kind: &request.Command_Upgrade{Upgrade: upgrade}}, nil, func(err error) {
		s.say("upgrade of %s: %v", c.address, err)
		if s.count(unlessRefused("upgrade", err)); err == nil {
			c.edition = edition
		}
	})
}

// unsureEdition marks a service whose upgrade has been ordered, and not confirmed.
const unsureEdition = 0

func (s *simulation) delete(c *service) {
	c.doomed, c.deleted = true, true
	var again func(error)
	command := &request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: c.address}}}
	again = func(err error) {
		s.say("delete of %s: %v", c.address, err)
		s.count(unlessRefused("delete", err))
		if refused(err, request.Response_CONFLICT) || refused(err, request.Response_FULL) && s.setup.wide != nil {
			s.later(300*time.Millisecond, func() { s.command(command, nil, again) })
		}
	}
	s.command(command, nil, again)
}

func refused(err error, code request.Response_Code) bool {
	refusal, ok := errors.AsType[*request.Refusal](err)
	return ok && refusal.Code == code
}

// drain closes a group for a while, which also gives its deleted services another owner.
func (s *simulation) drain(g *group) {
	set := func(undo bool, done func(error)) {
		s.command(&request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: uint32(g.id), Undo: undo}}}, nil, done)
	}
	set(false, func(err error) {
		s.count(unlessRefused("drain", err))
		s.later(s.Between(time.Millisecond, time.Second), func() { set(true, func(error) {}) })
	})
}

// later gives a command after a while. Meanwhile it counts as unanswered.
func (s *simulation) later(d time.Duration, give func()) {
	s.operator.open++
	s.After(d, func() {
		s.operator.open--
		give()
	})
}

func unlessRefused(what string, err error) string {
	if err != nil {
		return what + " refused"
	}
	return what
}

func to(c *service, g grid.GroupID) *apiv1.Placement {
	return &apiv1.Placement{Address: c.address, Group: uint32(g)}
}

// order gives an order. Now and then it gives it twice, which must move nothing twice.
func (s *simulation) order(o *apiv1.OrderRequest, done func(*apiv1.OrderResponse)) {
	o.Key = s.operator.key()
	command := &request.Command{Kind: &request.Command_Order{Order: &request.Order{Request: o}}}
	first, second := new(apiv1.OrderResponse), new(apiv1.OrderResponse)
	s.command(command, first, func(err error) {
		s.must("an order")(err)
		for _, m := range first.Moves {
			s.say("move %d: %s from %d to %d", m.Id, m.Address, m.Source, m.Destination)
		}
		s.operator.accepted = append(s.operator.accepted, first.Moves...)
		s.reached["move refused"] += len(first.Refusals)
		if first.Order != 0 && s.Chance(0.1) {
			s.command(command, second, func(error) {
				if second.Order != first.Order && !s.forgetsMoves() {
					s.fail("order %d, given again, became order %d", first.Order, second.Order)
				}
			})
		}
		done(first)
	})
}

func (s *simulation) cancel(order uint64) {
	response := new(apiv1.CancelResponse)
	s.command(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Order: order}}}, response, func(err error) {
		s.must("a cancel")(err)
		s.noteCancelled(response)
	})
}

func (s *simulation) cancelMove(id uint64) {
	response := new(apiv1.CancelResponse)
	cancel := &apiv1.CancelRequest{Ids: []uint64{id}}
	s.command(&request.Command{Kind: &request.Command_Cancel{Cancel: cancel}}, response, func(error) { s.noteCancelled(response) })
}

func (s *simulation) noteCancelled(response *apiv1.CancelResponse) {
	for _, m := range response.Moves {
		s.say("move %d is cancelled", m.Id)
		s.operator.aborted[m.Id] = true
	}
	s.reached["cancel came too late"] += len(response.Refusals)
}

// steer pauses an order's moves for a while.
func (s *simulation) steer(order uint64) {
	set := func(paused bool, done func(error)) {
		steer := &apiv1.SteerRequest{Order: order, Paused: &paused}
		s.command(&request.Command{Kind: &request.Command_Steer{Steer: steer}}, nil, done)
	}
	s.count("order paused")
	set(true, func(error) {
		s.later(s.Between(time.Millisecond, time.Second), func() { set(false, func(error) {}) })
	})
}

// meddle does one of the things that operators do.
func (s *simulation) meddle() {
	s.operator.meddling = true
	c := pick(s.Rand, s.services...)
	switch n := s.Rand.IntN(100); {
	case n < 5:
		s.create(testservice.Module(1), pick(s.Rand, s.groups...).id)
	case n < 8 && c.edition == 1:
		s.migrateAmidCommands(c)
	case n < 10 && c.edition == 1:
		s.upgrade(c)
	case n < 13 && !c.doomed && c != s.services[0]:
		s.delete(c)
	case n == 13 && len(s.groups) < s.setup.groups+1 && len(s.gone) == 0:
		s.count("group added")
		g := s.found(grid.GroupID(len(s.groups)))
		s.groups = append(s.groups, g)
		s.announce(g)
	case n < 17:
		s.drain(pick(s.Rand, s.groups...))
	case n < 21:
		s.issueToken()
	case n < 25:
		s.export(c)
	case n < 27:
		s.squeezeModules(pick(s.Rand, s.groups...))
	case n < 29 && len(s.operator.prefixes) > 1:
		s.squeezeQuota()
		s.survey()
	case n < 30:
		s.survey()
	case n < 40:
		s.bounce(c, 2+s.Rand.IntN(3))
	case n < 52:
		s.stageSome()
	case n < 56:
		s.orderWave()
	default:
		s.order(s.drawOrder(), s.secondThoughts)
	}
}

// survey asks what the status would. Whatever state the registry is in, that must not stop it.
func (s *simulation) survey() {
	q := &request.Query{Kind: &request.Query_Survey{Survey: &request.SurveyQuery{Services: true, Now: int64(s.TrueTime())}}}
	pick(s.Rand, s.gateways...).router.Ask(grid.Registry, q.Question(), time.Second, func(*control.Report, error) {})
}

func (s *simulation) issueToken() {
	token := &apiv1.Token{Id: s.operator.key()}
	s.command(&request.Command{Kind: &request.Command_IssueToken{IssueToken: token}}, nil, func(err error) {
		if !refused(err, request.Response_EXISTS) { // it has been submitted again
			s.must("a token")(err)
		}
	})
}

// export reads a service's state page by page, as far as it gets. What a whole export has read must have the
// digest that the service has kept. In a wide seed it must also hold every call that had been confirmed when it began.
func (s *simulation) export(c *service) {
	through, sum := pick(s.Rand, s.gateways...).router, store.Sum{}
	confirmed, revivals, began := c.confirmed, c.revivals, s.Now()
	var head testservice.Mark
	var read func(owner grid.GroupID, q *control.ExportQuestion)
	read = func(owner grid.GroupID, q *control.ExportQuestion) {
		through.Ask(owner, &control.Question{Kind: &control.Question_Export{Export: q}}, 15*time.Second, func(r *control.Report, _ error) {
			page := r.GetExport()
			if page == nil {
				return
			} else if page.Importing { // a gateway refuses such an export
				s.count("export refused during a revival")
				s.expectRevival(c, began)
				return
			}
			err := store.EachPair(page.Pairs, func(key, value []byte) error {
				sum = sum.Plus(store.SumOf(key, value))
				if mark, ok := testservice.Head(key[1:], value); ok { // after the host's tag
					head = mark
				}
				return nil
			})
			switch {
			case err != nil || len(page.Next) == 0 && sum.Digest != page.Digest:
				s.fail("the export of %s doesn't match its digest", c.address)
			case len(page.Next) == 0 && head.Line < confirmed && c.revivals == revivals:
				s.fail("promise 4: the export of %s ends at line %d, and line %d had been confirmed before it began", c.address, head.Line, confirmed)
			case len(page.Next) == 0:
				s.count("service exported")
			default:
				read(owner, &control.ExportQuestion{Service: q.Service, Image: page.Image, From: page.Next})
			}
		})
	}
	if s.setup.wide != nil { // as a gateway does: a cached route may lead to an owner that is frozen, and has been succeeded
		where := new(apiv1.WhereResponse)
		s.command(&request.Command{Kind: &request.Command_Where{Where: &apiv1.WhereRequest{Address: c.address}}}, where, func(err error) {
			if err == nil {
				read(grid.GroupID(where.Service.Group), &control.ExportQuestion{Service: where.Service.Id})
			}
		})
		return
	}
	confirmed = 0
	through.Resolve(c.address, time.Second, func(row *control.Row, err error) {
		if err == nil {
			read(grid.GroupID(row.Owner), &control.ExportQuestion{Service: row.Service})
		}
	})
}

// drawOrder mixes moves and swaps. On so few groups, several moves often make a cycle.
func (s *simulation) drawOrder() *apiv1.OrderRequest {
	o := new(apiv1.OrderRequest)
	for range pick(s.Rand, 1, 1, 2, 3, 6) {
		a, b := pick(s.Rand, s.services...), pick(s.Rand, s.services...)
		if s.Chance(0.25) {
			o.Swaps = append(o.Swaps, &apiv1.Swap{A: a.address, B: b.address})
		} else {
			o.Moves = append(o.Moves, to(a, pick(s.Rand, s.groups...).id))
		}
	}
	if s.Chance(0.2) {
		o.BytesPerSecond = 64 << 10 << s.Rand.IntN(5)
	}
	return o
}

func (s *simulation) secondThoughts(r *apiv1.OrderResponse) {
	delay := s.Between(time.Millisecond, time.Second)
	switch n := s.Rand.IntN(10); {
	case r.Order == 0:
	case n < 2:
		s.later(delay, func() { s.cancel(r.Order) })
	case n == 2:
		s.later(delay, func() { s.steer(r.Order) })
	}
}

// bounce moves a service on as soon as the registry lets it: back to where it was, or to a third group.
func (s *simulation) bounce(c *service, times int) {
	if times == 0 || !s.hostile || c.doomed {
		return
	}
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, pick(s.Rand, s.groups...).id)}}, func(r *apiv1.OrderResponse) {
		s.After(s.Between(5*time.Millisecond, 100*time.Millisecond), func() { s.bounce(c, times-len(r.Moves)) })
	})
}
