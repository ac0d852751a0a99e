package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
)

const (
	originsFile   = "origins.json"
	originsFormat = 1
)

// tenants is the gateway's copy of the registry's tenants. Until the registry has answered, it has only the origins that were saved.
type tenants struct {
	version *uint64 // nil until they are fetched, since a restore takes the registry's back. Only keepHouse uses it
	byName  atomic.Pointer[map[string]*apiv1.Tenant]
	origins atomic.Pointer[savedOrigins]
	changed chan struct{}
}

type savedOrigins struct {
	Format   int                 `json:"format"`
	ByTenant map[string][]string `json:"origins"`
}

// allowsOrigin reports whether a tenant allows web pages of an origin.
func (ts *tenants) allowsOrigin(tenant, origin string) bool {
	return slices.ContainsFunc(ts.origins.Load().ByTenant[tenant], func(allowed string) bool { return allowed == origin || allowed == "*" })
}

// load leaves ts with no origins if it fails.
func (ts *tenants) load(dir string) error {
	ts.changed = make(chan struct{}, 1)
	if ts.origins.Store(new(savedOrigins)); dir == "" {
		return nil
	}
	saved, path := new(savedOrigins), filepath.Join(dir, originsFile)
	switch err := topology.ReadSealed(path, saved); {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved.Format != originsFormat:
		return fmt.Errorf("%s has format %d, and this program reads %d", path, saved.Format, originsFormat)
	}
	ts.origins.Store(saved)
	return nil
}

// keepOrigins writes the origins as they change. It has a goroutine of its own, since a disk that hangs must not keep tokens from ending.
func (g *Gateway) keepOrigins(saved *savedOrigins) {
	var again <-chan time.Time
	for stopping := g.cfg.Dir == ""; !stopping; {
		select {
		case <-g.tenants.changed:
		case <-again:
		case <-g.ctx.Done():
			stopping = true
		}
		if latest := g.tenants.origins.Load(); latest != saved {
			if err := topology.WriteSealed(filepath.Join(g.cfg.Dir, originsFile), latest); err != nil {
				g.cfg.Log.Error("the tenants' origins were not saved", "error", err)
				again = time.After(revocationPoll)
			} else {
				saved = latest
			}
		}
	}
}

// learnTenants fetches the tenants if they have changed. The registry gives their version with each list of revoked tokens.
func (g *Gateway) learnTenants(version uint64) {
	if g.tenants.version != nil && version <= *g.tenants.version {
		return
	}
	ctx, cancel := context.WithTimeout(g.ctx, revocationPoll)
	defer cancel()
	list, err := g.admin.ListTenants(ctx, connect.NewRequest(new(apiv1.ListTenantsRequest)))
	if err != nil {
		return // the next poll tries again
	}
	byName, latest := map[string]*apiv1.Tenant{}, &savedOrigins{originsFormat, map[string][]string{}}
	for _, t := range list.Msg.Tenants {
		if byName[t.Name] = t; len(t.Origins) > 0 {
			latest.ByTenant[t.Name] = t.Origins
		}
	}
	if version > 0 { // else the grid has never had a tenant
		g.tenants.byName.Store(&byName)
	}
	if g.tenants.version = &version; maps.EqualFunc(latest.ByTenant, g.tenants.origins.Load().ByTenant, slices.Equal) {
		return
	}
	g.tenants.origins.Store(latest)
	select {
	case g.tenants.changed <- struct{}{}:
	default:
	}
}
