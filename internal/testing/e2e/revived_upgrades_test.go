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
)

// P1144 and P1440. The registry records an upgrade in the same way with a migration and without.
func TestARevivalNamesAnUpgradeThatHasKeptTheModule(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy hoard --address untouched,earlier-one,later-one --group 1")
	u.run("upgrade hoard --address earlier-one")
	u.run("backup backups")
	u.run("upgrade hoard --address later-one")
	u.run("export untouched copy")
	u.run("import copy --address imported --group 1")
	u.run("deploy hoard --address newer --group 1")
	u.run("upgrade hoard --address imported")
	u.run("upgrade hoard --address newer")
	u.fails("revive 1 backups", "imported (after its import), which keeps its module", "begin empty: newer")
	_, text, _ := u.try(nil, "revive 1 backups")
	if !strings.Contains(text, "later-one") || strings.Contains(text, "earlier-one") || strings.Contains(text, "untouched") || strings.Contains(text, "newer, which") { // L4008
		t.Errorf("revive says:\n%s", text)
	}
}

// L1442. A proxy keeps the answer to the first run's page of data, as if that run were paused.
func TestAPausedRevivalDoesNotUndoALaterUpgrade(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.upWithFiveVisits()
	u.run("backup backups")
	u.run("upgrade examples/bank --address visits")
	module := func() string { return decoded[struct{ Module string }](u, "inspect visits").Module }
	upgraded := module()
	u.fault("kill", "1")

	paused, pause := context.WithCancel(t.Context())
	defer pause()
	resumed, resume := context.WithCancel(t.Context())
	defer resume()
	gateway, err := url.Parse(u.manifest().Gateways[0])
	u.must(err)
	forward := httputil.NewSingleHostReverseProxy(gateway)
	forward.ModifyResponse = func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, "/Import") && r.StatusCode == http.StatusOK {
			pause()
			<-resumed.Done()
		}
		return nil
	}
	proxy := httptest.NewUnstartedServer(forward)
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	t.Cleanup(proxy.Close)

	line, ended := fmt.Sprintf("revive 1 backups --yes --timeout %v --token %s --endpoint %s", waitLimit, u.manifest().Token, proxy.URL), make(chan error, 1)
	go func() {
		_, text, err := u.try(nil, line)
		if err != nil {
			err = fmt.Errorf("the first run: %w: %s", err, text)
		}
		ended <- err
	}()
	select {
	case err := <-ended:
		t.Fatal("the first run was not paused:", err)
	case <-paused.Done():
	}
	_, notes, err := u.try(nil, "revive 1 backups --yes --resume")
	u.must(err)
	u.contains(notes, "visits goes back to module") // P1544: the group is retired, so this run begins with no list
	if module() == upgraded {
		t.Fatal("the service has not gone back to its backup's code")
	}
	u.run("upgrade examples/bank --address visits")
	resume()
	if u.must(<-ended); module() != upgraded {
		t.Error("the first run has undone the upgrade")
	}
}
