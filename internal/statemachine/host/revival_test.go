package host

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

const heir grid.ServiceID = 4

// reviveHeir has the group take over an empty service from a lost one.
func (g *bench) reviveHeir() {
	hash := sha256.Sum256([]byte("code"))
	g.rows(&control.Row{Service: uint32(heir), Address: "heir", Epoch: 2, Revivals: 1, Module: hash[:]})
}

func (g *bench) callHeir(method string, body []byte) string {
	s := g.host.rows[heir].service
	c := grid.ClientCall{To: heir, Epoch: 2, Session: grid.SessionID{g.host.env.Index}, Number: 1, FirstSent: g.now, Era: s.sessions.Era(), Method: []byte(method), Body: body}
	g.answers = nil
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	return g.told()
}

// callFar has each call call far, and notes the outcomes.
func (g *bench) callFar() {
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome {
			g.ran = append(g.ran, string(m.Body))
			return nil
		}
		return h.Call([]byte("far"), []byte("set"), nil, []byte("heard"), nil, 0)
	}
}

func (g *bench) sentOfKind(kind grid.Kind) (sent []grid.Message) {
	for _, m := range g.sent {
		if m.Kind == kind {
			sent = append(sent, m)
		}
	}
	g.sent = nil
	return sent
}

func TestARevivedCallerHearsOfItsOpenCallsOnlyFromTheirCallee(t *testing.T) {
	g := newBench(t)
	g.callFar()
	g.reviveHeir()
	for number := range uint64(3) {
		g.client(number+1, g.now, "pay")
	}
	g.checkpoint()
	var estate Estate
	var page []byte
	g.store.Scan(g.host.rows[a].service.space, nil, nil, func(key, value []byte) bool {
		if estate.Sort(key, value) == RecordPage {
			page = store.AppendPair(page, key, value)
		}
		return true
	})
	reply := func(number uint64) {
		g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: heir, Epoch: 2, From: far, Number: number, Status: grid.Replied, Body: fmt.Append(nil, number)}).Append(nil))
	}
	g.expect(g.callHeir(grid.MethodRevive, page), "1 replied loading")
	reply(1)
	g.expect(g.callHeir(grid.MethodRevive, append(page, estate.LastPage()...)), "1 replied waiting")
	g.restart()
	g.expect(g.callHeir(grid.MethodResume, nil), "1 replied running")
	g.wait(1)
	g.expect(g.ran, "[1]")
	asked := g.sentOfKind(grid.KindInquiry)[0]
	g.expect([]any{asked.Number, asked.Body}, "[3 [2 3]]")

	const first = 1 << calls.IncarnationBits
	g.callHeir("pay", nil)
	reply(2)
	reply(3)
	g.expect(g.ran, "[1 2 3]")
	g.callHeir("pay", nil)
	made := g.sentOfKind(grid.KindCall)
	g.expect([]uint64{made[0].After, made[0].Received, made[1].After, made[1].Received}, fmt.Sprint([]uint64{0, 1, first + 1, first}))
}

// The lost caller may have had their outcomes, and have let the callee forget it.
func TestCallsFromBeforeTheirCallersRevivalAreLostAndNeverRun(t *testing.T) {
	g := newBench(t)
	g.stream(1, call(a, 1, 0, "set"))
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 2, Revivals: 1})
	g.stream(1, call(a, 2, 1, "set"), inquiry(2, 3), call(a, 3, 2, "set"))
	g.expect(g.outcomes(), "[1:replied 2:replied 2:replied 3:lost]")
	g.expect(g.ran, "[a:1 a:2]")
}

func TestOnlyCallsFromBeforeTheirCalleesRevivalAreInDoubt(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		caller := newBench(t)
		caller.callFar()
		caller.client(1, caller.now, "pay")
		caller.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 2, Revivals: 1})
		caller.client(2, caller.now, "pay")
		caller.restart()
		caller.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: 2, Dead: true}}}).Encode())
		asked := caller.sentOfKind(grid.KindInquiry)[0]

		callee := newBench(t)
		callee.reviveHeir()
		asked.From, asked.To = far, heir
		callee.stream(1, asked.Append(nil))
		callee.flushTwice(restarts)
		callee.expect(callee.outcomes(), "[1:lost 2:rejected]")
	})
}

func TestARevivedImportStaysClosedUntilItsDigestIsChecked(t *testing.T) {
	g := newBench(t)
	g.reviveHeir()
	g.expect(g.callHeir(grid.MethodRevive, EstateOfImport(g.host.rows[heir].service.module[:]).LastPage()), "1 replied importing")
	g.restart()
	g.expect(g.callHeir(grid.MethodResume, nil), "1 replied importing")
	g.expect(g.callHeir("set", nil), "1 rejected "+string(errImporting))
	_, unloaded := g.host.Revivals()
	g.expect(unloaded, "[]")
	g.expect(g.callHeir(grid.MethodOpen, make([]byte, 8)), "1 replied")
	g.expect(g.callHeir("set", nil), "1 replied")
}

// S1540.
func TestAnOperatorsImportDoesNotSpoilARevival(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	s, operator, page := g.host.rows[10].service, grid.NewCaller("", "olga", true), string(store.AppendPair(nil, []byte("dk"), []byte("v")))
	s.importing, g.host.rows[10].Revivals = true, 1
	g.callAs(operator, 10, grid.MethodImport, page)
	g.expect([]any{g.lastStatus() == grid.Rejected, s.data.Keys}, "[true 0]")
	g.callAs(grid.NewCaller("acme", "ann", false), 10, grid.MethodRevive, page)
	g.expect([]any{g.lastStatus() == grid.Replied, s.data.Keys}, "[false 0]")
	g.callAs(operator, 10, grid.MethodRevive, page)
	g.expect([]any{g.lastStatus() == grid.Replied, s.data.Keys}, "[true 1]")
}

func TestAnOwnersPagesDoNotSpoilARevival(t *testing.T) {
	g := newBench(t)
	g.reviveHeir()
	g.expect(g.callHeir(grid.MethodImport, store.AppendPair(nil, []byte("dk"), []byte("v"))), "1 rejected "+string(errWaiting))
}

// L2151. In each case the data may hold the first tickets of a first revival.
func TestARevivedServiceGivesNoTicketThatItsBackupMayHold(t *testing.T) {
	const firstRevival = 1 << calls.IncarnationBits
	for name, last := range map[string]uint64{"revived in a history that a restore has left": firstRevival + 5, "imported from a grid where it was revived": 1<<61 + 5} {
		g := newBench(t)
		g.reviveHeir()
		lost := head{module: g.host.rows[heir].service.module, lastTicket: last}
		g.callHeir(grid.MethodRevive, store.AppendPair(nil, headKey, lost.appendValue(nil)))
		g.restart()
		g.callHeir(grid.MethodResume, nil)
		g.callHeir("defer", nil)
		if s := g.host.rows[heir].service; s.tickets.Len() != 1 || s.lastTicket <= firstRevival+5 {
			t.Errorf("%s: it has %d tickets, and the last is %#x", name, s.tickets.Len(), s.lastTicket)
		}
	}
}
