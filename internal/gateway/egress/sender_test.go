package egress

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simworld"
)

// A rig is a Sender's router and client. Each tenant has one service, of its own name, on group 0. Hosts that begin with "hangs" or "breaks" do.
type rig struct {
	*simworld.Universe
	sender   *Sender
	instruct func(grid.GroupID, []byte)
	regained func(grid.GroupID)
	hosts    []string
	version  uint64
	quota    uint32 // of each tenant
	silent   bool   // the registry is
	asked    int
	acks     bool
	body     []byte // of each response

	offers  uint64
	sent    map[string]int // by tenant and host
	reports map[uint64]outside.Report
	posted  int // bytes
}

func newRig(hosts ...string) *rig {
	r := &rig{Universe: simworld.New(1), hosts: hosts, version: 1, acks: true, sent: map[string]int{}, reports: map[uint64]outside.Report{}}
	slices.Sort(r.hosts)
	r.sender = New(Config{Router: r, Client: r, Sealer: Sealer("key")}, r.NewLife(r.Self(), new(simworld.Hardware)))
	return r
}

func (r *rig) Self() grid.NodeID                           { return grid.NodeID{Group: grid.Gateways} }
func (r *rig) OnInstructions(f func(grid.GroupID, []byte)) { r.instruct = f }
func (r *rig) OnRegained(f func(grid.GroupID))             { r.regained = f }

func (r *rig) Post(_ string, _ grid.GroupID, head, rest []byte) {
	var report outside.Report
	if _, _, _, fields := grid.Header(slices.Concat(head, rest)); report.Decode(fields) != nil {
		panic("a malformed report")
	}
	if r.posted += len(rest); report.News != outside.Working {
		r.reports[report.Number] = report
	}
	if report.News.Final() && r.acks {
		r.instruct(0, (&outside.Instruction{Verb: outside.Ack, Subject: report.Subject}).Append(nil))
	}
}

func (r *rig) FindRows(addresses []string, _ bool, done func(map[string]*control.Row)) {
	rows := map[string]*control.Row{}
	for _, address := range addresses {
		rows[address] = &control.Row{Service: 1, Address: address, Access: &control.Access{Tenant: address}}
	}
	done(rows)
}

func (r *rig) Ask(_ grid.GroupID, _ *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	if r.asked++; r.silent {
		r.After(timeout, func() { done(nil, fmt.Errorf("no response")) })
		return
	}
	policy := &request.EgressPolicy{Version: r.version, Quota: r.quota, Rules: &request.EgressRules{Hosts: r.hosts}}
	report := &control.Report{Registry: control.Append(nil, request.NewResponse(policy, nil))}
	r.After(time.Millisecond, func() { done(report, nil) })
}

// slowAnswer is how long the host "slow" takes.
const slowAnswer = 20 * time.Second

func (r *rig) Send(a *Attempt, done func(Result)) {
	if r.sent[a.Tenant+" "+a.Host]++; strings.HasPrefix(a.Host, "hangs") {
		r.After(a.Timeout, func() { done(Result{Sent: true, Failure: "no answer"}) })
	} else if a.Host == "slow:80" && a.Timeout < slowAnswer {
		r.After(a.Timeout, func() { done(Result{Sent: true, Failure: "no answer"}) })
	} else if a.Host == "slow:80" {
		r.After(slowAnswer, func() { done(Result{Sent: true, Head: outside.NewResponseHead(200)}) })
	} else if strings.HasPrefix(a.Host, "breaks") {
		r.After(time.Millisecond, func() { done(Result{Sent: true, Head: outside.NewResponseHead(200), Failure: "broken off"}) })
	} else {
		r.After(time.Millisecond, func() { done(Result{Sent: true, Head: outside.NewResponseHead(200), Body: r.body}) })
	}
}

// offer has group 0 offer some requests, and returns the number of the last.
func (r *rig) offer(tenant, host string, n int) uint64 {
	for range n {
		r.offerAs(0, tenant, tenant, outside.Request{URL: "http://" + host})
	}
	return r.offers
}

