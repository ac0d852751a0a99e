//go:build slow

package misuse

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

// run runs the command line against the site, and returns all that it prints.
func (s *site) run(args ...string) (string, error) {
	output, err := exec.Command(gridtest.Binary(s), append(args, "--dir", s.grid.Dir())...).CombinedOutput()
	return string(output), err
}

func (s *site) get(token, url string) int {
	r, _ := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	r.Header.Set("Authorization", "Bearer "+token)
	response, err := s.http.Do(r)
	s.must(err)
	response.Body.Close()
	return response.StatusCode
}

func (s *site) revoke(id string) {
	_, err := s.api.RevokeToken(s.Context(), connectRequest(&apiv1.RevokeTokenRequest{Id: id}))
	s.must(err)
}

func (s *site) deployBank(token string) {
	code, err := guestbuild.Dir(s.Context(), "../../../../examples/bank")
	s.must(err)
	_, err = s.dial(token).Grid().Deploy(s.Context(), connectRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "bank"}},
	}))
	s.must(err)
}

func TestADeployTokenCannotTouchAnotherSubjectsService(t *testing.T) {
	s := openWith(t, 1)
	s.deployBank(s.token("alice", "deploy"))
	where, err := s.api.Where(t.Context(), connectRequest(&apiv1.WhereRequest{Address: "bank"}))
	s.must(err)
	if output, err := s.run("move", "bank", "--to", fmt.Sprint(1-where.Msg.Group)); err != nil {
		t.Fatal(output)
	}
	_, err = s.operator.Call(t.Context(), "bank", "deposit", []byte("ana-savings 100"))
	s.must(err)

	mallory := s.dial(s.token("mallory", "deploy")).Grid()
	export, err := mallory.Export(t.Context(), connectRequest(&apiv1.ExportRequest{Address: "bank"}))
	for s.must(err); export.Receive(); {
		if strings.Contains(string(export.Msg().GetPage()), "ana-savings") {
			t.Error("mallory has read alice's accounts")
		}
	}
	code, err := module()
	s.must(err)
	if _, err := mallory.Upgrade(t.Context(), connectRequest(&apiv1.UpgradeRequest{Address: "bank", Module: &apiv1.Module{Code: code}})); err == nil {
		t.Error("mallory has replaced alice's code")
	}
	if _, err := mallory.Delete(t.Context(), connectRequest(&apiv1.DeleteRequest{Address: "bank"})); err == nil {
		t.Error("mallory has deleted alice's service")
	}

	// Any token of the subject will do.
	alice := s.dial(s.token("alice", "deploy")).Grid()
	_, err = alice.Deploy(t.Context(), connectRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "copy", Importing: true}},
	}))
	s.must(err)
	opening := &apiv1.ImportRequest{Address: "copy", Digest: new(uint64(0))}
	if _, err := mallory.Import(t.Context(), connectRequest(opening)); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Error("mallory's import:", err)
	}
	if status, text := s.post(t.Context(), s.token("mallory", "deploy"), "/v1/call/copy/$open", make([]byte, 8)); status != http.StatusForbidden {
		t.Error("mallory's $open:", status, text)
	}
	_, err = alice.Import(t.Context(), connectRequest(opening))
	s.must(err)
	export, err = alice.Export(t.Context(), connectRequest(&apiv1.ExportRequest{Address: "bank"}))
	for s.must(err); export.Receive(); {
	}
	s.must(export.Err())
	_, err = alice.Upgrade(t.Context(), connectRequest(&apiv1.UpgradeRequest{Address: "bank", Module: &apiv1.Module{Code: code}}))
	s.must(err)
	_, err = alice.Delete(t.Context(), connectRequest(&apiv1.DeleteRequest{Address: "bank"}))
	s.must(err)
	_, err = s.api.Delete(t.Context(), connectRequest(&apiv1.DeleteRequest{Address: "copy"}))
	s.must(err)
}

