//go:build slow

package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/provision"
)

// withKey makes one copy of a request. Which of two copies was sent first is nothing that the grid can see.
func withKey[Q any](key string, q *Q) *connect.Request[Q] {
	request := connect.NewRequest(q)
	request.Header().Set(apiv1.KeyHeader, key)
	return request
}

// A gateway checks these commands itself, and another gateway may be paused with a copy that has passed the check.
func TestWhatAGatewayHasRefusedIsNotDoneByAnotherCopy(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	api := u.dialGrid().Grid()
	retire := func(key string) error {
		_, err := api.RetireGroup(u.Context(), withKey(key, u.deadRetirement(1)))
		return err
	}
	replace := func() error {
		replica := &apiv1.Replica{Group: "0", Index: 2, Address: "127.0.0.1:1", Generation: 2}
		plan, err := provision.Open(u.gridDir())
		u.must(err)
		replica.Signature, err = plan.Sign([]byte("Meridian: generation 2 of node 0/2 is at 127.0.0.1:1"))
		u.must(err)
		_, err = api.SetReplica(u.Context(), withKey("replace", &apiv1.SetReplicaRequest{Replica: replica}))
		return err
	}
	refused := func(err error, why string) {
		t.Helper()
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, and not the refusal %q", err, why)
		}
	}
	u.waitUntil("the grid is healthy", u.healthy)
	refused(retire("first"), "is not down")
	u.fault("kill", "1", "0/1")
	refused(retire("first"), "is not down")

	refused(replace(), "bring them back")
	back := u.openGrid().Group(0)[1]
	u.must(back.Restart())
	u.must(back.WaitReady(u.Context()))
	refused(replace(), "bring them back")
	u.must(retire("second"))
}

// The runbook has an operator import while a group is down. The copies take calls at once. So a copy
// may have changed by the time that the digest is sent again.
func TestAnImportWhoseServiceTakesCallsWhileItWaitsSucceeds(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits --group 0")
	u.run("call visits add 5")
	u.run("export visits visits.export")
	u.fault("kill", "1")

	gateway, err := url.Parse(u.manifest().Gateways[0])
	u.must(err)
	var changed atomic.Bool
	lossy := httputil.NewSingleHostReverseProxy(gateway)
	lossy.ModifyResponse = func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, "/Import") && !changed.Load() {
			if total, _, _ := u.try(nil, "call restored add 1"); total == "6" {
				changed.Store(true)
				panic(http.ErrAbortHandler) // the answer to the digest is lost
			}
		}
		return nil
	}
	proxy := httptest.NewServer(lossy)
	defer proxy.Close()
	u.run("import visits.export --address restored --group 0 --endpoint %s --token %s", proxy.URL, u.manifest().Token)
	u.fails("import visits.export --address restored", "has changed since")
	u.prints("call restored get", "6")
}
