package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/egress"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

// An egress seed is an ordinary one, in which plain services and instances of a class also send requests to the outside, and are moved
// meanwhile. The gateways' Senders are the real ones. The web beyond them refuses connections, breaks them, hangs, and answers at length.
// Of every four seeds one has a rollout, one restores a backup, and one loses a group and revives its services.
//
// The web notes each request that reaches it. At the end that is held against the outcomes that the services have stored.

const (
	errandClass = "errands"
	// The operator allows the first two hosts, and gives the secret for the first.
	trustedHost, otherHost, forbiddenHost = "trusted.test:443", "other.test:443", "forbidden.test:443"
	secretName, secretValue               = "key", "Bearer of the seed"
)

// A web is all servers outside a grid. It outlasts a restore.
type web struct {
	trouble float64           // the chance of each kind
	visits  map[string]visit  // by testservice.Errand.Run
	runs    map[string]string // the same, by Idempotency-Key
	closed  bool              // nothing may be sent, since the grid has been restored

	addresses []string
	services  []*service
	made      int
	accepted  map[string]string // the errands that this grid has confirmed: each one's address, by its id
}

type visit struct {
	key   string
	times int
}

// RunEgress is Run for an egress seed.
func RunEgress(ctx context.Context, seed uint64, log io.Writer) Result {
	s := newSimulation(seed, log)
	s.interruption = ctx.Err
	s.setup = drawSetup(s.Universe)
	// The audit excuses no errand for a limit of calls, a full disk or a wrong clock.
	maps.DeleteFunc(s.setup.drawn.values, func(name string, _ int64) bool {
		section, _, _ := strings.Cut(name, ".")
		return section != "Egress" && section != "Sender" && name != "Host.SmallReplyBytes" && name != "Host.SweepItems" &&
			(section != "Move" || !slices.Contains(oftenDrawn, name))
	})
	s.setup.excluded = []string{"clock jump", "fast clocks in a group", "time passes", "full disks"}
	if s.setup.refusals = s.Chance(0.8); s.setup.refusals {
		s.setup.weather.Repeat = 0
	}
	if seed%4 == 0 {
		s.setup.rollouts.count = 1
	} else if seed%4 == 3 {
		s.setup.wide, s.setup.weather.Repeat = new(widening), 0
		s.prepareForRevival()
	}
	s.openWeb(pick(s.Rand, 0, 0.03, 0.15))
	return s.playBeside(s.deployErrands, s.sendErrands, s.auditErrands, (*simulation).resumeErrands)
}

// playBeside plays a seed that has some services of another kind beside the usual ones. The seed picks a backup or a revival.
func (s *simulation) playBeside(deploy func(), work func(while func() bool), audit func(), resume func(restored *simulation)) Result {
	return s.play(func() {
		s.boot()
		s.deploy(max(3, s.setup.groups))
		deploy()
		s.planRollouts(s.setup.rollouts.count, s.setup.duration/2)
		if s.seed%4 == 2 {
			s.backups = s.newBackups()
		} else if s.seed%4 == 3 {
			until := s.Now() + 4*time.Second
			work(func() bool { return s.Now() < until })
			s.revival()
		}
		work(func() bool { return s.lively })
		s.unleash(s.setup.duration)
		s.prolongFaults()
		s.conclude()
		audit()
		if s.backups == nil {
			return
		}
		if s.backups.last == nil { // the faults have let none finish
			if err := s.backups.take(waitLimit); err != nil {
				s.fail("no backup of a healed grid: %w", err)
			}
		}
		s.backups.checkRestore(resume)
	})
}

// openWeb comes before the grid boots.
func (s *simulation) openWeb(trouble float64) {
	s.web = &web{trouble: trouble, visits: map[string]visit{}, runs: map[string]string{}, accepted: map[string]string{}}
	s.load = func(code []byte) (sandbox.Program, error) {
		program, _ := testservice.LoadErrands(code)
		return program, nil
	}
}

// sealer returns the gateways' key. A restored grid has another.
func (s *simulation) sealer() egress.Sealer { return fmt.Append(nil, "restored: ", s.origin != nil) }

func (s *simulation) startSender(g *gateway, repeats bool) {
	if s.web != nil {
		egress.New(egress.Config{Router: g.router, Client: webClient{s, g.life}, Sealer: s.sealer(), Limits: s.newLimits(), Repeats: repeats}, g.life)
	}
}

