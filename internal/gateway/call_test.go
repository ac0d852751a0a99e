package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// post makes a call, and describes its reply, or its problem as "KIND CODE" and perhaps "retryable".
func (g *testGateway) post(target, secret, body string, headers ...string) string {
	g.Helper()
	response, text := g.do(http.MethodPost, callPath+target, secret, body, headers...)
	if response.StatusCode == http.StatusOK {
		return text
	}
	var p outcome.Problem
	if err := json.Unmarshal([]byte(text), &p); err != nil || p.Status != response.StatusCode || response.Header.Get("Content-Type") != outcome.ProblemType {
		g.Fatalf("%s is no problem: %s", response.Status, text)
	}
	if text = fmt.Sprint(p.Kind, " ", p.Code); p.Retryable {
		text += " retryable"
	}
	return text
}

func want(t testing.TB, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func identity(session string, number int) []string {
	return []string{"Meridian-Call", fmt.Sprintf("%s/%d/%d", session, number, time.Now().UnixMilli())}
}

func TestAReplySaysWhereTheCallRan(t *testing.T) {
	g := newTestGrid(t)
	response, body := g.open(0, Config{}).do(http.MethodPost, "/v1/call/s/add", g.token(token.Claims{Role: token.Call}), "")
	h := response.Header
	want(t, fmt.Sprint(body, h["Meridian-Group"], h["Meridian-Epoch"], h["Content-Type"]), "1[1] [1] [application/octet-stream]")
}

// L2020.
func TestAReplyGivesItsLengthInAHeaderThatProxiesKeep(t *testing.T) {
	g := newTestGrid(t)
	response, body := g.open(0, Config{}).do(http.MethodPost, "/v1/call/s/add", g.token(token.Claims{Role: token.Call}), "")
	want(t, response.Header.Get("Meridian-Length"), fmt.Sprint(len(body)))
}

func TestAResendAtAnyGatewayGetsTheSameOutcome(t *testing.T) {
	g := newTestGrid(t)
	one, two := g.open(0, Config{}), g.open(1, Config{})
	ada, renewed := g.token(token.Claims{Role: token.Call}), g.token(token.Claims{Role: token.Call})
	want(t, one.post("s/add", ada, "", identity("x", 1)...), "1")
	want(t, two.post("s/add", renewed, "", identity("x", 1)...), "1")
	want(t, two.post("s/reject", ada, "", identity("x", 2)...), "reject rejected")
	want(t, one.post("s/add", ada, "", append(identity("x", 3), "Meridian-Received", "2")...), "2")
	want(t, one.post("s/add", ada, "", identity("x", 1)...), "outcome_unknown outcome_unknown")
}

func TestOneSubjectCannotReachAnothersSession(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	ada, eve := g.token(token.Claims{Role: token.Call}), g.token(token.Claims{Role: token.Operate, Subject: "eve"})
	want(t, gateway.post("s/add", ada, "", identity("x", 1)...), "1")
	want(t, gateway.post("s/add", eve, "", identity("x", 1)...), "2")
	want(t, gateway.post("s/add", eve, "", identity("x", 2)...), "3")
	want(t, gateway.post("s/add", ada, "", identity("x", 2)...), "4")
}

func TestLentSessionsAreReusedButNeverAfterAFailure(t *testing.T) {
	g := newTestGrid(t)
	gateway, ada := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	want(t, gateway.post("s/add", ada, ""), "1")
	want(t, gateway.post("s/add", ada, ""), "2")
	want(t, gateway.post("s/hang", ada, "", "Meridian-Timeout", "1"), "outcome_unknown outcome_unknown")
	want(t, gateway.post("s/hang", ada, "", append(identity("x", 1), "Meridian-Timeout", "1")...), "outcome_unknown outcome_unknown retryable")
	for i := 3; i < 10; i++ {
		want(t, gateway.post("s/add", ada, ""), fmt.Sprint(i))
	}
	eventually(t, "the service keeps only the outcome of the session that is still lent", func() bool { return g.kept("s") == 1 })
	g.change(func() {
		used := 0
		for _, session := range g.byAddress["s"].sessions {
			if session.ran > 0 {
				used++
			}
		}
		if used != 2 {
			t.Errorf("calls ran in %d sessions, want one before the failure and one after it", used)
		}
	})
}

func TestBadCallsAreRefusedAndHoldNoRoom(t *testing.T) {
	g := newTestGrid(t)
	gateway, ada := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	for _, c := range []struct {
		target, body string
		headers      []string
		code         string
	}{
		{target: "nobody/add", code: "unknown_address"},
		{target: "../add", code: "unknown_address"},
		{target: "s", code: "malformed"},
		{target: "s/", code: "malformed"},
		{target: "%ff/add", code: "malformed"},
		{target: strings.Repeat("s", grid.MaxAddressBytes+1) + "/add", code: "malformed"},
		{target: "s/" + strings.Repeat("m", grid.MaxMethodBytes+1), code: "malformed"},
		{target: "s/add", body: strings.Repeat("x", grid.MaxBodyBytes+1), code: "too_large"},
		{target: "s/$import", code: "forbidden"},
		{target: "s/%24open", code: "forbidden"},
		{target: "s/add", headers: []string{"Meridian-Call", ""}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Call", "x/1"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Call", "/1/1"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Call", "x/0/1"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Call", "x/1/-1"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Call", "x/1/1", "Meridian-Call", "x/2/1"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Call", "x/1/1800000000000000000"}, code: "bad_stamp"},
		{target: "s/add", headers: []string{"Meridian-Call", "x/1/1", "Meridian-Received", "1"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Timeout", "soon"}, code: "malformed"},
		{target: "s/add", headers: []string{"Meridian-Patience", "long"}, code: "malformed"},
	} {
		if got := gateway.post(c.target, ada, c.body, c.headers...); got != "refusal "+c.code {
			t.Errorf("%.20s %v: got %q, want %s", c.target, c.headers, got, c.code)
		}
	}
	if response, _ := gateway.do(http.MethodGet, "/v1/call/s/add", ada, ""); response.StatusCode != http.StatusMethodNotAllowed {
		t.Errorf("a GET got %s", response.Status)
	}
	want(t, gateway.post("s/add", ada, strings.Repeat("x", grid.MaxBodyBytes)), "1")
	if room := gateway.room.Load(); room != 0 {
		t.Errorf("%d units of room are still held", room)
	}
}

func FuzzParseCall(f *testing.F) {
	f.Add("s/add", "x/1/1800000000000", "0")
	f.Add("%zz/", "//", "-")
	f.Fuzz(func(t *testing.T, target, identity, number string) {
		header := http.Header{"Meridian-Call": {identity}, "Meridian-Received": {number}, "Meridian-Timeout": {number}}
		c, identified, d := parseCall(callPath+target, header)
		if d != nil || check(&bearer{}, &c, identified) != nil {
			return
		}
		if call := new(bearer).routed(&c, grid.SessionID{}); len(c.Session) == 0 || call.Number == 0 || call.FirstSent < 0 || call.Timeout <= 0 {
			t.Fatalf("let in %+v", call)
		}
	})
}

// The stand-in for a service that was lost with its group answers so for a while, with every clock right.
func TestACallWhoseStampIsForgottenDoesNotBlameTheClocks(t *testing.T) {
	g := newTestGrid(t)
	_, text := g.open(0, Config{}).do(http.MethodPost, callPath+"s/forgotten", g.token(token.Claims{Role: token.Call}), "")
	var p outcome.Problem
	if err := json.Unmarshal([]byte(text), &p); err != nil || !p.Retryable || !strings.Contains(text, "retired") || strings.Contains(text, "disagree") {
		t.Errorf("the answer is %s", text)
	}
}
