package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"meridian/internal/localgrid"
	"meridian/internal/localgrid/gridtest"
)

// L420: a proxy keeps a request, and passes it on after the operator's next command. No gateway sees its client hang up.
func TestACommandThatAProxyHeldUpDoesNotUndoTheNext(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 1})
	gateway, err := url.Parse(g.Gateways()[0])
	u.must(err)
	forward, held := httputil.NewSingleHostReverseProxy(gateway), make(chan *http.Request, 1)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/SetAutopilot") {
			forward.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := httptest.NewRequest(r.Method, r.URL.Path, bytes.NewReader(body))
		late.Header = r.Header.Clone()
		held <- late
		w.WriteHeader(http.StatusInternalServerError)
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()

	_, stderr, err := u.try(nil, "--token "+g.Token()+" --endpoint "+proxy.URL+" autopilot on")
	if err == nil || len(held) == 0 {
		t.Fatalf("the request was not held up: %v: %s", err, stderr)
	}
	want := u.run("--token %s --endpoint %s autopilot off", g.Token(), gateway)
	answer := httptest.NewRecorder()
	forward.ServeHTTP(answer, <-held)
	if got := u.run("--token %s --endpoint %s autopilot", g.Token(), gateway); got != want || !strings.Contains(answer.Body.String(), "has overtaken") {
		t.Errorf("the late request was answered %q, and now:\n%s", answer.Body, got)
	}
}

// Such a change is two requests.
func TestATokenWithTheLowestRateCanMakeAChange(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 1})
	slow := u.run("--token %s --endpoint %s token create ann --role operate --rate 1", g.Token(), g.Gateways()[0])
	for _, command := range []string{"autopilot on", "deploy examples/counter --address a,b", "upgrade examples/counter --address a,b"} {
		u.run("--token %s --endpoint %s %s", strings.TrimSpace(slow), g.Gateways()[0], command)
	}
}
