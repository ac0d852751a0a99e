package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/pipeline"
)

func clientOf(t *testing.T, gateways ...string) *Client {
	c, err := New(Config{Gateways: gateways, Connections: 1, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func statusOf(t *testing.T, c *Client, procedure string) int {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://grid"+procedure, strings.NewReader("{}"))
	response, err := c.api.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	return response.StatusCode
}

// S1522. One of the two is cut off, and both wait for the grid.
func TestRequestsFindTheSoundGatewayThoughNoneIsReady(t *testing.T) {
	unready := func(status int) string {
		return "http://" + servePlainHTTP2(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get(apiv1.UnreadyHeader) == apiv1.PassOver {
				w.Header().Set(apiv1.UnreadyHeader, apiv1.PassOver)
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				w.Header().Set(apiv1.UnreadyHeader, "1")
				w.WriteHeader(status)
			}
			io.WriteString(w, `{"code":"unavailable"}`)
		})
	}
	sound, cut := unready(http.StatusOK), unready(http.StatusServiceUnavailable)
	for i, c := range []*Client{clientOf(t, sound, cut), clientOf(t, cut, sound)} {
		for try := range 4 {
			if got := statusOf(t, c, apiv1connect.GridPinProcedure); try >= i && got != http.StatusOK {
				t.Errorf("gateway %d is sound, and try %d got %d", i, try, got)
			}
		}
	}
}

// S1528. The first server answers pings and nothing else, as does the proxy of a paused gateway.
func TestRequestsLeaveAPausedGatewayBehindAProxy(t *testing.T) {
	t.Parallel()
	paused := servePlainHTTP2(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	sound := servePlainHTTP2(t, func(http.ResponseWriter, *http.Request) {})
	if got := statusOf(t, clientOf(t, "http://"+paused, "http://"+sound), apiv1connect.GridStatusProcedure); got != http.StatusOK {
		t.Error(got)
	}
}

func TestASlowRequestOutlastsProbesThatAreAnswered(t *testing.T) {
	t.Parallel()
	probes := make(chan struct{}, 100)
	slow := "http://" + servePlainHTTP2(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			probes <- struct{}{}
			return
		}
		for range 4 {
			select {
			case <-probes:
			case <-r.Context().Done():
			}
		}
	})
	if got := statusOf(t, clientOf(t, slow, slow), apiv1connect.GridPinProcedure); got != http.StatusOK {
		t.Error(got)
	}
}

// S1521.
func TestCallsGoToAnUnreadyGatewayOnlyIfNoneIsReady(t *testing.T) {
	const unready = apiv1.UnreadyHeader + ": 1\r\n"
	for second, want := range map[string]string{"": "second", unready: "first"} {
		called := make(chan string, 1)
		gateway := func(name, header string) string {
			s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				conn, in, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: "+pipeline.Protocol+"\r\n"+header+"\r\n")
				if _, err := in.ReadByte(); err == nil {
					select {
					case called <- name:
					default:
					}
				}
			}))
			t.Cleanup(s.Close)
			return s.URL
		}
		clientOf(t, gateway("first", unready), gateway("second", second)).session.Go("a", "m", nil, func(Reply, error) {})
		if got := <-called; got != want {
			t.Errorf("the call went to the %s gateway, and not the %s", got, want)
		}
	}
}
