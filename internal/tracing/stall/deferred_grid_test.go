package stall_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

// N2. A wait that is taken for a poll's is at least as long as the poll, so these tests allow a loaded machine any shorter one.

const pollTime = 5 * time.Second

// startRooms adds "near" on group 0 and "far" on group 1.
func startRooms(t *testing.T) *fixture {
	f := start(t, 1)
	code, err := guestbuild.Dir(t.Context(), "testdata/room")
	f.must(err)
	_, err = f.client.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module:   &apiv1.Module{Code: code},
		Services: []*apiv1.NewService{{Address: "near", Group: new(uint32(0))}, {Address: "far", Group: new(uint32(1))}},
	}))
	f.must(err)
	_, err = f.client.Call(t.Context(), "near", "relay", []byte("0s"))
	f.must(err)
	return f
}

// openPoll returns once "far" has taken a poll from a client, or from "near". Its result waits for the reply.
func (f *fixture) openPoll(address string) (wait func() *apiv1.ExplainRequest) {
	method, start := map[string]string{"far": "poll", "near": "relay"}[address], time.Now()
	session, ended := f.client.NewSession(), make(chan error, 1)
	session.Go(address, method, []byte(pollTime.String()), func(_ client.Reply, err error) { ended <- err })
	_, err := session.Call(f.Context(), address, method, []byte("0s")) // it runs after that one
	f.must(err)
	return func() *apiv1.ExplainRequest {
		f.must(<-ended)
		return &apiv1.ExplainRequest{Address: address, Start: timestamppb.New(start), Wait: durationpb.New(time.Since(start))}
	}
}

func (f *fixture) wantNoWaitOfAPoll(address string, since time.Time) {
	f.Helper()
	for _, e := range f.slowest(&apiv1.SlowCallsRequest{Address: address, Period: &apiv1.SlowCallsRequest_Last{Last: durationpb.New(time.Since(since))}}) {
		if e.Wait.AsDuration() >= pollTime*9/10 && e.Start.AsTime().After(since) {
			f.Errorf("a poll is taken for a wait: %v", e)
		}
	}
	spells, err := f.client.Grid().Waits(f.Context(), connect.NewRequest(&apiv1.WaitsRequest{Address: address, Last: durationpb.New(time.Since(since))}))
	f.must(err)
	for _, spell := range spells.Msg.Spells {
		if spell.Longest.AsDuration() >= pollTime*9/10 {
			f.Errorf("the console would draw a poll as a wait: %v", spell)
		}
	}
}

func TestALongPollIsNoWait(t *testing.T) {
	for _, c := range []struct{ called, moved string }{{"far", "far"}, {"near", "far"}, {"near", "near"}, {"near", ""}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := startRooms(t)
			since := time.Now()
			wait := f.openPoll(c.called)
			if c.moved != "" {
				f.moveUntil(apiv1.Phase_PHASE_DONE, f.orderOf(c.moved, map[string]uint32{"near": 1, "far": 0}[c.moved]))
			}
			f.want(pollTime/2, "deferred", "", "", f.explain(wait()))
			f.wantNoWaitOfAPoll("near", since)
			f.wantNoWaitOfAPoll("far", since)
		})
	}
}

// A freeze that ends after the poll should have ended delays it by the rest, whichever of the two services is frozen.
func TestAMoveThatDelaysADeferredReplyIsCharged(t *testing.T) {
	for _, c := range []struct {
		address, work string
		home, away    uint32
	}{{"far", "timer", 1, 0}, {"near", "message", 0, 1}} {
		t.Run(c.address, func(t *testing.T) {
			f := startRooms(t)
			for lead := 3 * held / 2; ; lead = min(lead+held/2, pollTime) {
				// Slow disks at the destination leave time to pause the registry between the freeze and the commit.
				f.slowDisks(grid.GroupID(c.away), held/10)
				due := time.Now().Add(pollTime)
				wait := f.openPoll(c.address)
				time.Sleep(time.Until(due.Add(-lead)))
				id := f.moveUntil(apiv1.Phase_PHASE_FROZEN, f.orderOf(c.address, c.away)).Id
				f.must(f.onGroup(grid.Registry, (*localgrid.Node).Pause))
				f.slowDisks(grid.GroupID(c.away), 0)
				inTime := time.Now().Before(due)
				time.Sleep(time.Until(due.Add(held)))
				f.must(f.onGroup(grid.Registry, (*localgrid.Node).Resume))
				delay := wait().Wait.AsDuration() - pollTime
				moved := f.moveUntil(apiv1.Phase_PHASE_DONE, id).Phase == apiv1.Phase_PHASE_DONE
				if missed := !inTime || delay < held*9/10; missed {
					if moved {
						f.moveUntil(apiv1.Phase_PHASE_DONE, f.orderOf(c.address, c.home))
					}
					continue
				}
				var ofWork []*apiv1.Explanation
				for _, e := range f.slowest(&apiv1.SlowCallsRequest{Period: &apiv1.SlowCallsRequest_Move{Move: id}}) {
					if e.Work == c.work && e.Wait.AsDuration() <= delay {
						ofWork = append(ofWork, e)
					}
				}
				f.want(held/4, "freeze", "", "", ofWork...)
				return
			}
		})
	}
}

func TestALateTimeoutIsAWait(t *testing.T) {
	f := startRooms(t)
	wait := f.openPoll("far")
	f.must(f.onGroup(1, (*localgrid.Node).Pause))
	time.Sleep(pollTime + held)
	f.must(f.onGroup(1, (*localgrid.Node).Resume))
	wait()
	f.want(held/2, "not running", "1/0", "paused", f.slowest(&apiv1.SlowCallsRequest{Address: "far"})...)
}
