package e2e

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/events"
	"meridian/internal/testing/rustbuild"
	"meridian/internal/testing/slow"
)

func newCrierUser(t *testing.T, shape string) user {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "crier"), os.DirFS("testdata/crier")))
	u.run("up %s --port 0 --detach", shape)
	u.run("deploy ./crier --address one --group 0")
	return u
}

// subscribe returns the stream of a subscription that the first gateway has accepted.
func (u user) subscribe(target string, headers ...string) *bufio.Reader {
	request, err := http.NewRequestWithContext(u.Context(), http.MethodGet, u.manifest().Gateways[0]+events.Path+target, nil)
	u.must(err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	u.must(err)
	if u.Cleanup(func() { response.Body.Close() }); response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != "text/event-stream" {
		u.Fatalf("%s: %s", target, response.Status)
	}
	return bufio.NewReader(response.Body)
}

// streams wants a text to come next, but for heartbeats.
func (u user) streams(stream *bufio.Reader, want string) {
	u.Helper()
	for got := ""; got != want; {
		line, err := stream.ReadString('\n')
		if line == ":\n" {
			_, err = stream.ReadString('\n')
		} else if !strings.HasPrefix(line, "retry:") {
			got += line
		}
		if err != nil || !strings.HasPrefix(want, got) {
			u.Fatalf("the stream has %.200q, %v, and not %.200q", got, err, want)
		}
	}
}

func (u user) endsWith(stream io.Reader, phrases ...string) {
	u.Helper()
	rest, err := io.ReadAll(stream)
	u.must(err)
	u.contains(string(rest), phrases...)
}

func (u user) hears(s *client.Subscription, body string) client.Event {
	u.Helper()
	e, err := s.Next()
	if err != nil || e.Gap || string(e.Body) != body {
		u.Fatalf("the event %s is %.80q, %v, gap %v, and not %.80q", e.ID, e.Body, err, e.Gap, body)
	}
	return e
}

func (u user) hearsGap(s *client.Subscription) {
	u.Helper()
	if e, err := s.Next(); !e.Gap {
		u.Fatalf("there is no gap, but %s: %.80q, %v", e.ID, e.Body, err)
	}
}

func (u user) follow(c *client.Client, address, after string) *client.Subscription {
	u.Helper()
	s, err := c.Subscribe(u.Context(), address, "news", after)
	u.must(err)
	return s
}

func TestEventsByEveryDoor(t *testing.T) {
	t.Parallel()
	u := newCrierUser(t, "--groups 2 --replicas 3")
	token := u.manifest().Token
	c, withToken := u.dialWith(token), "?access_token="+token
	u.run("deploy ./crier --class box --partitions 2")
	u.step("HTTP", func(u user) {
		for _, address := range []string{"one", "box@a"} {
			live := u.subscribe(address+"/news", "Authorization", "Bearer "+token)
			u.streams(live, "id: 0\n\n")
			u.fails("call "+address+" fail undone", "as asked")
			for _, body := range []string{"hello", "two\n\nid: 9", "", "\xff\r"} {
				u.post("/v1/call/"+address+"/say", body)
			}
			const last = "id: 3\ndata: \n\nid: 4\nevent: base64\ndata: /w0=\n\n"
			const all = "id: 1\ndata: hello\n\nid: 2\ndata: two\ndata: \ndata: id: 9\n\n" + last
			u.streams(live, all)
			u.streams(u.subscribe(address+"/news"+withToken, "Last-Event-ID", "0"), all)
			u.streams(u.subscribe(address+"/news"+withToken+"&after=0", "Last-Event-ID", "2"), last)
			u.streams(u.subscribe(address+"/news"+withToken), "id: 4\n\n")
			u.streams(u.subscribe(address+"/news"+withToken+"&after=77"), "id: 0\nevent: gap\ndata: some events are no longer kept\n\n"+all)
		}
		for request, status := range map[string]int{
			"GET nobody/news": 404, "GET one": 400, "GET one/a%20b": 400, "GET one/" + strings.Repeat("x", 129): 400, "GET one/news?after=-1": 400,
			"POST one/news": 405, "GET box%230/news": 422,
		} {
			method, path, _ := strings.Cut(request, " ")
			if response, body := u.request(method, events.Path+path, token); response.StatusCode != status {
				u.Errorf("%s: %s %s", request, response.Status, body)
			}
		}
		if response, body := u.request("GET", events.Path+"one/news", "wrong"); response.StatusCode != 401 {
			u.Errorf("%s %s", response.Status, body)
		}
		_, metrics := u.request("GET", "/metrics", token)
		u.contains(metrics, "meridian_gateway_listeners 10\n", "meridian_gateway_topics 2\n", "meridian_gateway_event_gaps_total 2\n")
	})
	u.step("the commands, and what a service sees", func(u user) {
		u.prints("listen one news --after 0 --count 4", "1 hello\n2 \"two\\n\\nid: 9\"\n3 \n4 \"\\xff\\r\"")
		u.prints("listen box@a news --after 3 --count 1 --json", `{"body_base64":"/w0=","id":"4"}`)
		u.fails("listen nobody news", "no service has the address")
		u.fails("query one say x", "may not publish")
		u.fails("call one on a/b", "is not a topic", "128")
		u.fails("call one say "+strings.Repeat("x", events.MaxBodyBytes+1), "too large")
		for _, address := range []string{"one", "box@a"} {
			u.run("call %s count", address)
			u.prints("call "+address+" keys", "count;")
			u.prints("query "+address+" keys", "count;")
			if listed := u.run("inspect %s keys", address); strings.Contains(listed, `\xff`) {
				u.Error(listed)
			}
		}
	})
	u.step("the largest event, and one who falls behind", func(u user) {
		s, large := u.follow(c, "box@b", client.FromNow), make([]byte, events.MaxBodyBytes)
		rand.Read(large)
		for _, body := range []string{string(large), strings.Repeat("\n", events.MaxBodyBytes)} {
			u.post("/v1/call/box@b/say", body)
			u.hears(s, body)
		}
		s.Close()
		for range 3 {
			u.run("call box@b flood")
		}
		s = u.follow(c, "box@b", s.LastID())
		u.hearsGap(s)
		if first := u.hears(s, string(make([]byte, 2000))); first.ID != "478" { // of 1,502, of which the last 1,024 and the head's are kept
			u.Error(first.ID)
		}
	})
	u.step("a destroyed instance", func(u user) {
		u.run("call box@c say old")
		live := u.follow(c, "box@c", client.FromNow)
		u.run("call box@c destroy")
		u.hearsGap(live)
		u.run("call box@c say new")
		u.run("call box@c say newer")
		u.hears(live, "new")
		late := u.follow(c, "box@c", "1")
		u.hearsGap(late)
		u.hears(late, "new")
	})
	u.step("an export", func(u user) {
		u.run("export one one.export")
		u.run("call one say later")
		u.run("import one.export --address two")
		u.run("call two say other")
		u.hears(u.follow(c, "two", client.FromStart), "hello")
		u.hears(u.follow(c, "two", "5"), "other")
		u.hearsGap(u.follow(c, "two", "6"))
		u.run("export box box.export")
		u.run("import box.export --address crate")
		u.hears(u.follow(c, "crate@a", client.FromStart), "hello")
	})
	u.step("permissions, and the end", func(u user) {
		u.run("tenant create acme")
		stranger := u.run("token create ann --tenant acme")
		u.fails("listen one news --token "+stranger, "no service has the address")
		u.fails("listen box@b news --token "+u.run("token create bob --service box@a"), "forbidden")
		u.run("open one --to acme")
		u.waitUntil("the service is open", func() bool {
			response, _ := u.request("GET", "/v1/query/one/keys", stranger)
			return response.StatusCode == 200
		})
		cat := u.run("token create cat")
		guest, revoked := u.subscribe("one/news?access_token="+stranger), u.subscribe("one/news?access_token="+cat)
		expired := u.subscribe("one/news?access_token=" + u.run("token create dan --life 10s"))
		u.run("close one")
		u.endsWith(guest, "event: end", "unknown_address")
		u.run("token revoke %s", cat)
		u.endsWith(revoked, "event: end", "revoked")
		u.endsWith(expired, "event: end", "expired")
		s := u.follow(c, "one", client.FromNow)
		u.run("delete one")
		if _, err := s.Next(); !errors.Is(err, client.ErrRejected) || !strings.Contains(err.Error(), "deleted") {
			u.Error(err)
		}
	})
	u.step("a tenant's users", func(u user) {
		u.run("deploy ./crier --address acme:one")
		id := u.run("user-key create users.pem --tenant acme")
		key, err := os.ReadFile(filepath.Join(u.home, "users.pem"))
		u.must(err)
		var signed atomic.Int64
		sign := func(subject string, life time.Duration) string {
			grants := []client.Grant{{Address: "acme:one", Topics: []string{"news"}}}
			token, err := client.SignUser(key, client.User{Tenant: "acme", Subject: subject, Expires: time.Now().Add(life), InFlight: 2, Allow: grants})
			signed.Add(1)
			u.must(err)
			return token
		}
		u.fails("listen acme:one secrets --token "+sign("ann", time.Hour), "forbidden")
		first, _ := u.subscribe("acme:one/news?access_token="+sign("ann", time.Hour)), u.subscribe("acme:one/news?access_token="+sign("ann", 2*time.Hour))
		if response, body := u.request("GET", events.Path+"acme:one/news", sign("ann", 3*time.Hour)); response.StatusCode != 429 {
			u.Errorf("%s %s", response.Status, body)
		}
		renew := func(context.Context) (string, error) { return sign("bob", time.Hour), nil }
		renewing, err := client.New(client.Config{Gateways: u.manifest().Gateways, Token: sign("bob", 3*time.Second), RenewToken: renew})
		u.must(err)
		defer renewing.Close()
		enough := signed.Load() + 1
		for s := u.follow(renewing, "acme:one", client.FromNow); signed.Load() < enough; {
			u.hears(s, u.run("call acme:one count"))
		}
		u.run("user-key remove %s --tenant acme", id)
		u.endsWith(first, "event: end", "has been removed")
	})
}

// keepCrying has "one" count, and listeners check that each event is the next number. Its result waits until all have had some more.
func (u user) keepCrying(listeners int) (goOn func()) {
	c, heard := u.dialWith(u.manifest().Token), make([]atomic.Int64, listeners)
	ctx, cancel := context.WithCancel(u.Context())
	var clients sync.WaitGroup
	var confirmed atomic.Int64
	u.Cleanup(func() { cancel(); clients.Wait() })
	for i := range heard {
		s := u.follow(c, "one", client.FromNow)
		clients.Go(func() {
			for {
				e, err := s.Next()
				if want := strconv.FormatInt(heard[i].Load()+1, 10); ctx.Err() != nil {
					return
				} else if err != nil || e.ID != want || string(e.Body) != want {
					u.Errorf("listener %d wants %s, and has %+v, %v", i, want, e, err)
					return
				}
				heard[i].Add(1)
			}
		})
	}
	clients.Go(func() {
		for ctx.Err() == nil {
			if _, err := c.Call(ctx, "one", "count", nil); err != nil && ctx.Err() == nil {
				u.Error(err)
				return
			}
			confirmed.Add(1)
		}
	})
	return func() {
		u.Helper()
		for i, wanted := 0, confirmed.Load()+30; i < listeners; i++ {
			u.waitUntil("a listener goes on", func() bool { return heard[i].Load() >= wanted || u.Failed() })
		}
	}
}

func TestListenersMissNothingThroughMovesElectionsAndRestarts(t *testing.T) {
	t.Parallel()
	u := newCrierUser(t, "--groups 2 --replicas 3 --gateways 2")
	// Neither of these can connect again, and the second never reads.
	withToken := "one/news?access_token=" + u.manifest().Token
	single, _ := events.NewReader(u.subscribe(withToken)), u.subscribe(withToken)
	goOn := u.keepCrying(8)
	for _, group := range []int{1, 0} {
		goOn()
		u.run("move one --to %d", group)
	}
	goOn()
	leader := u.killLeader(0)
	goOn()
	for last := u.run("call one count"); ; {
		block, err := single.Next()
		if u.must(err); string(block.Body) == last {
			break
		}
	}
	u.fault("restart", leader)
	for _, gateway := range []string{"gateway/0", "gateway/1"} {
		u.fault("kill", gateway)
		goOn()
		u.fault("restart", gateway)
	}
	goOn()
}

func TestListenersMissNothingThroughARolloutAcrossFormats(t *testing.T) {
	slow.Only(t)
	next, u := gridtest.Successor(t), newCrierUser(t, "--groups 1 --replicas 3")
	goOn := u.keepCrying(4)
	goOn()
	if said, err := exec.CommandContext(u.Context(), next, "rollout", "--dir", u.gridDir()).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	goOn()
}

func TestAListenerIsToldThatARestoreHasGoneBack(t *testing.T) {
	t.Parallel()
	u := newCrierUser(t, "--groups 1 --replicas 1")
	place := t.TempDir()
	u.run("call one say kept")
	u.run("backup %s", place)
	u.run("call one say lost")
	u.run("down")
	u = newWarmUser(t)
	u.run("restore %s --port 0 --no-wait", place)
	u.run("call one say new")
	u.run("call one say newer")
	c := u.dialWith(u.manifest().Token)
	ahead, level := u.follow(c, "one", "2"), u.follow(c, "one", "1")
	u.hearsGap(ahead)
	if u.hears(ahead, "new").ID != u.hears(level, "new").ID || !strings.HasPrefix(ahead.LastID(), "2-") {
		t.Error(ahead.LastID(), level.LastID())
	}
	u.hears(u.follow(c, "one", client.FromStart), "kept")
}

func TestEventsInRust(t *testing.T) {
	t.Parallel()
	module := rustbuild.Service(t, "crier", "testdata/crier/crier.rs")
	u := newCrierUser(t, "--groups 1 --replicas 1")
	u.run("deploy %s --address rusty", module)
	u.run("call rusty say x")
	u.fails("call rusty say "+strings.Repeat("x", events.MaxBodyBytes+1), "too large")
	u.prints("listen rusty news --after 0 --count 1", "1 x")
}

// A brokenStream ends in the middle of its second event.
type brokenStream struct {
	http.ResponseWriter
	events int
}

func (b *brokenStream) Unwrap() http.ResponseWriter { return b.ResponseWriter }

func (b *brokenStream) Write(p []byte) (int, error) {
	if strings.Contains(string(p), "data: ") {
		b.events++
	}
	if b.events < 2 {
		return b.ResponseWriter.Write(p)
	}
	b.ResponseWriter.Write(p[:len(p)-1])
	http.NewResponseController(b).Flush()
	return 0, io.ErrClosedPipe
}

func (u user) breakingProxy() string {
	gateway, _ := url.Parse(u.manifest().Gateways[0])
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { proxy.ServeHTTP(&brokenStream{ResponseWriter: w}, r) }))
	u.Cleanup(server.Close)
	return server.URL
}

func TestTheClientsResumeAStreamThatBreaksOff(t *testing.T) {
	if _, err := exec.LookPath("tsc"); err != nil {
		t.Skip("tsc is not on PATH")
	}
	t.Parallel()
	u := newCrierUser(t, "--groups 1 --replicas 1")
	u.run("deploy ./crier --class box --partitions 2")
	wrong := httptest.NewServer(http.NotFoundHandler())
	defer wrong.Close()
	m, breaking := u.manifest(), u.breakingProxy()
	c, err := client.New(client.Config{Gateways: []string{wrong.URL, breaking}, Token: m.Token})
	u.must(err)
	defer c.Close()
	for s, i := u.follow(c, "one", client.FromNow), 0; i < 6; i++ {
		u.hears(s, u.run("call one count"))
	}
	run := `tsc -p ../../../client/typescript --outDir "$0" && cp ../../../client/typescript/package.json testdata/crier/listen.mjs "$0" &&
		node "$0/listen.mjs" fetch "$@" && node "$0/listen.mjs" default "$@"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", run, t.TempDir(), m.Token, m.Gateways[0], wrong.URL, breaking).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
