package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
)

// P975.
func TestTheNotFoundOfAProxyInGoIsNotAGateways(t *testing.T) {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := requests.Add(1)
		if n == 2 || n == 3 { // these reach the gateway
			w.Header().Set(apiv1.FormatsHeader, "26")
		}
		if w.Header().Set("Content-Type", "application/proto"); n != 2 {
			http.NotFound(w, r)
		}
	}))
	defer server.Close()
	c, _ := New(Config{Gateways: []string{server.URL}})
	defer c.Close()
	c.api.routes[0].onlyHTTP1.Store(true)
	_, err := c.Grid().Directory(t.Context(), connect.NewRequest(new(apiv1.DirectoryRequest)))
	for i, want := range []bool{true, false, false, true} {
		if _, proxied := errors.AsType[*ProxyError](err); proxied != want {
			t.Errorf("request %d: %v", i+1, err)
		}
		_, err = c.Grid().Where(t.Context(), connect.NewRequest(new(apiv1.WhereRequest)))
	}
}