func (r *rig) offerAs(from grid.GroupID, address, tenant string, q outside.Request) uint64 {
	r.offers++
	i := outside.Instruction{Verb: outside.Offer, Subject: outside.Subject{Number: r.offers, Offer: 1}, Service: 1, Address: address, Tenant: tenant, Head: q.Encode()}
	copy(i.Key[:], fmt.Sprint(r.offers))
	r.instruct(from, i.Append(nil))
	return r.offers
}

func (r *rig) pass(d time.Duration) {
	for until := r.Now() + d; r.Step(until); {
	}
}

func (r *rig) expect(t *testing.T, number uint64, news outside.News, words string) {
	t.Helper()
	if got := r.reports[number]; got.News != news || !strings.Contains(string(got.Outcome), words) {
		t.Errorf("request %d has the news %d %.200q, and not %d %q", number, got.News, got.Outcome, news, words)
	}
}

func TestHostsThatHangHoldUpNoOtherHostOrTenant(t *testing.T) {
	r := newRig("hangs:80", "hangs-too:80", "fine:80")
	for i := range 8 {
		r.offer(fmt.Sprint("greedy", i), "hangs:80", 10_000)
		r.offer(fmt.Sprint("greedy", i), "hangs-too:80", 1000)
		r.pass(10 * time.Millisecond)
	}
	own, other := r.offer("greedy0", "fine:80", 1), r.offer("modest", "fine:80", 8)
	r.pass(200 * time.Millisecond)
	r.expect(t, own, outside.Answered, "")
	r.expect(t, other, outside.Answered, "")
	l := limits.Default().Sender
	if stats := r.sender.Stats(); stats.Flying > int64(l.Flights.Get()) || stats.Open*int64(l.RequestBytes.Get()) > int64(l.QueuedBytes.Get()) || r.sent["greedy0 hangs:80"] > 256 {
		t.Errorf("it has sent %d for the first host, and holds %+v", r.sent["greedy0 hangs:80"], stats)
	}
	r.pass(outside.DefaultTimeout + l.RulesIdle.Get() + time.Second)
	r.expect(t, 1, outside.Unknown, "no answer")
	r.expect(t, 1000, outside.Unsent, "has waited 30s for its turn")
	r.expect(t, 10_000, outside.Declined, "")
	if s := r.sender; len(s.jobs)+len(s.ordered)+len(s.active)+len(s.starved)+s.flights+s.bytes > 0 || s.ticking {
		t.Errorf("at rest it still has %d jobs, %d flights and %d bytes", len(s.jobs), s.flights, s.bytes)
	}
}

func TestAHostThatHangsLeavesSomeOfItsTenantsQuota(t *testing.T) {
	if knownbug.Open(t, "P4304", `the healthy host has been sent nothing`) {
		return
	}
	r := newRig("hangs:80", "fine:80")
	r.quota = 100
	r.offer("acme", "hangs:80", 100)
	r.pass(time.Second)
	r.offer("acme", "fine:80", 1)
	if r.pass(10 * time.Second); r.sent["acme fine:80"] == 0 {
		t.Errorf("the healthy host has been sent nothing, and the other %d requests", r.sent["acme hangs:80"])
	}
}

// P4303.
func TestInABacklogEveryRequestIsAnsweredOrNotSent(t *testing.T) {
	r := newRig("slow:80")
	for range 120 {
		r.offer("acme", "slow:80", 20)
		r.pass(time.Second)
	}
	r.pass(2 * outside.DefaultTimeout)
	if told := r.sender.Stats().Told; told[outside.Unknown] > 0 || told[outside.Unsent] == 0 || told[outside.Answered]+told[outside.Unsent] != r.offers {
		t.Errorf("%d were answered, %d not sent, and %d lost", told[outside.Answered], told[outside.Unsent], told[outside.Unknown])
	}
}

