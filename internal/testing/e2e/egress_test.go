package e2e

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/rustbuild"
	"meridian/internal/testing/slow"
)

// fetchersSecret is as long as a secret may be.
var fetchersSecret = fmt.Sprintf("Bearer open-sesame-%04077d", 451)

// A website notes the keys with which each request has come. One for /hold is answered when the site is released.
type website struct {
	*httptest.Server
	host    string
	mu      sync.Mutex
	keys    map[string][]string // by the request's body
	held    chan struct{}
	release func()
}

func newWebsite(t *testing.T, start func(http.Handler) *httptest.Server) *website {
	s := &website{keys: map[string][]string{}, held: make(chan struct{})}
	s.Server, s.release = start(s), sync.OnceFunc(func() { close(s.held) })
	s.host = s.Listener.Addr().String()
	t.Cleanup(s.Close)
	t.Cleanup(s.release)
	return s
}

func (s *website) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id, _ := io.ReadAll(r.Body)
	s.mu.Lock()
	s.keys[string(id)] = append(s.keys[string(id)], r.Header.Get("Idempotency-Key"))
	times := len(s.keys[string(id)])
	s.mu.Unlock()
	switch r.URL.Path {
	case "/hold":
		<-s.held
	case "/break":
		if times < 3 {
			panic(http.ErrAbortHandler)
		}
	case "/endless":
		for err := error(nil); err == nil; _, err = w.Write(make([]byte, 1<<16)) {
		}
	case "/large":
		w.Write(bytes.Repeat([]byte("x"), 1<<20-100))
	case "/secret":
		w.Header().Set("Note", fmt.Sprint(r.Header.Get("Plain"), r.Header.Get("Authorization") == fetchersSecret))
		w.WriteHeader(http.StatusTeapot)
		fmt.Fprint(w, r.Header.Get("Authorization"), " ")
	}
	fmt.Fprint(w, "for ", string(id))
}

// seen returns how often a request has come. It fails unless that was with one key, which no other has had.
func (s *website) seen(t testing.TB, id string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other, keys := range s.keys {
		for _, key := range keys {
			if own := s.keys[id]; len(own) > 0 && (key == "" || (key == own[0]) != (other == id)) {
				t.Fatalf("%s has come with the keys %v, and %s with %v", id, own, other, keys)
			}
		}
	}
	return len(s.keys[id])
}

func newFetchersUser(t *testing.T, shape string) user {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "fetcher"), os.DirFS("testdata/fetcher")))
	u.run("up --port 0 --detach %s", shape)
	return u
}

// fetch calls a fetcher, whose body has spaces.
func (u user) fetch(address, method, format string, args ...any) string {
	u.Helper()
	response, body := u.post("/v1/call/"+address+"/"+method, fmt.Sprintf(format, args...))
	if response.StatusCode != http.StatusOK {
		u.Fatalf("%s %s: %s %s", address, method, response.Status, body)
	}
	return body
}

func (u user) setSecret(flags string) {
	u.Helper()
	if _, said, err := u.try(strings.NewReader(fetchersSecret+"\n"), "secret set key "+flags); err != nil {
		u.Fatal(err, said)
	}
}

