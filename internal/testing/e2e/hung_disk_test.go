package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
)

func TestNoSoundReplicaIsEndedWhileAnothersDiskHangs(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	sick, sound := g.Group(0)[1], g.Group(0)[2]
	pid := sound.PID()
	u.must(sick.DelayFlushes(time.Hour))
	defer sick.DelayFlushes(0)

	u.keepsFailing("replace 0/2", "only 1 other replicas")
	u.waitUntil("/readyz names the disk", func() bool {
		response, err := http.Get(sick.Admin() + "/readyz")
		u.must(err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(text), "its log's disk")
	})
	u.shows("status 0", "degraded", "replica 1 waits for its log's disk")
	u.fails("status --check")
	u.fails("restart 0/2 --timeout 1s", "not stopping node 0/2")
	if sound.PID() != pid {
		t.Error("the sound replica was ended")
	}

	u.must(sick.DelayFlushes(0))
	u.run("restart 0/2")
}
