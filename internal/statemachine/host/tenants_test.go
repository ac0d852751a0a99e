package host

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

// deployFor gives a tenant so many services, whose addresses end in their ids.
func (g *bench) deployFor(tenant string, first grid.ServiceID, n int) {
	hash := sha256.Sum256([]byte("code"))
	var rows []*control.Row
	for id := uint32(first); len(rows) < n; id++ {
		rows = append(rows, &control.Row{Service: id, Address: fmt.Sprint(tenant, ":", id), Epoch: 1, Module: hash[:], Access: &control.Access{Tenant: tenant}})
	}
	g.rows(rows...)
}

// callAs makes a call in a new session.
func (g *bench) callAs(caller grid.Caller, to grid.ServiceID, method, body string) {
	c := grid.ClientCall{
		To: to, Epoch: 1, Caller: caller, Session: grid.SessionID{g.machine.Index()}, Number: 1, FirstSent: g.now, Method: []byte(method), Body: []byte(body),
	}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

func (g *bench) lastStatus() grid.Status { return g.answers[len(g.answers)-1].Status }

func (g *bench) setQuota(q *control.Quota) {
	q.Tenant = "acme"
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Quota{Quota: q}}).Encode())
}

func (g *bench) answerLookup() {
	g.restart() // a wait for the registry must outlast that
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_LookUp{LookUp: g.host.lookups.asked}}).Encode())
}

var ann = grid.NewCaller("acme", "ann", false)

func TestAPrivateServiceTakesOnlyItsTenantsCalls(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.deployFor("zeta", 11, 1)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Self != "acme:10" {
			return h.Call([]byte("acme:10"), []byte("m"), nil, nil, nil, 0)
		}
		g.ran = append(g.ran, string(m.Identity))
		return nil
	}
	tryAll := func() []string {
		g.restart()
		bob, old := grid.NewCaller("zeta", "bob", false), grid.NewCaller("", "acme:ann", false)
		for _, caller := range []grid.Caller{ann, bob, old, nil, grid.NewCaller("", "boss", true)} {
			g.callAs(caller, 10, "m", "")
		}
		g.callAs(bob, 11, "m", "")
		g.answerLookup()
		g.callAs(old, a, "m", "")
		g.answerLookup()
		defer func() { g.ran = nil }()
		return g.ran
	}
	set := func(access *control.Access) {
		g.rows(&control.Row{Service: 10, Address: "acme:10", Epoch: 1, Access: access})
	}
	g.expect(tryAll(), "[acme:ann :boss]")
	set(&control.Access{Tenant: "acme", OpenTo: []string{"zeta"}})
	g.expect(tryAll(), "[acme:ann zeta:bob :boss zeta:]")
	set(&control.Access{Tenant: "acme", OpenToAll: true})
	g.expect(tryAll(), "[acme:ann zeta:bob :acme:ann  :boss zeta: :]")
	set(&control.Access{Tenant: "acme"})
	g.expect(tryAll(), "[acme:ann :boss]")
	g.callAs(ann, a, "m", "")
	g.expect(g.lastStatus() == grid.Private, "true")
}

func TestAThousandServicesBuyOneShare(t *testing.T) {
	for _, method := range []string{"set", "slow", "endless"} { // of 1 µs, 1 ms and all the fuel
		t.Run(method, func(t *testing.T) {
			g := newBench(t)
			g.deployFor("small", 10, 1)
			g.deployFor("large", 11, 1000)
			each, entries := 2, 200
			if method == "set" {
				each, entries = 20, 3
			}
			var calls [][]byte
			for n := range uint64(1000 * each) {
				calls = append(calls, call(10, 2*n+1, 0, method), call(11+grid.ServiceID(n%1000), 2*n+2, 0, method))
			}
			g.stream(1, calls...)
			had := map[string]time.Duration{}
			for range 2 {
				for range entries {
					g.wait(time.Millisecond)
				}
				for s := range g.host.services {
					had[grid.Prefix(g.host.rows[s.id].Address)] += timeOf(s.meter.fuel)
				}
				g.restart()
			}
			if small, large := had["small"], had["large"]; g.host.rows[10].service.mail.Queued() == 0 || 5*small <= 4*large || 5*large <= 4*small {
				t.Errorf("one service has had %v, and a thousand %v", small, large)
			}
			t.Log(had)
		})
	}
}

func TestARestartChangesNoTenantsTurn(t *testing.T) {
	run := func(restarts bool) uint64 {
		g := newBench(t)
		g.deployFor("acme", 10, 3)
		g.deployFor("zeta", 13, 30)
		g.setQuota(&control.Quota{Millicores: 20, Bytes: 100})
		g.flood(a)
		for n := range uint64(200) {
			g.stream(1, call(10+grid.ServiceID(n%3), 2001+2*n, 0, "slow"), call(13+grid.ServiceID(n%30), 2002+2*n, 0, []string{"slow", "set", "endless"}[n%7%3]))
			if g.wait(time.Millisecond); restarts && n%5 == 0 {
				g.restart()
			}
		}
		return g.machine.StateHash()
	}
	if run(false) != run(true) {
		t.Fatal("a replica that restarts diverges")
	}
}

