package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	_ "meridian/internal/cli" // so that go test runs these again when the program has changed
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// waitLimit only keeps a broken test from hanging. Nothing that passes comes near it.
const waitLimit = 3 * time.Minute

func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "fault" { // in a page's script
		if err := fault(localgrid.DefaultDir, os.Args[1], os.Args[2:]...); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	for _, name := range []string{"MERIDIAN_DIR", "MERIDIAN_ENDPOINT", "MERIDIAN_TOKEN", "MERIDIAN_CA"} {
		os.Unsetenv(name)
	}
	gridtest.Main(m)
}

// fault does something to nodes, which are named as 2/4, or as 2 for a whole group.
func fault(dir, what string, names ...string) error {
	g, err := localgrid.Open(dir)
	if err != nil {
		return err
	}
	do := map[string]func(*localgrid.Node) error{
		"kill": (*localgrid.Node).Kill, "wipe": (*localgrid.Node).Wipe, "restart": (*localgrid.Node).Restart,
		"pause": (*localgrid.Node).Pause, "resume": (*localgrid.Node).Resume,
	}[what]
	for _, name := range names {
		var nodes []*localgrid.Node
		if group, err := grid.ParseGroup(name); err == nil {
			nodes = g.Group(group)
		} else if id, err := topology.ParseNode(name); err == nil && g.Node(id) != nil {
			nodes = append(nodes, g.Node(id))
		}
		if do == nil || len(nodes) == 0 {
			return fmt.Errorf("can't %s %s", what, name)
		}
		for _, n := range nodes {
			if err := do(n); err != nil {
				return err
			}
		}
	}
	return nil
}

// A user has a folder of their own, with the examples in it, and in time a grid.
type user struct {
	*testing.T
	home string
}

func newUser(t *testing.T) user {
	u := user{t, t.TempDir()}
	u.must(os.CopyFS(filepath.Join(u.home, "examples"), os.DirFS("../../../examples")))
	u.must(os.CopyFS(filepath.Join(u.home, "hoard"), os.DirFS("testdata/hoard")))
	t.Cleanup(func() {
		if g, err := localgrid.Open(u.gridDir()); err == nil {
			for _, n := range g.Nodes() {
				u.must(n.Kill())
			}
			for _, line := range g.Alarms() {
				t.Error(line)
			}
		}
	})
	return u
}

// newWarmUser is for a test that isn't about loading modules: see gridtest.StartWarm.
func newWarmUser(t *testing.T) user {
	u := newUser(t)
	gridtest.ShareCache(t, u.gridDir())
	return u
}

func (u user) gridDir() string { return filepath.Join(u.home, localgrid.DefaultDir) }

// step runs part of a scenario. Each builds on the last, so a failure ends the scenario.
func (u user) step(name string, f func(u user)) {
	if !u.Run(name, func(t *testing.T) { f(user{t, u.home}) }) {
		u.FailNow()
	}
}

func (u user) must(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u user) fault(what string, names ...string) {
	u.Helper()
	u.must(fault(u.gridDir(), what, names...))
}

// try runs meridian with the words of line as its arguments.
func (u user) try(stdin io.Reader, line string) (stdout, stderr string, err error) {
	ctx, cancel := context.WithTimeout(u.Context(), waitLimit)
	defer cancel()
	var out, errOut bytes.Buffer
	cmd := exec.CommandContext(ctx, gridtest.Binary(u), strings.Fields(line)...)
	cmd.Dir, cmd.Stdin, cmd.Stdout, cmd.Stderr = u.home, stdin, &out, &errOut
	err = cmd.Run()
	return strings.TrimSpace(out.String()), errOut.String(), err
}

// run returns the output of a command that must succeed.
func (u user) run(format string, args ...any) string {
	u.Helper()
	line := fmt.Sprintf(format, args...)
	stdout, stderr, err := u.try(nil, line)
	if err != nil {
		u.Fatalf("meridian %s: %v\n%s\n%s", line, err, stdout, stderr)
	}
	if strings.Contains(stdout+stderr, "\x1b") {
		u.Errorf("meridian %s wrote a terminal's codes into a pipe", line)
	}
	return stdout
}

// prints checks a command's whole output.
func (u user) prints(line, want string) {
	u.Helper()
	if got := u.run("%s", line); got != want {
		u.Fatalf("meridian %s printed %q, not %q", line, got, want)
	}
}

// mentions checks part of a command's output.
func (u user) mentions(line string, phrases ...string) {
	u.Helper()
	u.contains(u.run("%s", line), phrases...)
}

// shows waits for a command's output to have some phrases, all at once. It is for those that wait for no node for long, and so
// leave out one that a busy machine has held up.
func (u user) shows(line string, phrases ...string) {
	u.Helper()
	u.waitUntil(fmt.Sprintf("%s shows %q", line, phrases), func() bool {
		output := u.run("%s", line)
		return !slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(output, p) })
	})
}

// fails checks that a command exits with an error, and what it says.
func (u user) fails(line string, phrases ...string) {
	u.Helper()
	u.contains(u.failure(line), phrases...)
}

// keepsFailing is to fails as shows is to mentions, for a refusal that counts the nodes that have answered. Every run must fail.
func (u user) keepsFailing(line, phrase string) {
	u.Helper()
	u.waitUntil(fmt.Sprintf("%s fails with %q", line, phrase), func() bool { return strings.Contains(u.failure(line), phrase) })
}

// mayStop waits for a yes from can-stop, which says no while a busy machine holds up a replica. It must always give an answer.
func (u user) mayStop(what string) {
	u.Helper()
	u.waitUntil("can-stop "+what+" says yes", func() bool {
		stdout, stderr, err := u.try(nil, "can-stop "+what)
		if err != nil && !strings.Contains(stderr, "not now") && !strings.Contains(stderr, "no replica that answers") {
			u.Fatalf("meridian can-stop %s: %v\n%s", what, err, stderr)
		}
		return err == nil && strings.Contains(stdout, "Yes")
	})
}

// failure returns the complaint of a command that must fail.
func (u user) failure(line string) string {
	u.Helper()
	stdout, stderr, err := u.try(nil, line)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 {
		u.Fatalf("meridian %s should have failed, but ended with %v\n%s\n%s", line, err, stdout, stderr)
	}
	return stderr
}

func (u user) contains(text string, phrases ...string) {
	u.Helper()
	for _, p := range phrases {
		if !strings.Contains(text, p) {
			u.Fatalf("%q is missing from:\n%s", p, text)
		}
	}
}

// decoded returns what a command prints with --json.
func decoded[T any](u user, format string, args ...any) (v T) {
	u.Helper()
	u.must(json.Unmarshal([]byte(u.run(format+" --json", args...)), &v))
	return v
}

func (u user) waitUntil(what string, condition func() bool) {
	u.Helper()
	for began := time.Now(); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > waitLimit {
			u.Fatalf("gave up waiting until %s\n%s", what, u.run("status"))
		}
	}
}

func (u user) manifest() *localgrid.Manifest {
	u.Helper()
	m, err := localgrid.ReadManifest(u.gridDir())
	u.must(err)
	return m
}

// post makes a request of the first gateway, with the operator's token. The headers come in pairs.
func (u user) post(path, body string, headers ...string) (*http.Response, string) {
	u.Helper()
	m := u.manifest()
	request, err := http.NewRequestWithContext(u.Context(), http.MethodPost, m.Gateways[0]+path, strings.NewReader(body))
	u.must(err)
	request.Header.Set("Authorization", "Bearer "+m.Token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	u.must(err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	u.must(err)
	return response, string(reply)
}
