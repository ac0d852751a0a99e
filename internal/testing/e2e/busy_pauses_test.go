//go:build slow

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// L1642. The reply could come by a call back from the busy group, which is up for under half of the time.
func TestAReplyOutlastsShortPausesOfABusyGroupAndIsThenReported(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "toiler"), os.DirFS("testdata/toiler")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy toiler --address waiting --group 0")
	u.run("deploy toiler --address busy --group 1")
	u.run("call busy toil")

	ctx, cancel := context.WithCancel(u.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	c := u.dialGrid()
	for range 4 {
		callers.Go(func() {
			for ctx.Err() == nil {
				c.Call(ctx, "busy", "toil", nil)
			}
		})
	}
	patient, err := client.Dial(ctx, client.Config{Gateways: u.manifest().Gateways, Token: u.manifest().Token, Timeout: time.Hour})
	u.must(err)
	defer patient.Close()
	told := make(chan error, 1)
	go func() {
		_, err := patient.Call(ctx, "waiting", "forget", nil)
		told <- err
	}()
	busy := u.openGrid().Group(1)
	for began := time.Now(); time.Since(began) < grid.OverdueReply*4/3; {
		u.toEach(busy, (*localgrid.Node).Pause)
		time.Sleep(250 * time.Millisecond)
		u.toEach(busy, (*localgrid.Node).Resume)
		select {
		case outcome := <-told:
			t.Fatalf("after %v: %v", time.Since(began), outcome)
		case <-time.After(200 * time.Millisecond):
		}
	}

	u.mentions("status", "waiting has had a deferred reply open for")
	u.mentions("inspect waiting replies", "1 of them over 2 minutes old")
	u.waitUntil("the metrics name the service", func() bool {
		_, metrics := u.post("/metrics", "")
		return strings.Contains(metrics, `meridian_grid_service_overdue_replies{address="waiting"} 1`)
	})
	u.mentions("abandon waiting --older-than 2m", "Abandoned 1 deferred reply")
	u.contains(fmt.Sprint(<-told), "gave no reply")
}
