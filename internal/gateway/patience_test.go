package gateway

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
)

// S1581.
func TestAPatientCallKeepsItsPlaceInABacklogAfterItsRequestHasEnded(t *testing.T) {
	g := newTestGrid(t)
	gateway, ada := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	want(t, gateway.post("s/add", ada, ""), "1")
	gateway.cfg.Router.Call([]router.Call{{Address: []byte("s"), Method: []byte("hang"), Number: 1, Timeout: time.Hour}}, func(router.Outcome) {})
	want(t, gateway.post("s/crowded", ada, ""), "")
	// On a busy machine the router may take the group for down for a moment, and then keeps no call.
	eventually(t, "the call is held, though its request has timed out", func() bool {
		told := gateway.post("s/add", ada, "", append(identity("x", 1), "Meridian-Timeout", "1", "Meridian-Patience", "180000")...)
		backlogs := make(chan []router.Backlog, 1)
		gateway.cfg.Router.Backlogs(func(b []router.Backlog) { backlogs <- b })
		b := <-backlogs
		return told == "outcome_unknown outcome_unknown retryable" && len(b) == 1 && b[0].Held == 1
	})
}