// It is not parallel, since the gateway finds the certificate by the environment.
func TestRequestsToTheOutsideFromAllowToDeny(t *testing.T) {
	plain, secure := newWebsite(t, httptest.NewServer), newWebsite(t, httptest.NewTLSServer)
	roots := filepath.Join(t.TempDir(), "roots.pem")
	if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SSL_CERT_FILE", roots)
	u := newFetchersUser(t, "--groups 2 --replicas 1")
	u.run("tenant create acme")
	u.run("deploy ./fetcher --address own,acme:shop")
	u.run("deploy ./fetcher --class many --partitions 2")
	tenant := " --token " + u.run("token create ann --tenant acme --role deploy")
	u.step("nothing is allowed", func(u user) {
		u.prints("egress list", "No host is allowed.")
		u.contains(u.fetch("own", "wait", "refused %s", plain.URL), "rejected 0", "not allowed: see meridian egress allow")
		u.fails("egress allow "+plain.host+" --tenant acme"+tenant, "operat")
		u.fails("egress allow *.example.com:443", "not HOST:PORT")
		u.fails("egress allow example.com", "not HOST:PORT")
		u.fails("egress allow example.com:443 --tenant nobody", "no tenant")
		u.fails("egress deny "+plain.host, "not among the allowed")
	})
	u.step("allow", func(u user) {
		u.run("egress allow %s %s", plain.host, secure.host)
		u.mentions("egress list", plain.host)
		u.prints("egress list"+tenant, "No host is allowed.")
		u.contains(u.fetch("own", "wait", "a %s", plain.URL), "replied 200  for a")
		u.contains(u.fetch("many@x", "wait", "b %s once", secure.URL), "replied 200  for b")
		u.contains(u.fetch("acme:shop", "wait", "refused %s", plain.URL), "rejected 0", "not allowed")
		u.contains(u.fetch("own", "wait", "refused ftp://%s", plain.host), "rejected 0", "not a URL")
	})
	u.step("bad servers", func(u user) {
		u.contains(u.fetch("own", "wait", "again %s/break", plain.URL), "replied 200  for again")
		u.contains(u.fetch("own", "wait", "once %s/break once", plain.URL), "lost 0", "closed the connection")
		u.contains(u.fetch("own", "wait", "slow %s/hold quick", plain.URL), "lost 0", "in time")
		u.contains(u.fetch("own", "wait", "huge %s/endless", secure.URL), "no_reply 200", "too large")
		u.contains(u.fetch("own", "wait", "large %s/large", secure.URL), "replied 200  xxx")
		if again, once := plain.seen(u, "again"), plain.seen(u, "once"); again != 3 || once != 1 {
			u.Errorf("the server has seen the request %d times, and with AtMostOnce %d times", again, once)
		}
	})
	u.step("secrets", func(u user) {
		u.run("egress allow %s %s --tenant acme", plain.host, secure.host)
		u.setSecret("--for " + secure.host + tenant)
		u.mentions("egress list"+tenant, "secret key")
		u.contains(u.fetch("acme:shop", "wait", "c %s/secret secret", secure.URL), "replied 418 texttrue [secret] for c")
		u.contains(u.fetch("acme:shop", "wait", "refused %s/secret secret", plain.URL), "rejected 0", "is not for")
		u.contains(u.fetch("own", "wait", "refused %s/secret secret", secure.URL), "rejected 0", "no secret")
		u.run("backup backups")
		u.must(filepath.WalkDir(u.home, func(path string, entry fs.DirEntry, _ error) error {
			if entry != nil && entry.Type().IsRegular() {
				if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("open-sesame")) {
					u.Errorf("%s has the secret", path)
				}
			}
			return nil
		}))
		u.run("secret delete key %s", tenant)
		u.contains(u.fetch("acme:shop", "wait", "refused %s/secret secret", secure.URL), "rejected 0", "no secret")
	})
	u.step("a quota", func(u user) {
		u.mentions("tenant set acme --requests 2", "MAX REQUESTS")
		u.run("egress deny %s --tenant acme", secure.host) // which waits for the gateway's rules
		for i := range 3 {
			u.fetch("acme:shop", "start", "q%d %s/hold", i, plain.URL)
		}
		flying := func() int { return plain.seen(u, "q0") + plain.seen(u, "q1") + plain.seen(u, "q2") }
		u.waitUntil("two are sent", func() bool { return flying() >= 2 })
		u.mentions("inspect acme:shop calls", "(outside)")
		if u.contains(u.fetch("own", "wait", "d %s", plain.URL), "replied 200"); flying() != 2 {
			u.Errorf("%d requests are being sent", flying())
		}
		plain.release()
		u.shows("call acme:shop list", "q0 replied", "q1 replied", "q2 replied")
	})
	u.step("deny", func(u user) {
		u.run("egress deny %s", plain.host)
		u.contains(u.fetch("own", "wait", "refused %s", plain.URL), "rejected 0", "not allowed")
		u.mentions("audit", "allow-egress", "deny-egress", "set-secret", "delete-secret")
		_, metrics := u.post("/metrics", "")
		if u.contains(metrics, `meridian_gateway_egress_requests_total{end="no_reply"} 1`); plain.seen(u, "refused")+secure.seen(u, "refused") > 0 {
			u.Error("a request that was refused has been sent")
		}
	})
}

