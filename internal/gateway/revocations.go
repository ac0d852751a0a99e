package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

const (
	revocationPoll    = time.Second
	revocationsFile   = "revoked.json"
	revocationsFormat = 1
	// firstListWait is how long a request waits for a new gateway's first list.
	firstListWait = 5 * time.Second
	// saveTimeout is how long the end of a revoked token may wait for the disk.
	saveTimeout = revocationPoll / 4
)

// revocations is the gateway's copy of the registry's list of revoked tokens.
type revocations struct {
	ids   map[string]bool
	keys  keyList
	index uint64 // of the registry's log, as of which the list is whole
	path  string // empty if it isn't kept
	dirty bool
	// saving brings the result of the write that is under way, or is nil.
	saving chan error
	// fetched is closed once there is a list. An empty disk is no proof that nothing has been revoked.
	fetched chan struct{}
}

func (r *revocations) known() bool {
	select {
	case <-r.fetched:
		return true
	default:
		return false
	}
}

// has reports whether a token has been revoked, alone or with its tenant.
func (r *revocations) has(c *token.Claims) bool {
	return r.ids[c.ID] || c.Tenant != "" && r.ids[grid.TenantRevocation(c.Tenant)]
}

// await gives the first list some time to come.
func (r *revocations) await(ctx context.Context) {
	select {
	case <-r.fetched:
	case <-ctx.Done():
	case <-time.After(firstListWait):
	}
}

type savedRevocations struct {
	Format   int      `json:"format"`
	Index    uint64   `json:"index"`
	IDs      []string `json:"ids"`
	UserKeys keyList  `json:"user_keys,omitzero"`
}

// load leaves r with no list if it fails, as if the file had been lost.
func (r *revocations) load(dir string) error {
	r.ids, r.fetched = map[string]bool{}, make(chan struct{})
	if dir == "" { // it keeps no list, and so has none to lose
		close(r.fetched)
		return nil
	}
	r.path = filepath.Join(dir, revocationsFile)
	var saved savedRevocations
	err := topology.ReadSealed(r.path, &saved)
	// An operator may write one with no checksum. No damage makes the gateway's own look like that, as their keys differ.
	byHand := err != nil && topology.ReadJSON(r.path, &saved) == nil
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil && !byHand:
		return err
	case saved.Format != revocationsFormat:
		return fmt.Errorf("%s has format %d, and this program reads %d", r.path, saved.Format, revocationsFormat)
	}
	r.keys = saved.UserKeys
	r.update(saved.Index, saved.IDs)
	r.dirty = byHand
	return nil
}

// update takes the registry's list as of an index. A newer list replaces ours, which is how ids leave it. An
// older one, from a deposed leader, can only add: no answer brings a token back to life.
func (r *revocations) update(index uint64, ids []string) {
	next := map[string]bool{}
	if index < r.index {
		next = maps.Clone(r.ids)
	}
	for _, id := range ids {
		next[id] = true
	}
	r.dirty = r.dirty || !maps.Equal(next, r.ids)
	if r.ids, r.index = next, max(r.index, index); !r.known() {
		r.dirty = true // even if it is empty
		close(r.fetched)
	}
}

// writeRevocations is a variable so that a test can hang the disk.
var writeRevocations = topology.WriteSealed

func (r *revocations) save() error {
	if !r.dirty || r.path == "" {
		return nil
	}
	err := writeRevocations(r.path, savedRevocations{revocationsFormat, r.index, slices.Sorted(maps.Keys(r.ids)), r.keys})
	r.dirty = err != nil
	return err
}

// saveApart is save for the list's only writer, whom a disk that hangs must not keep from ending tokens. It waits until
// the newest list is written, or it is told to give up. One write is under way at a time, and a later call picks up its result.
func (r *revocations) saveApart(running *sync.WaitGroup, giveUp <-chan time.Time) error {
	for r.dirty || r.saving != nil {
		if r.saving == nil {
			list, done := *r, make(chan error, 1) // update replaces the ids, and never changes them
			r.saving, r.dirty = done, false
			running.Go(func() { done <- list.save() })
		}
		select {
		case err := <-r.saving:
			if r.saving = nil; err != nil {
				r.dirty = true
				return err
			}
		case <-giveUp:
			return nil
		}
	}
	return nil
}

func (g *Gateway) saveRevocations(giveUp <-chan time.Time) {
	if err := g.bearers.revoked.saveApart(&g.running, giveUp); err != nil {
		g.cfg.Log.Error("the list of revoked tokens was not saved", "error", err)
	}
}

func decodeRevocations(report *control.Report) (index uint64, list *request.Revocations, ok bool) {
	if report == nil || report.Error != "" {
		return 0, nil, false
	}
	list = new(request.Revocations)
	response, err := request.Decode(report.Registry, list)
	return response.Index, list, err == nil
}

// revocationsQuestion takes the version of the users' keys that the asker has.
func revocationsQuestion(confirmed bool, keysKnown uint64) *control.Question {
	q := (&request.Query{UserKeysKnown: keysKnown, Kind: &request.Query_Revocations{Revocations: true}}).Question()
	q.Confirmed = confirmed
	return q
}

// pollRevocations reports whether the registry has answered. Its goroutine is the only writer of the list, and reads it without the lock.
func (g *Gateway) pollRevocations(confirmed bool) bool {
	question, timeout := revocationsQuestion(confirmed, g.bearers.revoked.keys.Version), revocationPoll
	if !g.bearers.revoked.known() { // a leader that is new or deposed may lack some, and there is no list to hold its own against
		question.Confirmed, timeout = true, firstListWait
	}
	reports := make(chan *control.Report, 1)
	g.cfg.Router.Ask(grid.Registry, question, timeout, func(report *control.Report, _ error) { reports <- report })
	var report *control.Report
	select {
	case report = <-reports:
	case <-g.ctx.Done():
	}
	index, list, ok := decodeRevocations(report)
	if !ok {
		g.borrowRevocations()
		return false
	}
	g.bearers.mu.Lock()
	g.bearers.revoked.updateKeys(index, list.UserKeys)
	g.bearers.revoked.update(index, list.Ids)
	g.bearers.mu.Unlock()
	g.metrics.revocationsAt.SetToCurrentTime()
	g.metrics.methods.Set(list.Metered)
	g.admin.SettledWall(list.SettledWall)
	g.revokeEndedKeys()
	g.learnTenants(list.TenantsVersion)
	return true
}

// revokeEndedKeys doesn't wait: the next list shows whether it has to ask again.
func (g *Gateway) revokeEndedKeys() {
	for _, id := range g.cfg.Key.Ended() {
		if !g.bearers.revoked.ids[id] {
			revoke := &request.Command_RevokeToken{RevokeToken: &apiv1.RevokeTokenRequest{Id: id, Unlisted: true}}
			c := &request.Command{Subject: g.cfg.Router.Self().String(), Kind: revoke}
			g.cfg.Router.Submit(grid.Registry, c.Encode(), revocationPoll, func([]byte, error) {})
		}
	}
}
