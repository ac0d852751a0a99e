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
	upgradeStopped(t, func(g *oldGrid) { g.run(g.release, "down") })
}

func TestAllThatTheReleaseStoredOpensAfterACrash(t *testing.T) {
	upgradeStopped(t, func(g *oldGrid) {
		for _, n := range g.local.Nodes() {
			g.must(n.Kill())
		}
	})
}

func upgradeStopped(t *testing.T, stopGrid func(*oldGrid)) {
	const alarms = 20 // a second apart, so that some are due before the stop, and the others during or after it
	g := startOldGrid(t, "--groups 3 --replicas 3")
	l := g.deployLedgers(2, 12)
	stopCallers := l.startCallers()

	// Each ledger keeps an outcome that nobody has acknowledged, and owes a client and another ledger a reply.
	firstSent := time.Now().UnixMilli()
	identified := func(session string, number uint64, address, method, body string) *apiv1.CallRequest {
		identity := &apiv1.CallIdentity{Session: session, Number: number, FirstSentUnixMs: firstSent}
		return &apiv1.CallRequest{Address: address, Method: method, Body: []byte(body), Identity: identity}
	}
	replies := map[*apiv1.CallRequest]string{}
	for i, address := range l.addresses {
		saved := identified("saved", 1, address, "add", "saved")
		held, relayed := identified("held", 1, address, "hold", "client"), identified("relayed", 1, address, "relay", l.peerOf(i)+" hold service")
		replies[saved], replies[held], replies[relayed] = "1", "client", "service"
		ask(g, g.api.Call, saved)
		go g.api.Call(t.Context(), connect.NewRequest(held))
		go g.api.Call(t.Context(), connect.NewRequest(relayed))
	}
	for _, address := range l.addresses {
		g.awaitCount(address, "holds", 2)
		g.call(address, "alarm", fmt.Sprint(alarms))
	}
	moves := l.holdMovesInEachPhase()

	stopGrid(g)
	g.rollOut()
	g.awaitPresentBuild()

	for _, address := range l.addresses {
		g.call(address, "release", "client")
		g.call(address, "release", "service")
	}
	for call, want := range replies {
		if got := string(ask(g, g.api.Call, call).Body); got != want {
			t.Errorf("a resend of %v got %q, and not %q", call, got, want)
		}
	}
	for _, address := range l.addresses {
		if got := string(ask(g, g.api.Call, identified("saved", 2, address, "add", "saved")).Body); got != "2" {
			t.Errorf("the second call of a session with %s got %q", address, got)
		}
		g.awaitCount(address, "holds", 2)
		g.awaitCount(address, "rings", alarms)
	}
	l.finish(moves)
	stopCallers()
	l.audit()
}
