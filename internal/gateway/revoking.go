package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// The registry may go down just after it has taken a revocation, and any gateway may be killed. So a gateway confirms one only when its
// own disk has it, and the disks of all other gateways that answer. A gateway that can't reach the registry asks the others for their lists.

const (
	// spreadTimeout is how long a revocation waits for this gateway's list, and then for the others'.
	spreadTimeout = 3 * revocationPoll
	spreadPoll    = 50 * time.Millisecond
	peerTimeout   = revocationPoll / 2
)

// sharedList is what keepHouse shows of the list of revoked tokens to other goroutines.
type sharedList struct {
	latest, saved atomic.Pointer[listVersion]
	hasten        chan struct{} // asks for a poll that the registry confirms
	polls         atomic.Uint64 // that have begun
	patience      time.Duration // spreadTimeout, but for tests
}

type listVersion struct {
	ids     map[string]bool
	keys    keyList
	index   uint64
	encoded []byte // the answer for one who has the keys
	poll    uint64 // the last that the registry has confirmed
}

func (l *sharedList) pollSoon() {
	select {
	case l.hasten <- struct{}{}:
	default:
	}
}

// publish needs the caller to be the list's writer.
func (l *sharedList) publish(r *revocations, poll uint64) {
	if !r.known() {
		return
	}
	version := &listVersion{ids: r.ids, keys: r.keys, index: r.index, poll: poll}
	version.encoded = version.encode(r.keys.Version)
	if l.latest.Store(version); r.path == "" || !r.dirty && r.saving == nil {
		l.saved.Store(version)
	}
}

// encode answers as the registry would.
func (v *listVersion) encode(keysKnown uint64) []byte {
	response := request.NewResponse(&request.Revocations{Ids: slices.Collect(maps.Keys(v.ids)), UserKeys: v.keys.message(keysKnown)}, nil)
	response.Index = v.index
	return control.Append(nil, response)
}

// answer gives another gateway the list. One that wants it confirmed is waiting for a revocation, and gets what is on the disk.
func (l *sharedList) answer(q *control.Question) *control.Report {
	version := l.latest.Load()
	if q.Confirmed {
		l.pollSoon()
		version = l.saved.Load()
	}
	if version == nil {
		return &control.Report{Error: errNoList.Error()}
	}
	// One that waits for a change needs only the keys' version.
	if query := new(request.Query); !q.Confirmed && proto.Unmarshal(q.GetRegistry(), query) == nil && query.UserKeysKnown < version.keys.Version {
		return &control.Report{Registry: version.encode(query.UserKeysKnown)}
	}
	return &control.Report{Registry: version.encoded}
}

// withPeers calls a function for each other gateway, side by side.
func (g *Gateway) withPeers(f func(grid.NodeID)) {
	var all sync.WaitGroup
	for _, peer := range g.cfg.Router.Peers() {
		all.Go(func() { f(peer) })
	}
	all.Wait()
}

// askPeer returns nil if there is no answer.
func (g *Gateway) askPeer(peer grid.NodeID, confirmed bool) *control.Report {
	reports := make(chan *control.Report, 1)
	g.cfg.Router.AskNode(peer, revocationsQuestion(confirmed, g.revoked.latest.Load().keys.Version), peerTimeout, func(report *control.Report, _ error) { reports <- report })
	select {
	case report := <-reports:
		return report
	case <-g.ctx.Done():
		return nil
	}
}

// borrowRevocations only adds to the list. It gives no gateway its first, since every other may be behind.
func (g *Gateway) borrowRevocations() {
	if !g.bearers.revoked.known() {
		return
	}
	g.withPeers(func(peer grid.NodeID) {
		if index, list, ok := decodeRevocations(g.askPeer(peer, false)); ok {
			g.bearers.mu.Lock()
			defer g.bearers.mu.Unlock()
			r := &g.bearers.revoked
			r.updateKeys(index, list.UserKeys)
			r.update(index, slices.AppendSeq(list.Ids, maps.Keys(r.ids)))
		}
	})
}

var errNotSpread = errors.New("the registry has the change, but this gateway could not fetch and save it: see `meridian status`, and run it again")

// spreadRevocations follows a change of the registry's list. It doesn't end with its request, whose own token may be among the revoked.
func (g *Gateway) spreadRevocations() error {
	l, before := &g.revoked, g.revoked.polls.Load()
	saved := g.within(l.patience, func() bool {
		if version := l.saved.Load(); version != nil && version.poll > before {
			return true
		}
		l.pollSoon()
		return false
	})
	if !saved {
		return connect.NewError(connect.CodeUnavailable, errNotSpread)
	}
	g.withPeers(func(peer grid.NodeID) {
		if !g.within(l.patience, func() bool { return covers(g.askPeer(peer, true), l.saved.Load()) }) {
			g.cfg.Log.Warn("a gateway has not saved a revocation, and may accept the token until it reaches the registry or another gateway", "gateway", peer)
		}
	})
	return nil
}

// within reports whether a condition comes to hold in time.
func (g *Gateway) within(timeout time.Duration, holds func() bool) bool {
	for end := time.Now().Add(timeout); !holds(); {
		if time.Now().After(end) || !process.Sleep(g.ctx, spreadPoll) {
			return false
		}
	}
	return true
}

// covers reports whether a gateway's list has all of another's ids, and keys that are no older.
func covers(report *control.Report, ours *listVersion) bool {
	_, list, ok := decodeRevocations(report)
	if !ok || list.UserKeys.GetVersion() < ours.keys.Version {
		return false
	}
	missing := maps.Clone(ours.ids)
	for _, id := range list.Ids {
		delete(missing, id)
	}
	return len(missing) == 0
}

// RevokeToken returns when the gateways have the revocation.
func (a api) RevokeToken(ctx context.Context, r *connect.Request[apiv1.RevokeTokenRequest]) (*connect.Response[apiv1.RevokeTokenResponse], error) {
	response, err := a.Server.RevokeToken(ctx, r)
	if err == nil {
		err = a.gateway.spreadRevocations()
	}
	return response, err
}

// DeleteTenant does so too, for the tenant's tokens.
func (a api) DeleteTenant(ctx context.Context, r *connect.Request[apiv1.DeleteTenantRequest]) (*connect.Response[apiv1.DeleteTenantResponse], error) {
	response, err := a.Server.DeleteTenant(ctx, r)
	if err == nil {
		err = a.gateway.spreadRevocations()
	}
	return response, err
}
