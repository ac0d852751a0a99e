// Package deploy_test follows docs/deploy.md on one machine, and holds the files here to what a grid
// really serves.
package deploy_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian/internal/node/localgrid/gridtest"
)

const waitLimit = 2 * time.Minute

func TestMain(m *testing.M) { gridtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A site is a provisioned grid whose hosts are addresses on loopback.
type site struct {
	t        *testing.T
	dir      string
	network  string
	token    string
	gateways []string
	nodes    map[string]*node
}

type node struct {
	Node, Admin, Folder string
	process             *exec.Cmd
}

func (s *site) host(n int) string { return fmt.Sprint(s.network, n) }

func (s *site) meridian(args ...string) []byte {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), waitLimit)
	defer cancel()
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, gridtest.Binary(s.t), args...)
	cmd.Stderr = &complaints
	cmd.Env = append(os.Environ(), "MERIDIAN_DIR="+s.dir, "MERIDIAN_ENDPOINT="+strings.Join(s.gateways, ","),
		"MERIDIAN_TOKEN="+s.token, "MERIDIAN_CA="+filepath.Join(s.dir, "ca.pem"))
	output, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("meridian %v: %v\n%s", args, err, &complaints)
	}
	return output
}

// install runs a command that writes folders, copies those elsewhere, and runs them until they are ready.
func (s *site) install(args ...string) {
	var written struct {
		Nodes    []*node
		Gateways []string
	}
	if err := json.Unmarshal(s.meridian(append(args, "--json")...), &written); err != nil {
		s.t.Fatal(err)
	}
	s.gateways, s.token = written.Gateways, strings.TrimSpace(string(must(os.ReadFile(filepath.Join(s.dir, "operator.token")))))
	for _, n := range written.Nodes {
		folder := s.t.TempDir()
		if err := os.CopyFS(folder, os.DirFS(n.Folder)); err != nil {
			s.t.Fatal(err)
		}
		command := []string{"node", folder, "--cache", filepath.Join(s.dir, "cache")}
		if n.Admin == "" {
			n.Admin = s.gateways[0]
		} else {
			n.Admin = "http://" + n.Admin
		}
		n.process, s.nodes[n.Node] = exec.Command(gridtest.Binary(s.t), command...), n
		if err := n.process.Start(); err != nil {
			s.t.Fatal(err)
		}
		s.t.Cleanup(func() { n.process.Process.Kill(); n.process.Wait() })
	}
	for _, n := range written.Nodes {
		s.get(n.Admin + "/readyz")
	}
}

// get waits for a page to be served.
func (s *site) get(url string) string {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(s.dir, "ca.pem"))))
	web := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}}}
	request := must(http.NewRequest(http.MethodGet, url, nil))
	request.Header.Set("Authorization", "Bearer "+s.token)
	var body []byte
	for deadline := time.Now().Add(waitLimit); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if response, err := web.Do(request); err == nil {
			body, _ = io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return string(body)
			}
		}
	}
	s.t.Fatalf("%s was never served: %s", url, body)
	return ""
}

func TestAProvisionedGrid(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127/8 on loopback")
	}
	s := &site{t: t, dir: t.TempDir(), network: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), nodes: map[string]*node{}}
	// All replicas are on one host, since their health is served on one address.
	s.install("provision", "--groups", "1", "--replicas", "3", "--hosts", s.host(1), "--admin-host", s.host(1), "--gateway-hosts", s.host(2))
	s.meridian("deploy", "../examples/counter", "--address", "counter", "--group", "0")
	s.meridian("call", "counter", "add", "2")

	s.install("add-group", "--hosts", s.host(1))
	s.meridian("add-group", "--join", "1")
	s.meridian("move", "counter", "--to", "1")

	old := s.nodes["1/2"]
	s.install("replace", "1/2")
	if err := old.process.Wait(); err == nil {
		t.Error("the machine that was replaced while it ran has not failed")
	}
	stopped := s.nodes["1/0"].process
	stopped.Process.Signal(syscall.SIGTERM)
	if err := stopped.Wait(); err != nil {
		t.Errorf("on SIGTERM: %v", err)
	}
	if total := strings.TrimSpace(string(s.meridian("call", "counter", "add", "3"))); total != "5" {
		t.Errorf("the total is %s", total)
	}

	served := s.get(s.nodes["1/1"].Admin+"/metrics") + s.get(s.gateways[0]+"/metrics")
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		checkMetrics(t, file, served)
	}
}

var (
	selector = regexp.MustCompile(`\b((?:meridian|process|go)_\w+)(\{[^}]*\})?`)
	matcher  = regexp.MustCompile(`(\w+)=(~?)"([^"]*)"`)
)

// checkMetrics finds each metric that a file names, with the labels and values that it selects.
func checkMetrics(t *testing.T, file, served string) {
	used := selector.FindAllStringSubmatch(strings.ReplaceAll(string(must(os.ReadFile(file))), `\"`, `"`), -1)
	if len(used) < 10 {
		t.Errorf("%s names only %d metrics", file, len(used))
	}
	for _, use := range used {
		patterns := []string{`[{ ]`}
		for _, m := range matcher.FindAllStringSubmatch(use[2], -1) {
			switch label, inexact, value := m[1], m[2] != "", m[3]; {
			case label == "job": // Prometheus adds it
			case inexact:
				patterns = append(patterns, `\{.*\b`+label+`="`)
			default:
				patterns = append(patterns, `\{.*\b`+regexp.QuoteMeta(label+`="`+value+`"`))
			}
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile(`(?m)^` + use[1] + pattern).MatchString(served) {
				t.Errorf("%s uses %s, which no node serves", file, use[0])
			}
		}
	}
}

func TestTheDashboardsQueriesAndTheRulesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(must(os.ReadFile("dashboard.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("the rest needs Prometheus's promtool")
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	path := filepath.Join(t.TempDir(), "dashboard.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command(promtool, "check", "rules", "alerts.yml", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// One gateway has yet to hear that the backup is overdue.
func TestAnOverdueBackupRaisesATicketUntilTheNextIsTaken(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("Prometheus's promtool is not on PATH")
	}
	if output, err := exec.Command(promtool, "test", "rules", "testdata/overdue-backup.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
