package client

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// stagedGateways returns a client of gateways in these states, which may change: r is ready, u is unready but sound,
// c is cut off, and d is dead behind its proxy.
func stagedGateways(t *testing.T, begin string) (*Client, *atomic.Value) {
	var states atomic.Value
	states.Store(begin)
	var gateways []string
	for i := range begin {
		gateways = append(gateways, "http://"+servePlainHTTP2(t, func(w http.ResponseWriter, r *http.Request) {
			switch state := states.Load().(string)[i]; {
			case state == 'r':
			case state == 'd':
				w.WriteHeader(http.StatusBadGateway)
				return
			case r.Header.Get(apiv1.UnreadyHeader) == apiv1.PassOver:
				w.Header().Set(apiv1.UnreadyHeader, apiv1.PassOver)
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				if w.Header().Set(apiv1.UnreadyHeader, "1"); state == 'c' {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}
			io.WriteString(w, `{"code":"unavailable"}`)
		}))
	}
	return clientOf(t, gateways...), &states
}

func changesWithin(t *testing.T, c *Client, tries int) bool {
	for range tries {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://grid"+apiv1connect.GridPinProcedure, strings.NewReader("{}"))
		if response, err := c.api.Do(request); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return true
			}
		}
	}
	return false
}

// S1652.
func TestAChangeFindsAnUnreadyGatewayAmongDeadOnes(t *testing.T) {
	for _, states := range []string{"ud", "du", "udd", "dud", "ddu", "cud", "cdu", "ucd", "udc", "dcu", "duc"} {
		c, _ := stagedGateways(t, states)
		if !changesWithin(t, c, 2*len(states)) {
			t.Errorf("%s: the sound gateway was not found", states)
		} else if !changesWithin(t, c, 1) {
			t.Errorf("%s: the sound gateway was left", states)
		}
	}
}

func TestAChangeReturnsToAGatewayThatWasDead(t *testing.T) {
	for failed, tries := range map[int]int{1: 1, 2: 2, 3: 2, 6: 2} {
		c, states := stagedGateways(t, "cd")
		changesWithin(t, c, failed)
		if states.Store("cr"); !changesWithin(t, c, tries) {
			t.Errorf("after %d failures, it was not found in %d tries", failed, tries)
		}
	}
}