func (s *simulation) deployErrands() {
	s.web.addresses = s.deployEverywhere("errand", errandClass, testservice.ErrandModule)
	allow := &apiv1.SetEgressRequest{Allow: []string{trustedHost, otherHost}}
	s.command(&request.Command{Kind: &request.Command_SetEgress{SetEgress: allow}}, nil, s.must("their hosts"))
	s.setSecret()
	s.web.services = s.findDeployed("errand")
}

// errandServices returns the plain ones and the partitions, or else the criers.
func (s *simulation) errandServices() []*service {
	if s.audience != nil {
		return s.audience.services
	} else if s.web == nil {
		return nil
	}
	return s.web.services
}

func (s *simulation) setSecret() {
	sealed, err := s.sealer().Seal("", secretName, secretValue, []string{trustedHost})
	s.must("the secret")(err)
	s.command(&request.Command{Kind: &request.Command_SetSecret{SetSecret: &request.SetSecret{Secret: sealed}}}, nil, s.must("the secret"))
	s.await(waitLimit, s.operator.pending)
}

// sendErrands has clients call, and the operator move the services that they call.
func (s *simulation) sendErrands(goOn func() bool) {
	s.often(max(s.setup.callGap, 20*time.Millisecond), func() bool {
		to := s.newSession(&service{address: pick(s.Rand, s.web.addresses...)})
		for range pick(s.Rand, 1, 1, 2, 6) {
			s.sendErrand(to, testservice.Errand{
				Host: pick(s.Rand, trustedHost, trustedHost, trustedHost, otherHost, otherHost, forbiddenHost), Secret: pick(s.Rand, "", "", secretName),
				AtMostOnce: s.Chance(0.5), Padding: pick(s.Rand, 0, 0, 0, 6000), Timeout: pick(s.Rand, 50*time.Millisecond, time.Second, 4*time.Second),
				Fails: s.Chance(0.05),
			})
		}
		return goOn()
	})
	s.often(s.setup.orderGap, func() bool {
		move := &apiv1.Placement{Address: pick(s.Rand, s.web.addresses...), Group: uint32(s.Rand.IntN(s.setup.groups))}
		s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{move}}, func(*apiv1.OrderResponse) {})
		return goOn()
	})
}

func (s *simulation) sendErrand(to *session, e testservice.Errand) {
	w := s.web
	w.made++
	e.ID = fmt.Sprint("errand ", w.made)
	body, _ := json.Marshal(e)
	s.call(to, testservice.ErrandRun, body, func(o *outcome) {
		if o.status == grid.Replied {
			w.accepted[e.ID] = to.service.address
		} else if reason := string(o.body); reason != testservice.AsAsked && reason != sandbox.ErrNoRoom.Error() && !s.deadGroupRetired() {
			s.fail("%s, at %s, has the status %d: %s", e.ID, to.service.address, o.status, o.body)
		}
	})
}

// A webClient is the egress.Client of one life of a gateway.
type webClient struct {
	s    *simulation
	life *simworld.Life
}

func answerTo(run string) string { return "the answer to " + run }

var webHead = outside.NewResponseHead(200).With("server", "simulated")

func (c webClient) Send(a *egress.Attempt, done func(egress.Result)) {
	s, w, run := c.s, c.s.web, string(bytes.TrimRight(a.Body, " "))
	takes := min(s.Between(100*time.Microsecond, pick(s.Rand, 5*time.Millisecond, 5*time.Millisecond, 2*time.Second)), a.Timeout)
	result := egress.Result{Sent: true}
	switch {
	case s.Chance(w.trouble):
		result = egress.Result{Failure: "connection refused"}
	case s.Chance(w.trouble):
		result.Failure = "connection reset"
	case s.Chance(w.trouble) || takes == a.Timeout:
		result.Failure, takes = "no answer in time", a.Timeout
	case s.Chance(w.trouble):
		result.Head, result.Failure, result.Lasting = webHead, "too large", true
	default:
		result.Head, result.Body = webHead, append([]byte(answerTo(run)), bytes.Repeat([]byte(" "), pick(s.Rand, 0, 0, 0, 20_000))...)
	}
	s.After(takes/2, func() {
		if result.Sent && (!c.life.Ended() || s.Chance(0.5)) {
			s.noteVisit(a, run)
		}
	})
	s.After(takes, func() { done(result) })
}

