package gateway

import (
	"net/http"
	"strings"
	"testing"

	"meridian/internal/token"
)

func TestHeadersAreHeldToTheirLimit(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	for size, status := range map[int]string{maxHeaderBytes - 1000: "200 OK", maxHeaderBytes + 1000: "400 Bad Request"} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.url+"/v1/call/s/add", nil)
		request.Header.Set("Authorization", "Bearer "+g.token(token.Claims{Role: token.Call}))
		request.Header.Set("Filler", strings.Repeat("x", size))
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		want(t, response.Status, status)
	}
}