func TestResponsesThatAreNotTakenHoldUpOnlyTheirTenant(t *testing.T) {
	r := newRig("fine:80")
	r.acks, r.body = false, make([]byte, 1<<18)
	r.offer("greedy", "fine:80", 1000)
	r.pass(100 * time.Millisecond)
	if r.sent["greedy fine:80"] > 256+128 || r.posted > 3<<20 {
		t.Errorf("it has sent %d requests, and posted %d bytes", r.sent["greedy fine:80"], r.posted)
	}
	other := r.offer("modest", "fine:80", 1)
	r.pass(100 * time.Millisecond)
	r.expect(t, other, outside.Answered, "")
	r.acks = true
	r.pass(2 * time.Second)
	r.expect(t, 1000, outside.Answered, "")
}

func TestARequestWhoseResponseBreaksOffIsNotSentAgain(t *testing.T) {
	r := newRig("breaks:80")
	number := r.offer("acme", "breaks:80", 1)
	r.pass(outside.DefaultTimeout)
	r.expect(t, number, outside.Unread, "broken off")
	if n := r.sent["acme breaks:80"]; n != 1 {
		t.Errorf("it was sent %d times", n)
	}
}

func TestANewLeaderIsToldAtOnceWhatTheOldOneHasNotAcknowledged(t *testing.T) {
	r := newRig("fine:80")
	r.acks = false
	number := r.offer("acme", "fine:80", 1)
	r.pass(10 * time.Millisecond)
	clear(r.reports)
	r.regained(0)
	r.pass(time.Millisecond)
	r.expect(t, number, outside.Answered, "")
}

func TestAGroupIsBelievedOnlyAboutItsOwnServices(t *testing.T) {
	r, q := newRig("fine:80"), outside.Request{URL: "http://fine"}
	honest, ofAnotherGroup, ofAnotherTenant := r.offerAs(0, "acme", "acme", q), r.offerAs(1, "acme", "acme", q), r.offerAs(0, "zeta", "acme", q)
	r.pass(time.Second)
	r.expect(t, honest, outside.Answered, "")
	r.expect(t, ofAnotherGroup, outside.Declined, "")
	r.expect(t, ofAnotherTenant, outside.Declined, "")
}

func TestRulesAreNewEnoughAndOutlastTheRegistry(t *testing.T) {
	r := newRig()
	if r.pass(time.Minute); r.asked > 0 {
		t.Error("it has asked the registry, and has no request")
	}
	before := r.offer("acme", "fine:80", 1)
	r.pass(10 * time.Millisecond)
	r.hosts, r.version = []string{"fine:80"}, 2
	after := r.offer("acme", "fine:80", 1)
	r.pass(10 * time.Millisecond)
	r.expect(t, before, outside.Unsent, "not allowed")
	r.expect(t, after, outside.Answered, "")

	r.pass(time.Hour)
	r.silent = true
	known, unknown := r.offer("acme", "fine:80", 1), r.offer("zeta", "fine:80", 1)
	r.pass(time.Minute)
	r.expect(t, known, outside.Answered, "")
	r.expect(t, unknown, outside.Unsent, "for the registry's rules")

	r.silent, r.hosts, r.version = false, nil, 3
	r.pass(2 * time.Second)
	denied := r.offer("acme", "fine:80", 1)
	r.pass(10 * time.Millisecond)
	r.expect(t, denied, outside.Unsent, "not allowed")
}

// P4302.
func TestRulesAreFetchedForATenantThatHasUsedAnotherGateway(t *testing.T) {
	r := newRig("fine:80")
	r.instruct(0, (&outside.Instruction{Verb: outside.Expect, Tenant: "acme"}).Append(nil))
	r.pass(time.Hour)
	r.silent = true
	first := r.offer("acme", "fine:80", 1)
	r.pass(time.Minute)
	r.expect(t, first, outside.Answered, "")
}