func (s *simulation) noteVisit(a *egress.Attempt, run string) {
	w, headers := s.web, map[string]string{}
	for _, h := range a.Headers {
		headers[h.Name] = h.Value
	}
	v, key := w.visits[run], headers["Idempotency-Key"]
	secret, hasSecret := headers["Authorization"]
	switch other, used := w.runs[key]; {
	case w.closed:
		s.fail("%s was sent by a restored grid, before its operator had said so", run)
	case a.Host == forbiddenHost:
		s.fail("%s was sent to a host that is not allowed", run)
	case hasSecret && (a.Host != trustedHost || secret != secretValue):
		s.fail("%s has brought %q to %s", run, secret, a.Host)
	case key == "" || v.times > 0 && v.key != key:
		s.fail("%s has come with the keys %q and %q", run, v.key, key)
	case used && other != run:
		s.fail("%s has the key of %s", run, other)
	case v.times > 0 && a.AtMostOnce:
		s.fail("%s was to be sent at most once, and has come twice", run)
	case v.times > 0:
		s.count("request sent again")
	}
	w.visits[run], w.runs[key] = visit{key, v.times + 1}, run
}

// readErrands waits until every errand has an outcome, and for any second one.
func (s *simulation) readErrands() (all []testservice.Errand) {
	read := func() (pending string) {
		all = nil
		for _, address := range s.web.addresses {
			from := s.newSession(&service{address: address})
			from.eras = router.ClientsEra // or a restored or revived one may refuse it
			s.call(from, testservice.ErrandList, nil, func(o *outcome) {
				var list []testservice.Errand
				if json.Unmarshal(o.body, &list) != nil {
					pending = fmt.Sprintf("the errands of %s can't be read: status %d: %s", address, o.status, o.body)
				}
				all = append(all, list...)
			})
		}
		s.await(waitLimit, s.clients.pending)
		if i := slices.IndexFunc(all, func(e testservice.Errand) bool { return len(e.Outcomes) == 0 }); i >= 0 {
			pending = all[i].Run + " has no outcome"
		}
		s.pass(500 * time.Millisecond)
		return pending
	}
	s.await(3*waitLimit, read)
	s.pass(5 * time.Second)
	s.await(waitLimit, read)
	return all
}

func (s *simulation) auditErrands() {
	w, stored, runs := s.web, map[string]bool{}, map[string]bool{}
	for _, e := range s.readErrands() {
		stored[e.ID], runs[e.Run] = true, true
		o, visits := e.Outcomes[0], w.visits[e.Run].times
		refused := e.Host == forbiddenHost || e.Secret != "" && e.Host != trustedHost
		switch {
		case len(e.Outcomes) > 1 || e.Run == "":
			s.fail("%s has had the outcomes %v", e.ID, e.Outcomes)
		case o.Status == sandbox.Rejected && visits > 0:
			s.fail("%s was rejected with %q, and has reached its server", e.Run, o.Body)
		case o.Status == sandbox.Replied && (o.Body != answerTo(e.Run) || refused):
			s.fail("%s has had the response %q", e.Run, o.Body)
		case (o.Status == sandbox.Replied || o.Status == sandbox.NoReply) != (visits > 0 && bytes.Equal(o.Head, webHead)):
			s.fail("%s has the status %d and the head %q, after %d visits", e.Run, o.Status, o.Head, visits)
		}
		s.count(fmt.Sprint("request ended with status ", o.Status))
		s.reached["requests checked"]++
	}
	if s.origin != nil || s.deadGroupRetired() { // it lacks what came after its backup
		return
	}
	for _, id := range slices.Sorted(maps.Keys(w.accepted)) {
		if !stored[id] {
			s.fail("%s has confirmed %s, and doesn't have it", w.accepted[id], id)
		}
	}
	for _, run := range slices.Sorted(maps.Keys(w.visits)) {
		if !runs[run] {
			s.fail("%s has reached its server, and its handler's run has not counted", run)
		}
	}
}

// resumeErrands is the plot of a restored grid. It numbers its new requests as the old grid has numbered others.
func (s *simulation) resumeErrands() {
	s.await(waitLimit, s.unreadyReplicas)
	s.web.closed = true
	until := s.Now() + 2*time.Second
	s.sendErrands(func() bool { return s.Now() < until })
	s.pass(s.Between(time.Second, 5*time.Second))
	s.web.closed = false
	s.command(&request.Command{Kind: &request.Command_ResumeEgress{ResumeEgress: true}}, nil, s.must("the end of the hold"))
	s.pass(s.Between(time.Millisecond, 3*time.Second))
	s.setSecret()
	s.pass(2 * time.Second)
	s.await(waitLimit, s.clients.pending)
	s.auditErrands()
	s.count("requests checked after a restore")
}
