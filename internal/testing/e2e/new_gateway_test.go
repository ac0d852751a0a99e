//go:build slow

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// The registry waits for trust-disks, and the only gateway waits for the registry's list of revoked tokens.
func TestTrustDisksReachesTheRegistryThroughAGatewayThatHasLostItsDisk(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	leaked := u.run("token create mallory --role operate")
	u.run("token revoke %s", leaked)
	u.onEachReplica(grid.Registry, (*localgrid.Node).Kill)
	gateway := u.gateway(0)
	u.must(gateway.Kill())
	u.must(os.Remove(filepath.Join(filepath.Dir(gateway.LogPath()), "revoked.json")))
	u.fault("restart", "registry/0", "registry/1")
	u.must(gateway.Restart())

	u.waitUntil("the gateway has turned the revoked token away", func() bool {
		_, stderr, err := u.try(nil, "trust-disks registry --yes --timeout 20s --token "+leaked)
		if err == nil {
			u.Fatal("a revoked token was let in")
		}
		return strings.Contains(stderr, "--pass")
	})
	u.waitUntil("both replicas have the word", func() bool {
		said, _, _ := u.try(nil, "trust-disks registry --yes --pass")
		return strings.Contains(said, "[0 1]")
	})
	u.waitUntil("the gateway serves", func() bool {
		_, _, err := u.try(nil, "call visits get")
		return err == nil
	})
	u.fails("status --token "+leaked, "revoked")
}
