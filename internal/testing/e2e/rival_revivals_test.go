//go:build slow

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/storage/store"
)

// heldAt runs a command until it first asks for a procedure, as if it were paused there. finish lets it go on to its end.
func (u user) heldAt(procedure, line string) (finish func() error) {
	held, hold := context.WithCancel(context.Background())
	defer hold()
	released, release := context.WithCancel(u.Context())
	u.Cleanup(release)
	gateway, err := url.Parse(u.manifest().Gateways[0])
	u.must(err)
	forward := httputil.NewSingleHostReverseProxy(gateway)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/"+procedure) {
			hold()
			<-released.Done()
		}
		forward.ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	u.Cleanup(proxy.Close)

	full, ended := fmt.Sprintf("%s --timeout %v --token %s --endpoint %s", line, waitLimit, u.manifest().Token, proxy.URL), make(chan error, 1)
	go func() {
		_, text, err := u.try(nil, full)
		if err != nil {
			err = fmt.Errorf("%s: %w: %s", line, err, text)
		}
		ended <- err
	}()
	select {
	case err := <-ended:
		u.Fatalf("%s has ended without asking for %s: %v", line, procedure, err)
	case <-held.Done():
	}
	return func() error {
		release()
		return <-ended
	}
}

// withTwoBackups makes a bank on group 1, which has one account in the first backup, and another too in the second.
func withTwoBackups(t *testing.T) user {
	u := newUser(t)
	u.run("up --detach --groups 3 --replicas 1 --port 0")
	u.run("deploy examples/bank --address bank --group 1")
	for _, deposit := range []string{"ann 5", "bob 7"} {
		if response, body := u.post("/v1/call/bank/deposit", deposit); response.StatusCode != http.StatusOK {
			t.Fatal(body)
		}
		u.run("backup backups")
	}
	return u
}

// L1890.
func TestOnlyOneOfTwoRevivalsLoadsItsBackup(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ winner, loser, total string }{{"1", "2", "5"}, {"2", "1", "12"}} {
		t.Run("backup "+c.winner, func(t *testing.T) {
			t.Parallel()
			u := withTwoBackups(t)
			u.fault("kill", "1")
			loser := u.heldAt("RetireGroup", "revive 1 backups --yes --id "+c.loser)
			winner := u.heldAt("Import", "revive 1 backups --yes --resume --id "+c.winner)
			if err := loser(); err == nil || !strings.Contains(err.Error(), "can't change to another") {
				t.Errorf("the run that came second ended with: %v", err)
			}
			u.must(winner())
			u.prints("call bank total", c.total)
		})
	}
}

// L1891.
func TestARunOfAnEarlierRevivalLeavesALaterOneAlone(t *testing.T) {
	t.Parallel()
	for _, procedure := range []string{"Import", "Upgrade"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			u := withTwoBackups(t)
			u.run("upgrade hoard --address bank")
			u.run("backup backups")
			contents := func() string {
				c := decoded[struct {
					Module string
					Keys   any
				}](u, "inspect bank")
				return fmt.Sprint(c)
			}
			want := contents()
			u.fault("kill", "1")
			earlier := u.heldAt(procedure, "revive 1 backups --yes --id 1")
			heir := fmt.Sprint(decoded[struct{ Group int }](u, "inspect bank").Group)
			u.fault("kill", heir)
			later := u.heldAt("Import", "revive "+heir+" backups --yes --resume")
			if err := earlier(); err == nil || !strings.Contains(err.Error(), "revived again") {
				t.Errorf("the earlier run ended with: %v", err)
			}
			if u.must(later()); contents() != want {
				t.Errorf("the service has %s, and its backup %s", contents(), want)
			}
		})
	}
}

func TestTwoImportsAtOnceDoNotMix(t *testing.T) {
	t.Parallel()
	u := withTwoBackups(t)
	u.run("export bank earlier")
	u.post("/v1/call/bank/deposit", "cy 1")
	u.run("export bank later")
	other := u.heldAt("Deploy", "import later --address copy")
	same := u.heldAt("Import", "import earlier --address copy")
	if err := other(); err == nil || !strings.Contains(err.Error(), "exists") {
		t.Errorf("the import of another file ended with: %v", err)
	}
	u.run("import earlier --address copy")
	u.post("/v1/call/copy/deposit", "ann 100")
	if same() == nil {
		t.Error("an import that has filled nothing has succeeded, though the service has changed")
	}
	u.prints("call copy total", "112")
}

// P1950.
func TestTheResumeOfAnEarlierRevivalDoesNotOpenALaterOne(t *testing.T) {
	t.Parallel()
	u := withTwoBackups(t)
	u.fault("kill", "1")
	u.run("revive 1 backups --yes")
	earlier := u.heldAt("Inspect", "revive 1 --resume")
	heir := fmt.Sprint(decoded[struct{ Group int }](u, "inspect bank").Group)
	u.fault("kill", heir)
	u.run("revive %s backups --yes", heir)
	if err := earlier(); err == nil || !strings.Contains(err.Error(), "revived again") {
		t.Errorf("the earlier run ended with: %v", err)
	}
	u.fails("call bank total", "not been resumed")
	u.run("revive %s --resume", heir)
	u.prints("call bank total", "12")
}

// These are the steps of docs/runbook.md#a-revival-that-doesnt-match-its-digest.
func TestASpoiledRevivalIsHealedAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	u := withTwoBackups(t)
	u.run("deploy hoard --address visits --group 1")
	u.fault("kill", "1")
	first := u.heldAt("Import", "revive 1 backups --yes --id 1")
	stray := &apiv1.ImportRequest{Address: "bank", Page: store.AppendPair(nil, []byte("dbob"), []byte("7")), Revival: true}
	_, err := u.dialGrid().Grid().Import(t.Context(), connect.NewRequest(stray))
	u.must(err)
	if err := first(); err == nil || !strings.Contains(err.Error(), "doesn't match the digest") {
		t.Fatalf("the spoiled revival ended with: %v", err)
	}
	u.fails("revive 1 backups --yes", "doesn't match the digest", "docs/runbook.md")
	u.fails("call bank total", "not been resumed")

	u.run("add-group")
	u.run("move bank --to 3")
	u.fault("kill", "3")
	u.mentions("revive 3 backups --yes --id 1 --resume", "Resumed 1 service")
	u.prints("call bank total", "5")
	u.mentions("revive 1 backups --yes --resume", "Resumed 1 service")
	u.run("call visits add 1")
	u.run("backup backups --full")
	u.mentions("backup prune backups --keep 1", "Removed 2 backups")
}
