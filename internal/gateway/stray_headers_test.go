package gateway

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
)

func TestACallDoesNotRunWithAHeaderThatWouldBeIgnored(t *testing.T) {
	g := newTestGrid(t)
	gateway, ada := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	key := []string{apiv1.KeyHeader, "once"}
	for _, header := range [][]string{identity("x", 1), {"Meridian-Deadline", "1"}, key, {"X-" + apiv1.KeyHeader, "once"}} {
		response, text := gateway.do(http.MethodPost, "/meridian.v1.Grid/Call", ada, `{"address": "s", "method": "add"}`, append(header, "Content-Type", "application/json")...)
		if !strings.Contains(text, "invalid_argument") {
			t.Errorf("with %s: %s: %s", header[0], response.Status, text)
		}
	}
	want(t, gateway.post("s/add", ada, "", key...), "refusal malformed")
	want(t, gateway.post("s/add", ada, "", append(identity("x", 1), key...)...), "1")
}

func TestOnlyTheTwoCodesOfDoubtStandForACallThatMayHaveRun(t *testing.T) {
	for code := outcome.Rejected; code <= outcome.Overloaded; code++ {
		var e ending
		e.Code = code
		got := apiError(e).Code()
		if doubt := got == connect.CodeUnavailable || got == connect.CodeDeadlineExceeded; doubt != (code.Kind() == outcome.Unknown) {
			t.Errorf("%v is told as %v", code, got)
		}
	}
}