func TestTheTokenThatScrapesMetricsCannotCall(t *testing.T) {
	s := openWith(t, 1)
	s.deployBank(s.grid.Token())
	token := s.token("prometheus", "view")
	if status := s.get(token, s.grid.Gateways()[0]+"/metrics"); status != http.StatusOK {
		t.Fatal("the metrics:", status)
	}
	if status, text := s.post(t.Context(), token, "/v1/call/bank/deposit", []byte("prometheus 1000000")); status != http.StatusForbidden {
		t.Errorf("a deposit got %d %s", status, text)
	}
	viewer := s.dial(token)
	if _, err := viewer.Call(t.Context(), "bank", "deposit", []byte("prometheus 1000000")); !errors.Is(err, client.ErrRefused) {
		t.Error("a deposit on a pipeline:", err)
	}
	_, err := viewer.Grid().Where(t.Context(), connectRequest(&apiv1.WhereRequest{Address: "bank"}))
	s.must(err)
}

func TestARevokedFirstTokenOpensNoReplica(t *testing.T) {
	t.Parallel() // it mostly waits
	s := openWith(t, 1)
	var claims struct{ Jti string }
	payload, err := base64.RawURLEncoding.DecodeString(strings.Split(s.grid.Token(), ".")[1])
	s.must(err)
	s.must(json.Unmarshal(payload, &claims))
	s.revoke(claims.Jti)
	s.await("the gateway refuses the token", func() bool {
		return s.get(s.grid.Token(), s.grid.Gateways()[0]+"/debug/pprof/heap") == http.StatusUnauthorized
	})
	time.Sleep(directoryAge)
	for _, path := range []string{"/health", "/debug/pprof/heap", "/debug/pprof/trace?seconds=1"} {
		if status := s.get(s.grid.Token(), s.grid.Group(grid.Registry)[0].Admin()+path); status != http.StatusUnauthorized {
			t.Errorf("%s got %d", path, status)
		}
	}
}

// "Give one that you don't trust a rate."
func TestTheCommandLineCanGiveATokenItsLimits(t *testing.T) {
	s := openWith(t, 1)
	output, err := s.run("token", "create", "guest", "--rate", "010", "--in-flight", "100")
	if err != nil {
		t.Fatal(output)
	}
	listed, err := s.api.ListTokens(t.Context(), connectRequest(new(apiv1.ListTokensRequest)))
	if s.must(err); listed.Msg.Tokens[0].Rate != 10 || listed.Msg.Tokens[0].InFlight != 100 {
		t.Error(listed.Msg.Tokens[0])
	}
	if table, _ := s.run("token", "list"); !regexp.MustCompile(`guest +call +10 +100 `).MatchString(table) {
		t.Error(table)
	}

	secret, began := regexp.MustCompile(`eyJ\S+`).FindString(output), time.Now()
	var served, limited atomic.Int64
	var callers sync.WaitGroup
	for range 100 { // which are not too many to have in flight
		callers.Go(func() {
			switch status, _ := s.post(t.Context(), secret, "/v1/call/calm/count", nil); status {
			case http.StatusOK:
				served.Add(1)
			case http.StatusTooManyRequests:
				limited.Add(1)
			}
		})
	}
	callers.Wait()
	if n, took := served.Load(), time.Since(began); n < 10 || float64(n) > 10+10*took.Seconds() || n+limited.Load() != 100 {
		t.Errorf("in %v, %d of 100 calls were served, and %d refused for the rate", took, n, limited.Load())
	}
}

// "A command exits with 0 only if all that it was asked for happened."
func TestRevokeReportsSuccessOnlyIfATokenHasEnded(t *testing.T) {
	s := openWith(t, 1)
	issued := s.issue(&apiv1.IssueTokenRequest{Subject: "shop", Role: "call"})
	for what, name := range map[string]string{"its subject": "shop", "a mistyped id": issued.Token.Id[1:], "the token itself": issued.Secret} {
		output, err := s.run("token", "revoke", name)
		time.Sleep(3 * time.Second)
		if status, _ := s.post(t.Context(), issued.Secret, "/v1/call/calm/count", nil); err == nil && status == http.StatusOK {
			t.Errorf("given %s, the command said %.30q…, and the token still works", what, output)
		}
	}
	if trail, _ := s.run("audit"); strings.Contains(trail, issued.Secret) {
		t.Error("the audit trail holds the token's secret")
	}
	if saved, _ := os.ReadFile(strings.Replace(s.gateway().LogPath(), "node.log", "revoked.json", 1)); strings.Contains(string(saved), issued.Secret) {
		t.Error("the gateway's revoked.json holds the token's secret")
	}
}
