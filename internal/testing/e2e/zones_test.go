package e2e

import (
	"fmt"
	"testing"

	"meridian/internal/testing/slow"
)

func TestAnOperatorSeesWhichZonesTheGridCanLose(t *testing.T) {
	slow.Only(t)
	u := newWarmUser(t)
	u.run("up --detach --groups 1 --replicas 3 --zones 3 --leader-zone B --port 0")
	gateway := u.manifest().Gateways[0]
	u.shows("status", "b: 2 ready replicas, 2 leaders; the grid can lose it")
	u.mayStop("--zone b")
	u.mayStop("0/0 registry/1 gateway/0")
	u.keepsFailing("can-stop 0/0 --zone b", "group 0 would be without")
	u.fails("can-stop 0/3", "no node 0/3")
	u.fails("can-stop --zone d", `zone "d"`)

	u.fault("kill", "0/1", "registry/1")
	u.shows("status", "groups 0, registry can't lose it now")
	u.fails("can-stop registry/0", "group registry would be without")
	u.mayStop("0/1")

	u.fault("kill", "registry/0")
	u.mayStop("0/1 --timeout 10s") // P950
	u.fault("restart", "registry/0")

	rest := []string{"0/0", "0/2", "registry/0", "registry/2"}
	u.fault("kill", rest...)
	u.fault("restart", rest...)
	for _, group := range []string{"0", "registry"} {
		u.waitUntil("the replicas answer", func() bool {
			return fmt.Sprint(decoded[struct{ Replicas []struct{ Zone string } }](u, "status %s", group)) == "{[{a} {} {c}]}"
		})
	}
	u.mentions("trust-disks --all --yes", "of group 0 now", "of group registry now")
	u.shows("trust-disks --all --yes", "No group is down")

	u.run("down")
	if u.run("up --detach"); u.manifest().Gateways[0] != gateway {
		t.Errorf("the gateway was at %s, and is now at %s", gateway, u.manifest().Gateways[0])
	}
}
