package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"meridian/api/v1/apiv1connect"
)

// S431. The first gateway takes connections, and then fails them.
func TestARequestGoesToTheNextGatewayIfThatIsSafe(t *testing.T) {
	for _, c := range []struct {
		scheme, procedure string
		goesOn            bool
	}{
		{"https", apiv1connect.GridPinProcedure, true}, // it fails in the handshake
		{"http", apiv1connect.GridPinProcedure, false},
		{"http", apiv1connect.GridExportProcedure, true},
		{"http", apiv1connect.GridDirectoryProcedure, true},
	} {
		serve := func(handler http.HandlerFunc) string {
			s := httptest.NewUnstartedServer(handler)
			s.Config.Protocols = new(http.Protocols)
			s.Config.Protocols.SetUnencryptedHTTP2(true)
			s.Start()
			t.Cleanup(s.Close)
			return s.Listener.Addr().(*net.TCPAddr).String()
		}
		var reached atomic.Bool
		broken := serve(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		sound := serve(func(http.ResponseWriter, *http.Request) { reached.Store(true) })
		client, err := New(Config{Gateways: []string{c.scheme + "://" + broken, "http://" + sound}})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		f := newFailover(client)
		defer f.close()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://grid"+c.procedure, strings.NewReader("{}"))
		response, err := f.Do(request)
		if err == nil {
			response.Body.Close()
		}
		if reached.Load() != c.goesOn {
			t.Errorf("%s by %s: the second gateway was reached: %v (%v)", c.procedure, c.scheme, reached.Load(), err)
		}
	}
}
