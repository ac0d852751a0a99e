package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"meridian/api/v1/apiv1connect"
)

// loseADeletedService leaves group 1 dead. Only a backup has the two calls that its one service took.
func loseADeletedService(t *testing.T) (u user, checkUsage func()) {
	u = newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("tenant create acme")
	u.run("deploy hoard --address acme:gone --group 1")
	u.run("call acme:gone add 5")
	u.run("call acme:gone add 5")
	u.run("delete acme:gone")
	u.run("backup backups")
	u.fault("kill", "1")
	return u, func() {
		t.Helper()
		if got := decoded[struct{ Tenants []tenantUsage }](u, "usage").Tenants[0]; got.Calls != 2 {
			t.Errorf("the usage is %+v", got)
		}
	}
}

// L5620.
func TestARevivalKeepsTheUsageThoughItResumesNothing(t *testing.T) {
	t.Parallel()
	u, checkUsage := loseADeletedService(t)
	u.fails("revive 1 backups --yes --resume --address mistyped", "nothing was resumed")
	checkUsage()
	u.mentions("revive 1 backups --yes --resume", "Resumed 0")
}

// L5621.
func TestABackupIsNotPrunedBeforeARevivalHasReadItsUsage(t *testing.T) {
	t.Parallel()
	u, checkUsage := loseADeletedService(t)
	gateway, err := url.Parse(u.manifest().Gateways[0])
	u.must(err)
	forward := httputil.NewSingleHostReverseProxy(gateway)
	prune := sync.OnceFunc(func() {
		if _, stderr, err := u.try(nil, "backup backups --keep 1"); err != nil {
			t.Error(err, stderr)
		}
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiv1connect.GridUsageProcedure {
			prune()
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	u.run("revive 1 backups --yes --endpoint %s --token %s --dir %s", proxy.URL, u.manifest().Token, u.gridDir())
	checkUsage()
}
