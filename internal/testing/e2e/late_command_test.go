package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/testing/knownbug"
)

// heldInput is the standard input of these tests' commands, which "secret set" reads.
const heldInput = "sesame-12345"

// holdUp runs a command through a proxy that keeps its request to one procedure, and then interrupts it. No gateway sees its client hang up.
// The function that it returns passes the request on, and returns the answer.
func holdUp(t *testing.T, u user, g *localgrid.Grid, procedure, command string) (deliver func() string) {
	gateway, err := url.Parse(g.Gateways()[0])
	u.must(err)
	forward, held := httputil.NewSingleHostReverseProxy(gateway), make(chan *http.Request, 1)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/"+procedure) {
			forward.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := httptest.NewRequest(r.Method, r.URL.Path, bytes.NewReader(body))
		late.Header = r.Header.Clone()
		held <- late
		interrupt()
		<-r.Context().Done()
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()

	args := append(strings.Fields(command), "--token", g.Token(), "--endpoint", proxy.URL)
	late := exec.CommandContext(ctx, gridtest.Binary(t), args...)
	late.Stdin = strings.NewReader(heldInput)
	output, err := late.CombinedOutput()
	if err == nil || len(held) == 0 {
		t.Fatalf("the request was not held up: %v: %s", err, output)
	}
	return func() string {
		answer := httptest.NewRecorder()
		forward.ServeHTTP(answer, <-held)
		return answer.Body.String()
	}
}

func TestACommandThatAProxyHeldUpDoesNotUndoTheNext(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	deliver := holdUp(t, u, g, "SetAutopilot", "autopilot on")
	want := u.run("--token %s --endpoint %s autopilot off", g.Token(), g.Gateways()[0])
	answer := deliver()
	if got := u.run("--token %s --endpoint %s autopilot", g.Token(), g.Gateways()[0]); got != want || !strings.Contains(answer, "has overtaken") {
		t.Errorf("the late request was answered %q, and now:\n%s", answer, got)
	}
}

// A program with a client of its own need not send the header.
func TestALateChangeWithNoSequenceDoesNotUndoTheNext(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "K6", "the autopilot is on again") {
		return
	}
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	u := newUser(t)
	made := func(procedure, body string) *http.Request {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.Gateways()[0]+"/meridian.v1.Grid/"+procedure, strings.NewReader(body))
		u.must(err)
		r.Header = http.Header{"Authorization": {"Bearer " + g.Token()}, "Content-Type": {"application/json"}}
		return r
	}
	deliver := func(r *http.Request) (state struct{ On bool }) {
		response, err := http.DefaultClient.Do(r)
		u.must(err)
		defer response.Body.Close()
		u.must(json.NewDecoder(response.Body).Decode(&state))
		return state
	}
	held := made("SetAutopilot", `{"on": true}`)
	deliver(made("SetAutopilot", `{"on": false}`))
	if deliver(held); deliver(made("GetAutopilot", "{}")).On {
		t.Error("the autopilot is on again")
	}
}

// L5560.
func TestALateChangeOfHostsSecretsOrMetricsDoesNotUndoTheNext(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	at := "--token " + g.Token() + " --endpoint " + g.Gateways()[0]
	u.run("%s deploy examples/counter --address visits", at)
	u.run("%s egress allow pay.example:443 old.example:443 new.example:443", at)
	for _, c := range []struct{ procedure, late, next, show string }{
		{"SetEgress", "egress allow pay.example:443", "egress deny pay.example:443", "egress list"},
		{"SetSecret", "secret set pay --for old.example:443", "secret set pay --for new.example:443", "egress list"},
		{"DeleteSecret", "secret delete pay", "secret set pay --for old.example:443", "egress list"},
		{"MeterMethods", "metrics remove visits", "metrics add visits", "metrics list"},
	} {
		deliver := holdUp(t, u, g, c.procedure, c.late)
		next := exec.CommandContext(t.Context(), gridtest.Binary(t), strings.Fields(at+" "+c.next)...)
		next.Stdin = strings.NewReader(heldInput)
		if output, err := next.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", c.next, err, output)
		}
		want := u.run("%s %s", at, c.show)
		answer := deliver()
		if got := u.run("%s %s", at, c.show); got != want || !strings.Contains(answer, "has overtaken") {
			t.Errorf("the late %s was answered %q, and now:\n%s", c.procedure, answer, got)
		}
	}
}

// P5624.
func TestALateFirstAdditionCanBeTakenBack(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	at := "--token " + g.Token() + " --endpoint " + g.Gateways()[0]
	for _, c := range []struct{ procedure, late, next, absent string }{
		{"SetEgress", "egress allow pay.example:443", "egress deny pay.example:443", "not among the allowed"},
		{"SetSecret", "secret set pay --for pay.example:443", "secret delete pay", "there is no secret"},
	} {
		deliver := holdUp(t, u, g, c.procedure, c.late)
		u.fails(at+" "+c.next, c.absent)
		answer := deliver()
		if got := u.run("%s egress list", at); strings.Contains(got, "pay.example") || !strings.Contains(answer, "has overtaken") {
			t.Errorf("the late %s was answered %q, and now:\n%s", c.procedure, answer, got)
		}
	}
}

func TestALateMoveDoesNotUndoACommandThatMovedNothing(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1})
	at := "--token " + g.Token() + " --endpoint " + g.Gateways()[0]
	u.run("%s deploy examples/counter --address visits --group 0", at)
	plan := filepath.Join(t.TempDir(), "plan.toml")
	u.must(os.WriteFile(plan, []byte(`moves = [{address = "visits", destination = 0}]`), 0o600))
	for command, says := range map[string]string{
		"move visits --to 0":        "is already on group 0",
		"move --plan " + plan:       "Already in place: 1 service",
		"rebalance --hot 1 --apply": "Nothing to move",
	} {
		deliver := holdUp(t, u, g, "Order", "move visits --to 1")
		if stdout, stderr, _ := u.try(nil, at+" "+command); !strings.Contains(stdout+stderr, says) {
			t.Fatalf("%s says: %s%s", command, stdout, stderr)
		}
		if answer := deliver(); !strings.Contains(answer, "has overtaken") {
			t.Fatalf("after %s, the late move was answered %q", command, answer)
		}
	}
	deliver := holdUp(t, u, g, "Order", "move visits --to 1")
	u.run("%s drain 1", at)
	if answer := deliver(); !strings.Contains(answer, "drain") {
		t.Fatalf("after the drain of an empty group, the late move to it was answered %q", answer)
	}
}

// Such a change is two requests.
func TestATokenWithTheLowestRateCanMakeAChange(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	slow := u.run("--token %s --endpoint %s token create ann --role operate --rate 1", g.Token(), g.Gateways()[0])
	for _, command := range []string{"autopilot on", "deploy examples/counter --address a,b", "upgrade examples/counter --address a,b"} {
		u.run("--token %s --endpoint %s %s", strings.TrimSpace(slow), g.Gateways()[0], command)
	}
}