func TestARustServiceSendsARequest(t *testing.T) {
	t.Parallel()
	module, site := rustbuild.Service(t, "fetcher", "testdata/fetcher/fetcher.rs"), newWebsite(t, httptest.NewServer)
	u := newFetchersUser(t, "--groups 1 --replicas 1")
	u.run("deploy %s --address rust", module)
	u.contains(u.fetch("rust", "wait", "%s/secret", site.URL), "none requests to")
	u.run("egress allow %s", site.host)
	u.setSecret("--for " + site.host)
	u.contains(u.fetch("rust", "wait", "%s/secret", site.URL), "418 texttrue [secret] for rust")
}

// startHeld leaves an ordinary request and one that is AtMostOnce with their server.
func (u user) startHeld(site *website, address, id string) {
	u.Helper()
	u.fetch(address, "start", "%s %s/hold", id, site.URL)
	u.fetch(address, "start", "%s-once %s/hold once", id, site.URL)
	u.waitUntil("the server has both", func() bool { return site.seen(u, id) > 0 && site.seen(u, id+"-once") > 0 })
}

// expectOutcomes waits for the two that startHeld has begun, and fails if the second was sent again.
func (u user) expectOutcomes(site *website, address, id, ofOnce string) {
	u.Helper()
	u.shows("call "+address+" list", id+" replied 200  for "+id, id+"-once "+ofOnce)
	if list := u.run("call %s list", address); strings.Count("\n"+list, "\n"+id) != 2 || site.seen(u, id) == 0 || site.seen(u, id+"-once") != 1 {
		u.Errorf("the server has seen %s-once %d times, and the outcomes are:\n%s", id, site.seen(u, id+"-once"), list)
	}
}

func TestOpenRequestsOutliveMovesAndRestartsOfTheirGroup(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 2 --replicas 3")
	u.run("deploy ./fetcher --class many --partitions 1 --group 0")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "many@x", "moved")
	u.run("move many@x --to 1")
	u.fault("restart", "1")
	site.release()
	u.expectOutcomes(site, "many@x", "moved", "replied 200")
}

func TestARequestOutlivesItsGatewayUnlessItIsAtMostOnce(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 1 --replicas 1")
	u.run("deploy ./fetcher --address own")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "own", "killed")
	u.fault("kill", "gateway")
	u.fault("restart", "gateway")
	u.waitUntil("the gateway is back", u.healthy)
	site.release()
	u.expectOutcomes(site, "own", "killed", "lost 0  the gateway")
}

// P4301.
func TestARestartOfAGatewayWaitsForItsRequests(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 1 --replicas 1")
	u.run("deploy ./fetcher --address own")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "own", "slow")
	defer time.AfterFunc(11*time.Second, site.release).Stop() // which is after the gateway's notice
	u.run("restart gateway/0")
	if u.expectOutcomes(site, "own", "slow", "replied 200"); site.seen(u, "slow") != 1 {
		t.Error("the ordinary request has been sent again")
	}
}

// S5381. The gateway waits for as long as the site holds its requests, so it must be the old process that answers.
func TestAGatewayServesWhileItWaitsForItsRequests(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 1 --replicas 1")
	u.run("deploy ./fetcher --address own")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "own", "slow")
	var restarting sync.WaitGroup
	defer restarting.Wait()
	defer site.release()
	restarting.Go(func() {
		if _, said, err := u.try(nil, "restart gateway/0"); err != nil {
			t.Error(err, said)
		}
	})
	// Only a gateway that is stopping declines a request that its rules allow. /readyz would show it too, but polling that earns a notice.
	sent := 0
	u.waitUntil("the gateway is stopping", func() bool {
		sent++
		u.fetch("own", "start", "later%d %s", sent, site.URL)
		_, metrics := u.post("/metrics", "")
		return !strings.Contains(metrics, `{end="declined"} 0`+"\n")
	})
	u.fetch("own", "list", "")
	site.release()
	restarting.Wait()
	u.expectOutcomes(site, "own", "slow", "replied 200")
}

