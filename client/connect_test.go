package client

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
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
		var reached atomic.Bool
		broken := servePlainHTTP2(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		sound := servePlainHTTP2(t, func(http.ResponseWriter, *http.Request) { reached.Store(true) })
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

func servePlainHTTP2(t *testing.T, handler http.HandlerFunc) string {
	s := httptest.NewUnstartedServer(handler)
	s.Config.Protocols = new(http.Protocols)
	s.Config.Protocols.SetUnencryptedHTTP2(true)
	s.Start()
	t.Cleanup(s.Close)
	return s.Listener.Addr().(*net.TCPAddr).String()
}

// S1121. The first gateway answers, but is cut off from the grid.
func TestRequestsLeaveAGatewayThatIsCutOff(t *testing.T) {
	for _, c := range []struct {
		procedure  string
		status     int
		unready    string
		othersDown bool
		want       string
	}{
		{apiv1connect.GridPinProcedure, http.StatusServiceUnavailable, "", false, "cut sound "},
		{apiv1connect.GridPinProcedure, http.StatusOK, "1", false, "cut sound "},
		{apiv1connect.GridStatusProcedure, http.StatusOK, "1", false, "sound sound "},
		{apiv1connect.GridStatusProcedure, http.StatusOK, "1", true, "cut cut "},
		{apiv1connect.GridPinProcedure, http.StatusServiceUnavailable, apiv1.PassOver, false, "sound sound "},
		{apiv1connect.GridStatusProcedure, http.StatusServiceUnavailable, apiv1.PassOver, true, "cut cut "},
	} {
		cut := servePlainHTTP2(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(apiv1.UnreadyHeader, c.unready)
			w.WriteHeader(c.status)
			io.WriteString(w, `{"code":"unavailable","message":"cut"}`)
		})
		sound := servePlainHTTP2(t, func(w http.ResponseWriter, _ *http.Request) {
			if c.othersDown {
				panic(http.ErrAbortHandler)
			}
			io.WriteString(w, `{"message":"sound"}`)
		})
		client, err := New(Config{Gateways: []string{"http://" + cut, "http://" + sound}})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		got := ""
		for range 2 {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://grid"+c.procedure, strings.NewReader("{}"))
			response, err := client.api.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			var answer struct{ Message string }
			json.NewDecoder(response.Body).Decode(&answer)
			response.Body.Close()
			got += answer.Message + " "
		}
		if got != c.want {
			t.Errorf("%+v: the answers were from %s", c, got)
		}
	}
}

// P1126. The first gateway refuses a request before it has read it.
func TestARequestReachesTheNextGatewayWhole(t *testing.T) {
	var whole atomic.Int64
	refusing := servePlainHTTP2(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Meridian-Code", "unauthenticated")
		http.NewResponseController(w).Flush()
		io.Copy(io.Discard, r.Body)
	})
	sound := servePlainHTTP2(t, func(_ http.ResponseWriter, r *http.Request) {
		if n, _ := io.Copy(io.Discard, r.Body); n == r.ContentLength {
			whole.Add(1)
		}
	})
	for range 10 {
		client, err := New(Config{Gateways: []string{"http://" + refusing, "http://" + sound}})
		if err != nil {
			t.Fatal(err)
		}
		client.Grid().Where(t.Context(), connect.NewRequest(&apiv1.WhereRequest{Address: strings.Repeat("a", 8<<20)}))
		client.Close()
	}
	if whole.Load() != 10 {
		t.Errorf("%d of 10 requests arrived whole", whole.Load())
	}
}
