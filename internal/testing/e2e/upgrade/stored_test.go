//go:build slow

package upgrade

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
)

func TestAllThatTheReleaseStoredOpensAfterACleanStop(t *testing.T) {
	upgradeStopped(startLastRelease(t, "--groups 3 --replicas 3"), func(g *oldGrid) { g.run(g.release, "down") })
}

func TestAllThatTheReleaseStoredOpensAfterACrash(t *testing.T) {
	upgradeStopped(startLastRelease(t, "--groups 3 --replicas 3"), (*oldGrid).crash)
}

func upgradeStopped(g *oldGrid, stopGrid func(*oldGrid)) {
	const alarms = 20 // a second apart, so that some are due before the stop, and the others during or after it
	l := g.deployLedgers(2, 12)
	stopCallers := l.startCallers()
	d := l.runUpDebts(alarms)
	moves := l.holdMovesInEachPhase()

	stopGrid(g)
	g.rollOut()
	g.awaitPresentBuild()

	l.collectReplies(d)
	l.awaitAlarms(d)
	l.finish(moves)
	stopCallers()
	l.audit()
}

// debts are what each ledger owes: an outcome that nobody has acknowledged, a reply to a client and to another ledger, and its alarms.
type debts struct {
	FirstSent time.Time
	Alarms    int
}

func (d debts) call(session string, number uint64, address, method, body string) *apiv1.CallRequest {
	identity := &apiv1.CallIdentity{Session: session, Number: number, FirstSentUnixMs: d.FirstSent.UnixMilli()}
	return &apiv1.CallRequest{Address: address, Method: method, Body: []byte(body), Identity: identity}
}

// calls returns those of one ledger, by their replies.
func (d debts) calls(address, peer string) map[string]*apiv1.CallRequest {
	return map[string]*apiv1.CallRequest{
		"1":       d.call("saved", 1, address, "add", "saved"),
		"client":  d.call("held", 1, address, "hold", "client"),
		"service": d.call("relayed", 1, address, "relay", peer+" hold service"),
	}
}

func (l *ledgers) runUpDebts(alarms int) debts {
	d := debts{time.Now(), alarms}
	for i, address := range l.addresses {
		calls := d.calls(address, l.peerOf(i))
		ask(l.oldGrid, l.api.Call, calls["1"])
		go l.api.Call(l.Context(), connect.NewRequest(calls["client"]))
		go l.api.Call(l.Context(), connect.NewRequest(calls["service"]))
	}
	for _, address := range l.addresses {
		l.awaitCount(address, "holds", 2)
		l.call(address, "alarm", fmt.Sprint(alarms))
	}
	return d
}

func (l *ledgers) collectReplies(d debts) {
	for _, address := range l.addresses {
		l.call(address, "release", "client")
		l.call(address, "release", "service")
	}
	for i, address := range l.addresses {
		for want, call := range d.calls(address, l.peerOf(i)) {
			if got := string(ask(l.oldGrid, l.api.Call, call).Body); got != want {
				l.Errorf("a resend of %v got %q, and not %q", call, got, want)
			}
		}
		if got := string(ask(l.oldGrid, l.api.Call, d.call("saved", 2, address, "add", "saved")).Body); got != "2" {
			l.Errorf("the second call of a session with %s got %q", address, got)
		}
	}
}

// awaitAlarms also checks that no held call has run again.
func (l *ledgers) awaitAlarms(d debts) {
	for _, address := range l.addresses {
		l.awaitCount(address, "holds", 2)
		l.awaitCount(address, "rings", d.Alarms)
	}
}
