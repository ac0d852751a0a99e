package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/client"
)

// L5625.
func TestACommandDoesNotWaitAtAProxyThatForbidsIt(t *testing.T) {
	var sent atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			sent.Add(1)
			http.Error(w, "<html>", http.StatusForbidden)
		}
	}))
	defer proxy.Close()
	r := &remote{cmd: exportCommand(), errOut: io.Discard, config: client.Config{Gateways: []string{proxy.URL}, Timeout: 10 * time.Second}}
	c, err := client.New(r.config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = ask(t.Context(), r, c.Grid().Backup, new(apiv1.BackupRequest))
	if err == nil || !strings.Contains(err.Error(), "403") || !mayHaveHappened(err) || sent.Load() != 1 {
		t.Errorf("it was sent %d times, and told: %v", sent.Load(), err)
	}
}