func TestARestoredGridSendsNothingUntilItsOperatorSaysSo(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u, place := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 1 --replicas 1"), filepath.Join(t.TempDir(), "backups")
	u.run("deploy ./fetcher --address own")
	u.run("egress allow %s", site.host)
	u.setSecret("--for " + site.host)
	u.startHeld(site, "own", "saved")
	u.run("backup %s", place)
	u.fetch("own", "wait", "old %s", site.URL)
	u.run("down")
	site.release()
	before, r := site.seen(u, "saved"), newWarmUser(t)
	r.run("restore %s --port 0", place)
	r.shows("status", "meridian egress resume")
	r.fetch("own", "start", "new %s", site.URL)
	r.fetch("own", "start", "sealed %s/secret secret", site.URL)
	r.waitUntil("the gateway has declined all", func() bool {
		_, metrics := r.post("/metrics", "")
		return !strings.Contains(metrics, `{end="declined"} 0`+"\n") && strings.Contains(r.run("call own list"), "saved-once lost")
	})
	if site.seen(r, "saved") != before || site.seen(r, "new") > 0 {
		t.Fatal("the restored grid has sent a request")
	}
	_, said, err := r.try(nil, "egress resume")
	r.must(err)
	r.contains(said, "until it is set again")
	r.expectOutcomes(site, "own", "saved", "lost 0  the request has come from a backup")
	r.setSecret("--for " + site.host)
	if r.shows("call own list", "new replied", "sealed replied 418 texttrue"); site.seen(r, "new") != 1 {
		t.Error("the new request was not sent once")
	}
}

func TestARevivedServiceSendsItsOpenRequestsAgainOnceItIsResumed(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 2 --replicas 1")
	u.run("deploy ./fetcher --address own --group 1")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "own", "revived")
	u.run("backup backups")
	u.fault("kill", "1")
	site.release()
	u.run("revive 1 backups --yes --resume")
	u.expectOutcomes(site, "own", "revived", "lost 0  the request has come from a backup")
}

func TestOpenRequestsOutliveARolloutAcrossFormats(t *testing.T) {
	slow.Only(t)
	next, site, u := gridtest.Successor(t), newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 1 --replicas 3")
	u.run("deploy ./fetcher --address own")
	u.run("egress allow %s", site.host)
	u.setSecret("--for " + site.host)
	u.startHeld(site, "own", "rolled")
	if said, err := exec.CommandContext(u.Context(), next, "rollout", "--dir", u.gridDir()).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	site.release()
	u.waitUntil("both have their outcomes", func() bool { return strings.Count(u.fetch("own", "list", ""), "\n") == 2 })
	u.contains(u.fetch("own", "list", ""), "rolled replied 200", "rolled-once lost")
	if u.contains(u.fetch("own", "wait", "later %s/secret secret", site.URL), "replied 418 texttrue"); site.seen(u, "rolled") < 2 || site.seen(u, "rolled-once") != 1 {
		t.Errorf("the server has seen %v", site.keys)
	}
}

func TestARolloutLosesNoOpenRequest(t *testing.T) {
	slow.Only(t)
	if knownbug.Open(t, "P4301", `rolled-once lost`) {
		return
	}
	next, site, u := gridtest.Successor(t), newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 1 --replicas 3")
	u.run("deploy ./fetcher --address own")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "own", "rolled")
	if said, err := exec.CommandContext(u.Context(), next, "rollout", "--dir", u.gridDir()).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	site.release()
	u.waitUntil("both have their outcomes", func() bool { return strings.Count(u.fetch("own", "list", ""), "\n") == 2 })
	u.contains(u.fetch("own", "list", ""), "rolled-once replied 200")
}
