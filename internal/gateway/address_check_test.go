package gateway

import (
	"net/http"
	"testing"

	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/token"
)

// P5682. Otherwise a new client with the lowest rate could never make its first call.
func TestTheCheckOfAnAddressTakesNoneOfATokensRate(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, Rate: 1})
	for range 10 {
		response, _ := gateway.do(http.MethodPost, apiv1connect.GridCallProcedure, secret, "\xff", "Content-Type", "application/proto")
		want(t, response.Status, "400 Bad Request")
	}
}
