//go:build slow

package e2e

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
)

// A machine has replicas of two groups, and comes back with their disks swapped. That is one bad disk in each group.
// Group 1 has had more elections and more calls than group 0, so its log looks the newer.
func TestTheDiskOfAnotherGroupDoesNotOverwriteAGroup(t *testing.T) {
	t.Parallel()
	for _, scenario := range []string{"after a power cut", "while the others run"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.run("up --detach --groups 2 --replicas 7 --port 0 --old-disks 1") // or six that have restarted would wait for the seventh
			u.run("deploy examples/counter --address visits --group 0")
			u.run("deploy examples/counter --address likes --group 1")
			u.prints("call visits add 5", "5")
			type replica struct {
				Ready              bool
				Commit, Checkpoint int
				LogBytes           int `json:"log_bytes"`
			}
			type group struct {
				Leader   int
				Replicas []replica
			}
			for range 6 {
				u.run("restart 1/%d", decoded[group](u, "status 1").Leader)
			}
			for range 60 {
				u.run("call likes add 1")
			}
			const filler = 12 << 20 // of calls that are rejected. Only whole segments of the log are cut
			for range filler >> 20 {
				u.waitUntil("a large call is in the log", func() bool { // or a short log would not show that it has been cut
					response, _ := u.post("/v1/call/likes/add", strings.Repeat("x", 1<<20))
					return response.StatusCode == http.StatusUnprocessableEntity
				})
			}
			written := decoded[group](u, "status 1").Replicas
			last := slices.MaxFunc(written, func(a, b replica) int { return a.Commit - b.Commit }).Commit
			u.waitUntil("1/6 has checkpointed its calls, and cut its log", func() bool {
				r := decoded[group](u, "status 1").Replicas[6]
				return r.Checkpoint > 60 && r.Commit >= last && r.LogBytes < filler
			})

			g, err := localgrid.Open(u.gridDir())
			u.must(err)
			a, b := g.Group(0)[6], g.Group(1)[6]
			if u.fault("kill", "0/6", "1/6"); scenario == "after a power cut" {
				u.fault("kill", "0", "1")
			}
			u.must(os.Rename(a.DataDir(), a.DataDir()+".swap"))
			u.must(os.Rename(b.DataDir(), a.DataDir()))
			u.must(os.Rename(a.DataDir()+".swap", b.DataDir()))
			u.fault("restart", "0/6", "1/6") // they may refuse their disks
			time.Sleep(time.Second)
			u.fault("restart", "0", "1")
			time.Sleep(10 * time.Second)

			if after := decoded[group](u, "status 0"); after.Replicas[6].Ready && after.Replicas[6].Commit > after.Replicas[0].Commit+50 {
				u.Error("0/6 counts as a sound replica of group 0, with the log and the state of group 1")
			}
			t.Log("\n" + u.run("status 0"))
			u.prints("call visits get --timeout 20s", "5")
		})
	}
}
