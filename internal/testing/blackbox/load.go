package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

// The heavy load that some faults add to the steady traffic.
const (
	bulkWindow    = 192                   // clients' calls under way for one pair of groups, which carry about 16 MiB
	bulkCallBytes = 96 << 10              // that one of them makes its service send, at most
	bulkGap       = 12 * time.Millisecond // between two of them, which makes about 7 MiB a second
	fullBacklog   = 5 << 20               // bytes held for a group that is down, which is more than a stream's window

	writerWindow = 64                   // writes under way to a large service that moves
	writerGap    = time.Millisecond / 2 // between two of them. Each rewrites a block of ballast
)

// A load is a session that a fault starts.
type load struct {
	service string
	client  Client
	window  int           // calls under way
	gap     time.Duration // the mean time between two calls
	tricky  bool          // it plays the tricks of the steady traffic, through all gateways
	script  func(*rand.Rand) (method, args string)
}

// always returns a script that makes one call again and again.
func always(method, args string) func(*rand.Rand) (string, string) {
	return func(*rand.Rand) (string, string) { return method, args }
}

// startLoad runs a load until it is stopped, or the current fault ends. Its last calls are left to end by themselves.
func (t *target) startLoad(l load) (stop func()) {
	ctx, stop := context.WithCancel(t.alive)
	t.undo = append(t.undo, stop)
	s := &session{run: t.run, name: fmt.Sprint(l.service, ".load", t.asked.Add(1)), service: l.service, client: l.client,
		window: l.window, acknowledges: true, plain: !l.tricky, script: l.script, ahead: map[uint64]bool{}}
	t.clients.Go(func() { s.drive(ctx, l.gap) })
	return stop
}

// startBulkTraffic sends large and small calls both ways between the given groups and all others, and large
// calls of clients to those groups.
func (t *target) startBulkTraffic(groups ...grid.GroupID) {
	for i, from := range t.byKind[kindBulk] {
		for j, to := range t.byKind[kindBulk] {
			if i != j && (slices.Contains(groups, grid.GroupID(i)) || slices.Contains(groups, grid.GroupID(j))) {
				t.startLoad(load{service: from, window: bulkWindow, gap: bulkGap, script: func(rng *rand.Rand) (method, args string) {
					count := 1 << rng.IntN(5)
					return "bulk", fmt.Sprint(to, " ", count, " ", bulkCallBytes/count-rng.IntN(bulkCallBytes/count/4))
				}})
			}
		}
		if slices.Contains(groups, grid.GroupID(i)) {
			t.startLoad(load{service: from, window: bulkWindow, gap: bulkGap, script: always("carry", fmt.Sprint(bulkCallBytes))})
		}
	}
}

// awaitFullBacklog returns when some group holds a full window of calls for the target, which is down.
func (t *target) awaitFullBacklog() {
	full := func(status *apiv1.StatusResponse) bool { return largestBacklog(status, t.name) >= fullBacklog }
	filled := t.awaitStatus(fillTime, full)
	if !filled {
		t.addSenders()
		filled = t.awaitStatus(t.limit(outcomeLimit), full)
	}
	if t.timed && t.Thorough { // among other faults, the senders may be down
		filled = t.aimed(filled || t.awaitStatus(t.limit(outcomeLimit), full), "no stream toward the group has filled")
	}
	t.logf("%s:   a stream toward it is full: %v", t.name, filled)
}

// fillTime is ample for the bulk traffic to fill a stream, if it can.
const fillTime = 5 * time.Second

// addSenders has a second service of each other group send a stream's worth to the target. One caller may have only about 14 MiB
// unanswered. If the target was slow before it went down, most of that is in its mailbox, and not on the stream.
func (t *target) addSenders() {
	for i, from := range t.byKind[kindAnchor] {
		if grid.GroupID(i) != t.id && int(t.id) < len(t.byKind[kindBulk]) {
			args := fmt.Sprint(t.byKind[kindBulk][t.id], " 1 ", bulkCallBytes)
			t.startLoad(load{service: from, window: fullBacklog/bulkCallBytes + 1, gap: bulkGap, script: always("bulk", args)})
		}
	}
}

// startWriter writes to scattered blocks of a witness's ballast.
func (t *target) startWriter(service string) {
	t.startLoad(load{service: service, window: writerWindow, gap: writerGap, script: always("note", "")})
}
