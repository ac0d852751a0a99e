package gateway

import (
	"net/http"
	"testing"
	"time"

	"meridian/internal/identity/token"
)

// H811.
func TestARevocationThatIsConfirmedIsOnEveryGatewaysDisk(t *testing.T) {
	g, dirs := newTestGrid(t), []string{t.TempDir(), t.TempDir()}
	g.peers = len(dirs)
	gateway, other := g.open(0, Config{Dir: dirs[0]}), g.open(1, Config{Dir: dirs[1]})
	eventually(t, "the lists have come", func() bool { return gateway.bearers.revoked.known() && other.bearers.revoked.known() })
	revoke := func() string {
		response, _ := gateway.do(http.MethodPost, "/meridian.v1.Grid/RevokeToken", g.token(token.Claims{Role: token.Operate}), `{"id": "stolen"}`, "Content-Type", "application/json")
		return response.Status
	}
	g.change(func() { g.revoked = []string{"stolen"} })
	gateway.revoked.patience = time.Minute
	want(t, revoke(), "200 OK")
	for _, dir := range dirs {
		var saved revocations
		if err := saved.load(dir); err != nil || !saved.ids["stolen"] {
			t.Errorf("a gateway has saved %v: %v", saved.ids, err)
		}
	}
	g.change(func() { g.noAnswers = true })
	gateway.revoked.patience = spreadPoll
	want(t, revoke(), "503 Service Unavailable")
}

// H811.
func TestAGatewayThatMissedARevocationLearnsItFromAnother(t *testing.T) {
	t.Parallel()
	g, dir := newTestGrid(t), t.TempDir()
	g.peers = 2
	late := g.open(1, Config{Dir: dir})
	eventually(t, "the list has come", late.bearers.revoked.known)
	late.stop()
	g.change(func() { g.revoked = []string{"stolen"} })
	eventually(t, "the list has come", g.open(0, Config{Dir: t.TempDir()}).bearers.revoked.known)
	g.change(func() { g.noAnswers = true })
	late, stolen := g.open(1, Config{Dir: dir}), g.token(token.Claims{ID: "stolen", Role: token.Call})
	eventually(t, "the token is refused", func() bool { return late.post("s/add", stolen, "") == "refusal unauthenticated" })
}