func TestAQuotaOfBytesStopsOnlyGrowth(t *testing.T) {
	lower(t, &defaults.Host.QuotaGrace, 100)
	g := newBench(t)
	g.deployFor("acme", 10, 2)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "later" {
			return h.SetTimer(nil, m.Now, []byte("put"), m.Body)
		}
		size, _ := strconv.Atoi(string(m.Body))
		return h.Put([]byte("k"), make([]byte, size-2))
	}
	try := func(to grid.ServiceID, method, size string) string {
		g.callAs(ann, to, method, size)
		g.wait(time.Millisecond)
		g.restart()
		return fmt.Sprint(g.host.rows[to].service.data.Bytes, ": ", g.told())
	}
	g.expect(try(10, "put", "600"), "600: 1 replied")
	g.setQuota(&control.Quota{Bytes: 800, BytesElsewhere: 100})
	g.expect(try(11, "put", "101"), `0: 1 rejected the tenant "acme" has reached its quota of bytes: its services may store 800`)
	g.expect(try(11, "put", "100"), "100: 1 replied")
	g.stream(1, call(11, 150, 0, "put")) // a service's call continues accepted work
	g.expect(g.host.rows[11].service.data.Bytes, "150")
	g.expect(try(11, "later", "200"), "200: 1 replied") // a timer may go further
	g.expect(try(10, "put", "590"), "590: 1 replied")
	g.expect(try(11, "later", "900"), "200: 1 replied") // but not without end: it is kept
	g.setQuota(&control.Quota{Bytes: 1500})
	g.expect(try(10, "put", "600"), "600: 1 replied")
	g.expect(g.host.rows[11].service.data.Bytes, "900")
	g.rows(&control.Row{Service: 11, Epoch: 1, Deleted: true, Access: &control.Access{Tenant: "acme"}})
	g.expect(try(10, "put", "1500"), "1500: 1 replied")
}

func TestAQuotaOfCPURefusesClientsAndPacesTheRest(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.setQuota(&control.Quota{Millicores: 10})
	first := grid.ClientCall{To: 10, Epoch: 1, Caller: ann, Number: 1, FirstSent: g.now, Method: []byte("set")}
	send := func() { g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, first.Append(nil)))) }
	send()
	var calls [][]byte
	for n := range uint64(200) {
		calls = append(calls, call(10, n+1, n, "slow"))
	}
	g.stream(1, calls...)
	pass := func(seconds int) uint64 {
		for range 50 * seconds {
			g.wait(20 * time.Millisecond)
		}
		g.restart()
		return g.host.rows[10].service.usage.calls - 1
	}
	if ran := pass(3); ran < 45 || ran > 55 { // ten a second, and two seconds' worth ahead
		t.Errorf("%d calls have run", ran)
	}
	g.callAs(ann, 10, "set", "")
	g.expect(g.lastStatus() == grid.OverQuota, "true")
	g.expect(g.host.describeLoad(new(control.LoadQuestion)).LongWaits, "[]")
	g.answers = nil
	g.expect(g.client(1, g.now, "set"), "1 replied") // another tenant's
	send()
	g.expect(pass(18), "200")
	g.callAs(ann, 10, "set", "")
	g.expect(g.told(), "1 replied, 1 replied 200")
}

func TestAHandlerThatIsUndoneForALookupCountsAgainstTheQuotaOfCPU(t *testing.T) {
	untilRefused := func(method string) uint64 {
		g := newBench(t)
		g.deployFor("acme", 10, 1)
		g.setQuota(&control.Quota{Millicores: 10})
		for range 100 {
			g.callAs(ann, 10, method, "")
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_LookUp{LookUp: g.host.lookups.asked}}).Encode())
			if g.lastStatus() == grid.OverQuota {
				break
			}
		}
		return g.host.rows[10].service.usage.calls
	}
	if once, twice := untilRefused("slow"), untilRefused("stray"); twice != (once+1)/2 {
		t.Errorf("the quota allows %d calls that run once, and %d that run twice", once, twice)
	}
}

// H808.
func TestAServicesLastWordsStayWithinItsTenant(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.rows(&control.Row{Service: 10, Address: "acme:10", Epoch: 1, Access: &control.Access{Tenant: "acme", OpenToAll: true}})
	g.handler = func(sandbox.Host, *sandbox.Message) error {
		return sandbox.LastWords{Cause: fmt.Errorf("%w: exit status 1", sandbox.ErrTrap), Line: "the reserve is 4711"}
	}
	const words, bare = "trap: the reserve is 4711", "trap: exit status 1"
	for _, c := range []struct {
		caller grid.Caller
		to     grid.ServiceID
		told   string
	}{
		{ann, 10, words}, {grid.NewCaller("", "boss", true), 10, words}, {grid.NewCaller("", "old", false), a, words}, {nil, a, words},
		{grid.NewCaller("acme2", "bob", false), 10, bare}, {grid.NewCaller("", "acme:ann", false), 10, bare}, {nil, 10, bare},
	} {
		g.callAs(c.caller, c.to, "bid", "")
		g.expect(g.told(), "1 rejected "+c.told)
	}
	g.stream(1, call(10, 1, 0, "bid"))
	g.expect(string(g.sent[len(g.sent)-1].Body), bare)
}