func TestAMalformedRequestIsRefusedWithItsReason(t *testing.T) {
	r, header := newRig("fine:80", "fine:443"), func(name, value string) []outside.Header { return []outside.Header{{Name: name, Value: value}} }
	for words, q := range map[string]outside.Request{
		"not a URL":                   {URL: "fine/path"},
		"no user":                     {URL: "http://fine:80@other/"},
		"to other:80 are not allowed": {URL: "http://other#@fine/"},
		"to fine:81 are not allowed":  {URL: "http://FINE.:081/"},
		"not HOST:PORT":               {URL: "http://fïne/"},
		"link-local":                  {URL: "http://[fe80::1]/"},
		`the method "CONNECT"`:        {URL: "http://fine/", Method: "CONNECT"},
		`the method "GET /x"`:         {URL: "http://fine/", Method: "GET /x"},
		`the header "host"`:           {URL: "http://fine/", Headers: header("host", "other")},
		"control character":           {URL: "http://fine/", Headers: header("A", "b\r\nHost: other")},
		"from 0 to 5m0s":              {URL: "http://fine/", Timeout: time.Hour},
	} {
		number := r.offerAs(0, "acme", "acme", q)
		r.pass(10 * time.Millisecond)
		r.expect(t, number, outside.Unsent, words)
	}
	if len(r.sent) > 0 {
		t.Errorf("it has sent %v", r.sent)
	}
}

func TestASecretOpensOnlyAsItWasSealedAndNeedsTLS(t *testing.T) {
	sealer := Sealer("key")
	sealed, err := sealer.Seal("acme", "name", "open sesame", []string{"fine:443"})
	if err != nil || sealer.Open("acme", sealed) != "open sesame" || strings.Contains(sealed.String(), "sesame") {
		t.Fatal(sealed, err)
	}
	if _, err := sealer.Seal("acme", "name", "\uFEFFopen sesame", sealed.Hosts); err == nil { // L4019
		t.Error("a byte order mark is sealed")
	}
	rules := newRules(&request.EgressPolicy{Rules: &request.EgressRules{Tenant: "acme", Hosts: sealed.Hosts, Secrets: []*request.SealedSecret{sealed}}}, sealer)
	for url, sent := range map[string]bool{"https://fine": true, "http://fine:443": false} {
		a, _ := parse(&outside.Instruction{Head: (&outside.Request{URL: url, Headers: []outside.Header{{Name: "A", Value: "name", Secret: true}}}).Encode()})
		if ruling := rules.judge(&a); (ruling.refusal == nil) != sent {
			t.Errorf("%s: %+v", url, ruling)
		}
	}
	ofOthers := sealer.Open("zeta", sealed) + Sealer("other").Open("acme", sealed)
	if sealed.Hosts = []string{"other:443"}; ofOthers+sealer.Open("acme", sealed) != "" {
		t.Error("it opens for another tenant, key or host")
	}
}

// P4301.
func TestASenderThatStopsReportsTheRequestsThatItCannotWaitFor(t *testing.T) {
	r := newRig("hangs:80")
	ordinary, once := r.offer("acme", "hangs:80", 1), r.offerAs(0, "acme", "acme", outside.Request{URL: "http://hangs", AtMostOnce: true})
	r.pass(10 * time.Millisecond)
	for _, j := range r.sender.ordered {
		r.instruct(0, (&outside.Instruction{Verb: outside.Grant, Subject: j.Subject}).Append(nil))
	}
	r.sender.Drain()
	r.pass(10 * time.Millisecond)
	if stats := r.sender.Stats(); stats.Attempts != 2 || stats.Open != 2 {
		t.Fatalf("while it drains it has %+v", stats)
	}
	r.sender.Abandon()
	r.pass(time.Millisecond)
	r.expect(t, once, outside.Unknown, "has stopped")
	r.expect(t, ordinary, 0, "") // it may have been sent, so only silence can give it back
	if open := r.sender.Stats().Open; open != 0 {
		t.Errorf("it still has %d", open)
	}
	if r.pass(time.Hour); r.sender.flights != 0 || r.sender.bytes != 0 {
		t.Errorf("after the late results it counts %d flights and %d bytes", r.sender.flights, r.sender.bytes)
	}
}
