//go:build slow

package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
)

// A history is what the features of the last release leave in a grid. Each of its services is a ledger or a migrant.
type history struct {
	calls          map[string]int // what each service has counted, by address
	sums           map[string]string
	tenant         *apiv1.Tenant
	kiosk, revoked string // tokens
	export         string
}

const (
	ofTenant, migrated, imported, deleted, revived, staged = "acme:ledger", "acme:migrated", "acme:imported", "deleted", "revived", "staged"
	// spareGroup dies, and its service is revived.
	spareGroup = 2
)

// makeHistory needs a grid of three groups, on which deployLedgers has run.
func (g *oldGrid) makeHistory() *history {
	h := &history{calls: map[string]int{}, sums: map[string]string{}, export: filepath.Join(g.home, "ledger.export")}
	ledger := g.where("first").Module
	g.run(g.release, "tenant create acme --services 3 --bytes 1GiB --modules 2 --cpu 4 --origins https://shop.example")
	for address, group := range map[string]uint32{ofTenant: 0, migrated: 1, deleted: 0, revived: spareGroup, staged: 0} {
		ask(g, g.api.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Hash: ledger}, Services: []*apiv1.NewService{{Address: address, Group: &group}}})
		g.call(address, "add", "calls")
		for page := range 5 {
			g.call(address, "fill", fmt.Sprint(page))
		}
		h.calls[address], h.sums[address] = 1, g.call(address, "sum", "")
	}

	g.must(os.CopyFS(filepath.Join(g.home, "migrant"), os.DirFS("testdata/migrant")))
	g.run(g.release, "upgrade ./migrant --address %s --migrate double --timeout %v", migrated, timeout)
	h.calls[migrated] = 2
	delete(h.sums, migrated)

	g.run(g.release, "export %s %s", ofTenant, h.export)
	g.run(g.release, "import %s --address %s --group 1", h.export, imported)
	h.calls[imported], h.sums[imported] = 1, h.sums[ofTenant]

	g.run(g.release, "delete %s", deleted)
	delete(h.calls, deleted)
	delete(h.sums, deleted)

	backup := filepath.Join(g.home, "before-the-revival")
	g.run(g.release, "backup %s", backup)
	for _, n := range g.local.Group(spareGroup) {
		g.must(n.Kill())
	}
	g.run(g.release, "revive %d %s --yes", spareGroup, backup)
	g.run(g.release, "revive %d --resume", spareGroup)

	g.run(g.release, "move %s --to 1 --stage", staged)

	issue := func(flags string) string {
		var issued struct{ Secret string }
		said := g.run(g.release, "token create %s --json", flags)
		g.must(json.NewDecoder(strings.NewReader(said[strings.Index(said, "{"):])).Decode(&issued))
		return issued.Secret
	}
	h.kiosk, h.revoked = issue("kiosk --tenant acme --service "+ofTenant), issue("former")
	g.run(g.release, "token revoke %s", h.revoked)
	h.tenant = g.tenant()
	return h
}

func (g *oldGrid) tenant() *apiv1.Tenant {
	return ask(g, g.api.ListTenants, new(apiv1.ListTenantsRequest)).Tenants[0]
}

// auditServices checks that each has its data, and takes a call.
func (h *history) auditServices(g *oldGrid) {
	g.Helper()
	for address, calls := range h.calls {
		if got := g.call(address, "add", "calls"); got != fmt.Sprint(calls+1) {
			g.Errorf("%s had counted %d calls, and the next makes %s", address, calls, got)
		}
	}
	for address, sum := range h.sums {
		if got := g.call(address, "sum", ""); got != sum {
			g.Errorf("the data of %s adds up to %s, and did to %s", address, got, sum)
		}
	}
}

// audit is for the grid that has the history, or one that was restored from it.
func (h *history) audit(g *oldGrid) {
	g.Helper()
	h.auditServices(g)
	if now := g.tenant(); !proto.Equal(now.Quotas, h.tenant.Quotas) || !slices.Equal(now.Origins, h.tenant.Origins) {
		g.Errorf("the tenant is %v, and was %v", now, h.tenant)
	}
	ledger := g.where("first").Module
	g.fails("quota", g.present, "deploy %x --address acme:fourth", ledger)
	g.fails("deleted", g.present, "deploy %x --address %s", ledger, deleted)
	if groups := ask(g, g.api.Directory, new(apiv1.DirectoryRequest)).Groups; !groups[spareGroup].Retired {
		g.Errorf("the dead group is no longer retired: %v", groups)
	}

	g.waitUntil("the staged copy is ready", func() bool {
		return slices.ContainsFunc(ask(g, g.api.ListMoves, &apiv1.ListMovesRequest{Active: true}).Moves, func(m *apiv1.Move) bool { return m.Address == staged && m.Ready })
	})
	if group := g.where(staged).Group; group != 0 {
		g.Errorf("the service that was only staged is on group %d", group)
	}
	for _, address := range []string{staged, migrated, imported, revived} {
		g.run(g.present, "move %s --to %d", address, 1-g.where(address).Group)
		g.awaitCount(address, "calls", h.calls[address]+1)
	}
}

// auditTokens is for a grid that has kept its keys.
func (h *history) auditTokens(g *oldGrid) {
	g.Helper()
	for _, c := range []struct {
		token, address string
		want           int
	}{{h.kiosk, ofTenant, http.StatusOK}, {h.kiosk, imported, http.StatusForbidden}, {h.revoked, staged, http.StatusUnauthorized}} {
		request, err := http.NewRequestWithContext(g.Context(), http.MethodPost, g.local.Gateways()[0]+"/v1/call/"+c.address+"/get", strings.NewReader("calls"))
		g.must(err)
		request.Header.Set("Authorization", "Bearer "+c.token)
		response, err := http.DefaultClient.Do(request)
		g.must(err)
		if response.Body.Close(); response.StatusCode != c.want {
			g.Errorf("a call of %s got %s, and not %d", c.address, response.Status, c.want)
		}
	}
}
