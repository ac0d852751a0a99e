package blackbox

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

// statusInterval is the time between two requests for the grid's status.
const statusInterval = 250 * time.Millisecond

// limit returns a time limit with the run's slack.
func (r *run) limit(d time.Duration) time.Duration { return time.Duration(float64(d) * r.Slack) }

// expect records a deadline for the calls that have been sent so far. It returns when they have ended or one of them
// is late, so that the next fault can't be the cause of their latency, nor end the current one too soon to show it.
func (r *run) expect(d Deadline) {
	d.Until, d.Limit = r.now(), r.limit(d.Limit)
	var pending []*Call
	r.write(func(rec *Record) {
		rec.Deadlines = append(rec.Deadlines, d)
		for _, c := range rec.Calls {
			if d.covers(c) {
				pending = append(pending, c)
			}
		}
	})
	for late := ""; len(pending) > 0 && sleep(r.alive, 50*time.Millisecond); {
		r.write(func(*Record) {
			pending = slices.DeleteFunc(pending, func(c *Call) bool { return c.end() != never || !c.awaited() })
			if len(pending) > 0 && r.now()-max(d.From, pending[0].sent()) > d.Limit { // the first is the oldest
				late = pending[0].String()
			}
		})
		if late != "" {
			r.logf("LATE %s: %d calls still wait after the limit of %v, such as %s", d.Name, len(pending), d.Limit, late)
			return
		}
	}
}

// expectOutcomes expects an outcome for every call that was sent before the end of the latest fault, or while its
// replicas recovered. No fault may be under way.
func (r *run) expectOutcomes(fault string) {
	d := Deadline{Name: fault + ": every call has its outcome", Limit: outcomeLimit}
	r.write(func(rec *Record) {
		for _, f := range rec.Faults {
			d.From = max(d.From, f.Healed)
		}
		for _, wrong := range rec.WrongClocks {
			d.Limit = max(d.Limit, (wrong.To - d.From).Round(time.Millisecond))
		}
	})
	r.expect(d)
}

// status asks the first gateway for the grid's status. It returns nil if there is no answer.
func (r *run) status(ctx context.Context) *apiv1.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	resp, err := r.api[0].Status(ctx, connect.NewRequest(&apiv1.StatusRequest{Now: timestamppb.Now()}))
	if err != nil {
		return nil
	}
	return resp.Msg
}

// watchStatus records whether the grid calls itself healthy, until stop is done.
func (r *run) watchStatus(stop context.Context) {
	unwell := func(g *apiv1.GroupStatus) bool { return g.Condition != apiv1.Condition_CONDITION_HEALTHY }
	for sleep(stop, statusInterval) {
		if status := r.status(stop); status != nil {
			// A handler that traps as it was asked to explains no call's wait.
			status.Stuck = slices.DeleteFunc(status.Stuck, func(line string) bool { return strings.Contains(line, "limp") })
			s := Status{At: r.now(), Healthy: len(status.Stuck) == 0 && !slices.ContainsFunc(status.Groups, unwell)}
			for _, g := range status.Groups {
				s.Groups = append(s.Groups, !unwell(g))
			}
			r.write(func(rec *Record) {
				rec.Statuses, r.report.Backlog = append(rec.Statuses, s), max(r.report.Backlog, largestBacklog(status, ""))
			})
		}
	}
}

// largestBacklog returns the most bytes that a group holds for the named one, or for any if the name is empty.
func largestBacklog(status *apiv1.StatusResponse, to string) (most int64) {
	for _, g := range status.Groups {
		for _, b := range g.Backlog {
			if to == "" || b.To == to {
				most = max(most, b.Bytes)
			}
		}
	}
	return most
}

// awaitStatus reports whether the grid's status came to meet a condition within the limit.
func (r *run) awaitStatus(limit time.Duration, holds func(*apiv1.StatusResponse) bool) bool {
	for deadline := r.now() + limit; r.now() < deadline && sleep(r.alive, statusInterval/2); {
		if status := r.status(r.alive); status != nil && holds(status) {
			return true
		}
	}
	return false
}
