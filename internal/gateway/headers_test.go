package gateway

import (
	"net/http"
	"strings"
	"testing"

	"meridian/internal/identity/token"
)

func TestHeadersAreHeldToTheirLimit(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	for _, fill := range []func(*http.Request, string){
		func(r *http.Request, filler string) { r.Header.Set("Filler", filler) },
		func(r *http.Request, filler string) { r.Host = filler },
	} {
		for size, status := range map[int]string{maxHeaderBytes - 1000: "200 OK", maxHeaderBytes + 1000: "400 Bad Request"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.url+"/v1/call/s/add", nil)
			request.Header.Set("Authorization", "Bearer "+g.token(token.Claims{Role: token.Call}))
			fill(request, strings.Repeat("x", size))
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			want(t, response.Status, status)
		}
	}
	if headersFit(&http.Request{Trailer: http.Header{strings.Repeat("x", maxHeaderBytes+1): nil}}) {
		t.Error("the names of trailers are not counted")
	}
}
