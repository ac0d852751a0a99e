package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
)

// S833.
func TestAnExportFailsWhenItsProxyFallsSilent(t *testing.T) {
	for _, begun := range []bool{false, true} {
		over := make(chan struct{})
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set("Content-Type", "application/connect+proto"); begun {
				w.Write(make([]byte, 5)) // an empty message
				http.NewResponseController(w).Flush()
			}
			<-over
		}))
		defer proxy.Close()
		defer close(over)
		c, _ := New(Config{Gateways: []string{proxy.URL}, Timeout: 200 * time.Millisecond})
		defer c.Close()
		c.api.routes[0].onlyHTTP1.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
		defer cancel()
		stream, err := c.Grid().Export(ctx, connect.NewRequest(new(apiv1.ExportRequest)))
		if err == nil {
			for stream.Receive() {
			}
			err = stream.Err()
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "nothing has come") {
			t.Errorf("the export ended with: %v", err)
		}
	}
}
