//go:build slow

package fulldisk

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

// Every checkpoint holds all the messages that wait, so they must fit in what the disks have left.
func TestCallsThatWaitDoNotStopAGroupWithFullDisks(t *testing.T) {
	const pairs = 64
	for _, c := range []struct {
		name string
		fill func(fixture)
	}{
		{"control with space", func(fixture) {}},
		{"filled by another program", func(f fixture) {
			f.store("large", 50)
			f.fillOnce()
		}},
		{"filled by services and clients", func(f fixture) {
			flood := f.flood("large", 0, 0)
			f.awaitRejects(flood, 8)
			flood.stop()
			// The only reply of a session is not acknowledged, and so is saved.
			for i := range 2000 {
				if _, err := f.client.NewSession().Call(f.Context(), fmt.Sprint("slow-", i%pairs), "fetch", []byte("1000000")); err != nil {
					f.Logf("reply %d: %v; free MiB: %v", i, err, f.freeMiB())
					return
				}
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := start(t, "large", "small")
			code, err := guestbuild.Dir(t.Context(), "../hostile/testdata/service")
			f.must(err)
			deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}}
			for i := range pairs {
				deploy.Services = append(deploy.Services,
					&apiv1.NewService{Address: fmt.Sprint("slow-", i), Group: new(uint32(0))},
					&apiv1.NewService{Address: fmt.Sprint("sender-", i), Group: new(uint32(1))})
			}
			_, err = f.client.Grid().Deploy(t.Context(), connect.NewRequest(deploy))
			f.must(err)
			f.store("small", 1)
			c.fill(f)

			// Each call has 256 KiB, and computes for about 5 ms.
			session := f.client.NewSession()
			for i, began := 0, time.Now(); time.Since(began) < 10*time.Second; i++ {
				body := fmt.Appendf(nil, "8 slow-%d work 4000000 ", i%pairs)
				session.Go(fmt.Sprint("sender-", i%pairs), "spray", append(body, make([]byte, 256<<10)...), func(client.Reply, error) {})
				time.Sleep(10 * time.Millisecond)
			}
			t.Logf("the calls have ended; free MiB: %v", f.freeMiB())
			f.deleteAndRead("large", "small")
		})
	}
}

// The registry doesn't know what a group's disks have left, so the group has to refuse a module itself.
func TestModulesDoNotStopAGroupWithFullDisks(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(map[bool]string{false: "control with space", true: "full"}[full], func(t *testing.T) {
			f := start(t, "large", "small")
			f.store("small", 1)
			f.store("large", 50)
			if full {
				f.fillOnce()
			}
			code, err := guestbuild.Dir(t.Context(), "testdata/filler")
			f.must(err)
			const padding = 13 << 20
			for i := range byte(min(*diskMiB/8, 512)/15 + 4) {
				// A custom section, named x, stands for a large module's code.
				section := append([]byte{0, 0x83, 0x80, 0x80 | padding>>14&0x7f, padding >> 21, 1, 'x', i}, make([]byte, padding)...)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				_, err := f.client.Grid().Upgrade(ctx, connect.NewRequest(&apiv1.UpgradeRequest{Address: "large", Module: &apiv1.Module{Code: slices.Concat(code, section)}}))
				cancel()
				t.Logf("upgrade %d: %v", i+1, err) // a refusal would be right
			}
			f.deleteAndRead("large", "small")
		})
	}
}

// The calls are made while there is space, and their replies come when their handlers can't write. Large ones, 400 MiB in all, are
// slowed at their callee. Small ones, 150 MiB in all, never are. What has no room must stay in its stream.
func TestRepliesFromAnotherGroupDoNotStopAGroupWithFullDisks(t *testing.T) {
	for _, c := range []struct{ bytes, gathers int }{{grid.MaxBodyBytes, 1}, {4000, 100}} {
		t.Run(fmt.Sprint(c.bytes), func(t *testing.T) {
			f := start(t, "gatherer", "small", "far")
			f.store("small", 1)
			_, err := f.client.Call(f.Context(), "far", "put", value(0)[:c.bytes])
			f.must(err)
			f.awaitEnd(f.move("far", 0), apiv1.Phase_PHASE_DONE)
			f.each(1, (*localgrid.Node).Kill)
			for range c.gathers {
				_, err := f.client.Call(f.Context(), "gatherer", "gather", value(0)[:8])
				f.must(err)
			}
			f.fillOnce()
			f.each(1, (*localgrid.Node).Restart)
			f.await("every reply has come, or waits in its stream", func() bool {
				// Not all that have come are kept: with the reserve whole, the first may yet be written, and then one that is shorter.
				status := f.waiting()
				return c.bytes == grid.MaxBodyBytes && f.hasAllOutcomes("0") && hundredsKept.MatchString(status) || strings.Contains(status, "for group 0")
			})
			f.deleteAndRead("gatherer", "small")
		})
	}
}

var hundredsKept = regexp.MustCompile(`keeps \d{3} outcomes`)

// hasAllOutcomes reports whether the services of a group have no unanswered call.
func (f fixture) hasAllOutcomes(group string) bool {
	status, err := f.client.Grid().Status(f.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
	return err == nil && slices.ContainsFunc(status.Msg.Groups, func(g *apiv1.GroupStatus) bool {
		return g.Name == group && g.Load != nil && g.Load.UnansweredCalls.GetHeld() == 0
	})
}

// fillOnce has another program take every free byte of group 0's disks, and then stop. The reserves stay.
func (f fixture) fillOnce() {
	defer f.keepFull(0)()
	f.awaitStatus("its disks are full")
	time.Sleep(2 * time.Second)
}

// deleteAndRead does what the runbook says to do about full disks, and demands that the group then answers a read, also
// after a restart.
func (f fixture) deleteAndRead(large, small string) {
	f.Helper()
	if _, err := f.client.Grid().Delete(f.Context(), connect.NewRequest(&apiv1.DeleteRequest{Address: large})); err != nil {
		f.Errorf("the deletion: %v", err)
	}
	read := func(when string) {
		ctx, cancel := context.WithTimeout(f.Context(), healTime)
		defer cancel()
		if _, err := f.client.Call(ctx, small, "get", []byte("absent")); err != nil {
			f.Errorf("a read %s: %v; free MiB: %v\n%s", when, err, f.freeMiB(), f.waiting())
		}
	}
	read("after the deletion")
	f.each(0, (*localgrid.Node).Kill)
	f.each(0, (*localgrid.Node).Restart)
	read("after a restart")
}
