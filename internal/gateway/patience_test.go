package gateway

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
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
	sessions := 0
	eventually(t, "such an answer says that the call is held (P1654)", func() bool {
		sessions++
		response, _ := gateway.do(http.MethodPost, callPath+"s/add", ada, "", append(identity(strconv.Itoa(sessions), 1), "Meridian-Timeout", "1", "Meridian-Patience", "180000")...)
		return response.Header.Get("Meridian-Held") == "1"
	})
}

// S1221.
func TestAResendOverHTTPCanBeMarkedAsInDoubt(t *testing.T) {
	for _, value := range []string{"", "1", "yes"} {
		c, _, denied := parseCall(callPath+"a/m", http.Header{"Meridian-Call": {"x/1/1"}, "Meridian-In-Doubt": {value}})
		if got := new(bearer).routed(&c, grid.SessionID{}).InDoubt; got != (value == "1") || (denied != nil) != (value == "yes") {
			t.Errorf("%q is read as %v, and denied with %v", value, got, denied)
		}
	}
}
