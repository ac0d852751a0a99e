//go:build slow

package e2e

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
)

func TestGatewaysComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 2 --replicas 3")
	u.must(os.CopyFS(filepath.Join(u.home, "reader"), os.DirFS("testdata/reader")))
	u.run("deploy ./fetcher --address own")
	u.run("deploy ./reader --address r0,r1")
	u.run("egress allow %s", site.host)
	u.startHeld(site, "own", "held") // by the only gateway
	revoked := u.run("token create mallory --role operate")
	u.run("token revoke %s", revoked)
	u.must(os.CopyFS(filepath.Join(u.home, "stolen"), os.DirFS(filepath.Join(u.gridDir(), "nodes", "gateway-0"))))

	u.fails("remove-gateway 0", "the last gateway")
	u.fails("remove-gateway 7", "no gateway/7, only gateway/0")
	u.fails("remove-gateway 0/1", "not a gateway")
	u.fails("add-gateway --host far", "takes no --host")
	u.mentions("add-gateway", "Gateway 1 serves at http://")
	u.fails("services --endpoint "+u.manifest().Gateways[1]+" --token "+revoked, "revoked")
	u.step("the first is removed", func(u user) {
		goOn := u.bumpAndRead("r0", "r1")
		u.mentions("remove-gateway gateway/0", "Gateway 0 has been removed")
		goOn()
	})
	u.mentions("remove-gateway 0", "Gateway 0 has been removed")
	u.fails("remove-gateway 1", "the last gateway")
	site.release()
	u.expectOutcomes(site, "own", "held", "lost 0")
	u.mentions("audit", "remove-gateway")
	u.fails("node stolen --cache cache", "has been removed")

	// Nobody waits for it any more, and a restart doesn't bring it back.
	u.run("down")
	u.run("up --detach --port 0")
	if u.waitUntil("the grid is healthy", u.healthy); len(u.manifest().Gateways) != 1 {
		t.Fatalf("the gateways are %v", u.manifest().Gateways)
	}
	u.run("token revoke %s", u.run("token create trent"))
	if log, _ := os.ReadFile(u.gateway(0).LogPath()); strings.Contains(string(log), "has not saved a revocation") {
		t.Error("a revocation has waited for the removed gateway")
	}

	// An interrupted addition goes on, and takes the free index. The first gateway then waits for it.
	u.failsWithoutTheRegistry("add-gateway --timeout 3s", "remove-gateway 1")
	u.mentions("add-gateway", "Gateway 0 serves")
	if len(u.manifest().Gateways) != 2 {
		t.Fatalf("the gateways are %v", u.manifest().Gateways)
	}
	u.fault("kill", "gateway/0")
	u.fails("remove-gateway 1", "no other gateway")
	u.run("token revoke %s%s", u.run("token create victor%s", u.through(1)), u.through(1))
	if log, _ := os.ReadFile(u.gateway(1).LogPath()); !strings.Contains(string(log), "has not saved a revocation") {
		t.Error("a revocation has not waited for the added gateway")
	}
	u.run("remove-gateway 0")
}

func TestARolloutKnowsWhichGatewaysAGridHasNow(t *testing.T) {
	next, u := gridtest.Successor(t), newWarmUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("add-gateway")
	u.run("remove-gateway 0")
	if said, err := exec.CommandContext(u.Context(), next, "rollout", "--dir", u.gridDir()).CombinedOutput(); err != nil || strings.Contains(string(said), "gateway/0") {
		t.Fatalf("%v\n%s", err, said)
	}
	if response, total := u.post("/v1/call/visits/add", "5"); total != "5" {
		t.Errorf("%s: %s", response.Status, total)
	}
}

func TestAProvisionedGridGetsAnotherGateway(t *testing.T) {
	t.Parallel()
	u, host := newUser(t), drawLoopback()
	first, nodes := u.provisionOnLoopback(1)
	_, token, _ := strings.Cut(first, " --token ")
	second := " --endpoint http://" + host + ":7101 --token " + token
	u.run("deploy examples/counter --address visits%s", first)
	u.must(os.CopyFS(filepath.Join(u.home, "backup", "authority"), os.DirFS(filepath.Join(u.home, "grid", "authority"))))
	u.fails("add-gateway --dir grid", "--host")
	u.mentions("add-gateway --dir grid --host "+host, "gateway/1", "http://"+host+":7101")
	u.fails("remove-gateway 0 --dir grid", "no other gateway answers")
	u.fails("remove-gateway 0 --dir grid"+strings.Split(first, " --token")[0], "no other gateway answers")
	u.startNode("grid/nodes/gateway-1")
	u.waitUntil("the new gateway serves", func() bool { _, _, err := u.try(nil, "call visits get"+second); return err == nil })

	u.mentions("remove-gateway 0 --dir backup", "Gateway 0 has been removed") // which has yet to hear of the other
	if err := nodes["gateway-0"].Wait(); err == nil {
		t.Error("the removed gateway has ended without an error")
	}
	u.fails("node host/nodes/gateway-0", "has been removed")
	u.prints("call visits add 5"+second, "5")
	u.fails("remove-gateway 1 --dir grid", "the last gateway")
	u.fails("replace gateway/0 --dir grid", "no node gateway/0")
	u.mentions("add-gateway --dir grid --host "+host, "gateway/0")
	u.startNode("grid/nodes/gateway-0")
	u.waitUntil("the index serves again", func() bool {
		total, _, _ := u.try(nil, "call visits get --endpoint http://"+host+":7100 --token "+token)
		return total == "5"
	})
}
