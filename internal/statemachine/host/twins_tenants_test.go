package host

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/sandbox"
)

// Whatever decides something must be saved, or computed afresh from what is. Here one twin is saved and loaded after every entry, among
// tenants at their quotas, migrations, unknown addresses and modules that take turns, beside all the trouble of the other plays.
func TestATwinThatIsLoadedAfterEveryEntryAgrees(t *testing.T) {
	tenants := &playedTenants{reached: map[string]int{}}
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(*firstTwinSeed+seed), func(t *testing.T) {
			tenants.charged, tenants.quotas, tenants.migrating = map[string][playGroups]int64{}, map[string]*control.Quota{}, map[uint32]bool{}
			p := newPlayOf(t, *firstTwinSeed+seed, tenants)
			for _, g := range p.groups {
				g.replicas[0].host.env.Event = tenants.note
			}
			for range 1000 {
				p.disturb()
				p.disturbTenants()
				p.entry(p.groups[p.IntN(len(p.groups))])
			}
		})
	}
	t.Log(tenants.reached)
	for _, event := range []string{"over the quota of bytes", "over the quota of CPU", "address denied", "migrated", "module loaded again", "call to a private service", "use reported"} {
		if tenants.reached[event] == 0 {
			t.Errorf("no seed has reached %q", event)
		}
	}
}

// playedTenants is what the registry knows of them.
type playedTenants struct {
	quotas    map[string]*control.Quota
	charged   map[string][playGroups]int64
	migrating map[uint32]bool

	mu      sync.Mutex
	reached map[string]int
}

func (ts *playedTenants) note(event string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.reached[event]++
}

var tenantNames = []string{"acme", "zeta"}

// placeTenant puts all services on one group, so that moves change how many groups have any.
func (p *play) placeTenant(row *control.Row) {
	row.Owner, row.Access = 0, &control.Access{Tenant: tenantNames[row.Service%2], OpenToAll: true}
}

func (p *play) tellQuota(tenant string) {
	q, charged := p.tenants.quotas[tenant], p.tenants.charged[tenant]
	for group, own := range charged {
		told := &control.Quota{Tenant: tenant, Bytes: q.GetBytes(), Millicores: q.GetMillicores(), BytesElsewhere: charged[0] + charged[1] + charged[2] - own}
		p.tell(uint32(group), &control.Message{Kind: &control.Message_Quota{Quota: told}})
	}
}

func (p *play) registerTenants(from uint32, message *control.Message) {
	switch k := message.Kind.(type) {
	case *control.Message_LookUp:
		p.tell(from, message)
	case *control.Message_Migrated:
		delete(p.tenants.migrating, k.Migrated.Service)
	case *control.Message_QuotaUse:
		p.tenants.note("use reported")
		charged := p.tenants.charged[k.QuotaUse.Tenant]
		charged[from] = k.QuotaUse.Bytes
		if p.tenants.charged[k.QuotaUse.Tenant] = charged; p.IntN(4) == 0 {
			p.tellQuota(k.QuotaUse.Tenant)
		}
	}
}

func (p *play) disturbTenants() {
	g, row, tenant := p.groups[p.IntN(playGroups)], p.rows[p.IntN(playServices)], tenantNames[p.IntN(2)]
	moving := slices.ContainsFunc(slices.Collect(maps.Values(p.moving)), func(m *playedMove) bool { return m.row == row })
	hash := sha256.Sum256([]byte("code"))
	switch n := p.IntN(1000); {
	case n < 15:
		p.tenants.quotas[tenant] = &control.Quota{Bytes: 1 << (9 + p.IntN(8)), Millicores: []int64{0, 0, 1, 100}[p.IntN(4)]}
		p.tellQuota(tenant)
	case n < 25 && !moving:
		row.Access = &control.Access{Tenant: row.Access.Tenant, OpenToAll: p.IntN(4) > 0}
		p.announce(row)
	case n < 45 && !moving && !p.tenants.migrating[row.Service]:
		p.tenants.migrating[row.Service] = true
		p.tell(row.Owner, &control.Message{Kind: &control.Message_Migrate{Migrate: &control.Migrate{Service: row.Service, Module: hash[:], Method: "migrate"}}})
	case n < 55:
		g.observations.Uncompiled = [][]byte{hash[:]}
	case n < 400:
		g.observations.Compiled = [][]byte{hash[:]}
	}
}

// runAtRandom is a handler that expects nothing.
func runAtRandom(h sandbox.Host, m *sandbox.Message, allowed int64, random *rand.Rand) (int64, error) {
	fuel := sandbox.FuelPerMicrosecond * int64(1+random.IntN(300))
	if fuel > allowed {
		return allowed, sandbox.ErrOutOfFuel
	}
	name := fmt.Append(nil, random.IntN(6))
	var err error
	for range 2 {
		switch n := random.IntN(20); {
		case n < 6:
			err = h.Put(name, make([]byte, 1<<random.IntN(11)))
		case n < 8:
			err = h.Delete(name)
		case n < 12: // no service has the address 0
			if err = h.Call(name, []byte("do"), nil, []byte("heard"), nil, 0); errors.Is(err, sandbox.ErrUnknownAddress) {
				err = nil
			}
		case n < 13:
			err = h.SetTimer(name, m.Now+random.Int64N(int64(time.Second))-int64(time.Second/2), []byte("fire"), nil)
		case n < 14:
			err = h.CancelTimer(name)
		case n < 15:
			err = sandbox.ErrTrap
		case n < 18 && m.Kind == sandbox.KindCall:
			return fuel, h.Reply(make([]byte, 1<<random.IntN(14)))
		}
		if err != nil {
			break
		}
	}
	return fuel, err
}
