package e2e

import (
	"os"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/slow"
)

// L1000. Each machine in turn starts without its disk, fills the mount point, and is restarted with the disk. Then all start without theirs.
func TestAGroupDoesNotServeFromWhatItLeftUnderItsMounts(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	u.prints("call visits add 5", "5")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	rebootOnOtherDisk := func(nodes ...*localgrid.Node) {
		for _, n := range nodes {
			data, hidden := n.DataDir(), n.DataDir()+".hidden"
			u.must(n.Kill())
			u.must(os.MkdirAll(hidden, 0o700))
			u.must(os.Rename(data, data+".swap"))
			u.must(os.Rename(hidden, data))
			u.must(os.Rename(data+".swap", hidden))
		}
		for _, n := range nodes {
			u.must(n.Restart())
		}
	}
	for _, n := range g.Group(0) {
		for range 2 {
			rebootOnOtherDisk(n)
			u.must(g.WaitReady(t.Context()))
		}
	}
	u.prints("call visits add 5", "10")

	rebootOnOtherDisk(g.Group(0)...)
	type group struct {
		Replicas []struct {
			Ready      bool
			WaitingFor string `json:"waiting_for"`
		}
	}
	u.waitUntil("all wait for their data", func() bool {
		waiting := 0
		for _, r := range decoded[group](u, "status 0").Replicas {
			if r.Ready {
				t.Fatalf("the group serves, with a total of %s", u.run("call visits get"))
			} else if strings.Contains(r.WaitingFor, "0 of 3 replicas are in touch and have their data") {
				waiting++
			}
		}
		return waiting == 3
	})
	rebootOnOtherDisk(g.Group(0)...)
	u.prints("call visits get --timeout 20s", "10")
}
