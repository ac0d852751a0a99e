package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

type groupStatus struct {
	Condition string
	Leader    int
}

func TestACounterGoesOnCounting(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.fails("status", "no grid", "meridian up")
	if said := u.run("up --detach --groups 1 --port 0"); !strings.Contains(said, "ready") || strings.Contains(said, u.manifest().Token) {
		t.Errorf("up should say that the grid is ready, and put no token into a pipe:\n%s", said)
	}
	u.mentions("console", "/#token=")
	u.mentions("deploy examples/counter --address visits", "visits runs on group 0")

	u.step("by the command line and by HTTP", func(u user) {
		u.prints("call visits add 2", "2")
		identity := fmt.Sprintf("shop/1/%d", time.Now().UnixMilli())
		for range 2 {
			response, reply := u.post("/v1/call/visits/add", "3", "Meridian-Call", identity)
			if reply != "5" || response.Header.Get("Meridian-Group") != "0" || response.Header.Get("Meridian-Epoch") != "1" {
				u.Fatalf("the reply was %q, with %v", reply, response.Header)
			}
		}
		u.prints("call visits get", "5")
	})
	u.step("through bad input", badInput)
	u.step("while the registry is down", func(u user) {
		u.fault("kill", "registry")
		u.prints("call visits add 1", "6")
		u.fails("where visits --timeout 1s", "meridian status")
		u.mentions("status", "down", "registry")
		u.fault("restart", "registry")
		u.mentions("where visits", `"group": 0`)
	})
	u.step("with three of seven replicas dead, the leader among them", func(u user) {
		leader := decoded[groupStatus](u, "status 0").Leader
		for i := range 3 {
			u.fault("kill", fmt.Sprintf("0/%d", (leader+i)%7))
		}
		u.prints("call visits add 1", "7")
		u.waitUntil("status shows the loss", func() bool { return decoded[groupStatus](u, "status 0").Condition == "degraded" })
		u.shows("status 0", "4/7", "unreachable")
	})
	u.step("after an upgrade", func(u user) {
		u.fails("call visits count", "rejected")
		u.run("upgrade hoard --address visits")
		u.prints("call visits count", "0")
		u.prints("call visits add 1", "8")
	})
	u.step("after the whole grid has stopped", func(u user) {
		u.run("down")
		u.fails("call visits get", "not running", "meridian up")
		u.run("up --detach --port 0")
		u.prints("call visits add 1", "9")
	})
	u.step("until it is deleted", func(u user) {
		u.run("delete visits")
		u.fails("call visits add 1", "no effect")
		u.fails("deploy examples/counter --address visits", "visits")
	})
}

func badInput(u user) {
	u.fails("call nobody add 1", "nobody", "meridian services")
	u.fails("where nobody", "nobody", "meridian services")
	u.fails("call visits add seven", "rejected", "no effect")
	u.fails("call visits add 1 --token wrong", "token")
	u.fails("status --token wrong", "token")
	u.fails("deploy examples/counter --address visits", "visits", "meridian upgrade")
	u.fails("deploy examples/counter --address far --group 9", "group 9")
	u.fails("move visits --to 9", "group 9")

	u.must(os.WriteFile(filepath.Join(u.home, "junk.wasm"), []byte("\x00asm\x01\x00\x00\x00junk"), 0o600))
	u.fails("deploy junk.wasm --address junk", "module")
	u.fails("upgrade junk.wasm --address visits", "module")
	u.fails("import junk.wasm --address junk", "not a whole export")

	huge := strings.Repeat("1", grid.MaxBodyBytes+1)
	if _, stderr, err := u.try(strings.NewReader(huge), "call visits add -"); err == nil || !strings.Contains(stderr, "too large") {
		u.Fatalf("an oversized call ended with %v: %s", err, stderr)
	}
	for _, c := range []struct {
		path, body, code string
		status           int
		headers          []string
	}{
		{"nobody/add", "1", "unknown_address", http.StatusNotFound, nil},
		{"visits/add", huge, "too_large", http.StatusRequestEntityTooLarge, []string{"Expect", "100-continue"}},
		{"visits/add", "1", "unauthenticated", http.StatusUnauthorized, []string{"Authorization", "Bearer wrong"}},
	} {
		response, problem := u.post("/v1/call/"+c.path, c.body, c.headers...)
		if response.StatusCode != c.status || response.Header.Get("Content-Type") != "application/problem+json" {
			u.Fatalf("for %s came %s: %s", c.code, response.Status, problem)
		}
		u.contains(problem, c.code, `"retryable":false`)
	}
	u.prints("call visits get", "5")
}

func TestAPortInUseIsNamedAndLosesNothing(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits")
	u.prints("call visits add 1", "1")

	gateway := u.manifest().GatewayProcesses[0]
	address := strings.TrimPrefix(u.manifest().Gateways[0], "http://")
	u.fault("kill", "gateway")
	squatter, err := net.Listen("tcp", address)
	u.must(err)
	u.fails(strings.Join(gateway.Command[1:], " "), address, "in use")
	squatter.Close()

	u.run("up --detach --port 0")
	u.prints("call visits add 1", "2")
}
