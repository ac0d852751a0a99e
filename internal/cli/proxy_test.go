package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/client"
)

// backUpThrough has endpoints that pass the check of their address. The changes that they get, at whichever, meet these statuses in turn.
// It returns the endpoint and the key of each.
func backUpThrough(t *testing.T, endpoints int, statuses ...int) (hosts, keys []string, _ error) {
	var mu sync.Mutex
	r := &remote{cmd: exportCommand(), errOut: io.Discard, config: client.Config{Timeout: 10 * time.Second}}
	for range endpoints {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			if w.Header().Set("Content-Type", "application/proto"); r.Method == http.MethodPost && r.ContentLength != 1 {
				w.WriteHeader(statuses[min(len(hosts), len(statuses)-1)])
				hosts, keys = append(hosts, r.Host), append(keys, r.Header.Get(apiv1.KeyHeader))
			}
		}))
		defer proxy.Close()
		r.config.Gateways = append(r.config.Gateways, proxy.URL)
	}
	c, err := client.New(r.config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = ask(t.Context(), r, c.Grid().Backup, new(apiv1.BackupRequest))
	mu.Lock()
	defer mu.Unlock()
	return hosts, keys, err
}

// L5625, P5682.
func TestACommandDoesNotWaitAtAProxyThatForbidsIt(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusGone} {
		for endpoints := 1; endpoints <= 2; endpoints++ {
			sent, _, err := backUpThrough(t, endpoints, status)
			if err == nil || !strings.Contains(err.Error(), http.StatusText(status)) || strings.Contains(err.Error(), "within") || !mayHaveHappened(err) || len(sent) != endpoints {
				t.Errorf("it was sent %d times to %d endpoints, and told: %v", len(sent), endpoints, err)
			}
		}
	}
}

// S5681.
func TestACommandThatAProxyForbidsGoesToItsNextEndpoint(t *testing.T) {
	for _, statuses := range [][]int{
		{http.StatusUnauthorized, http.StatusOK},
		{http.StatusForbidden, http.StatusBadGateway, http.StatusForbidden, http.StatusOK},
	} {
		hosts, keys, err := backUpThrough(t, 2, statuses...)
		if err != nil || len(hosts) != len(statuses) || hosts[0] == hosts[1] || len(slices.Compact(keys)) != 1 {
			t.Errorf("%v: it was sent to %v under the keys %v, and told: %v", statuses, hosts, keys, err)
		}
	}
}
