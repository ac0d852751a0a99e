package sdktest

import (
	"slices"
	"strings"
)

// CreateTenant gives a tenant the services that are deployed from now on at addresses which begin with its name and a colon.
// They can be called only by its own services and clients, until they are opened.
func (g *Grid) CreateTenant(name string) { g.tenants = append(g.tenants, name) }

// Open lets the clients and services of these other tenants call a service. With none, it is private again.
func (g *Grid) Open(address string, tenants ...string) { g.open(address, false, tenants) }

// OpenToAll lets every client and service call a service.
func (g *Grid) OpenToAll(address string) { g.open(address, true, nil) }

func (g *Grid) open(address string, all bool, tenants []string) {
	var s *access
	if c := g.classes[address]; c != nil {
		s = &c.access
	} else if service := g.services[address]; service != nil && service.class == nil {
		s = service.access
	} else {
		panic("sdktest: there is no service at " + address)
	}
	s.openToAll, s.openTo = all, slices.Clone(tenants)
}

// A Client makes calls with one token.
type Client struct {
	grid *Grid
	caller
}

// As returns a client whose token has this tenant, which may be empty, and this subject.
func (g *Grid) As(tenant, subject string) Client {
	return Client{g, caller{tenant: tenant, subject: subject}}
}

// A caller is a service, which has an address, or a client, which has a subject.
type caller struct{ address, tenant, subject string }

func (g *Grid) asCaller(address string) caller {
	return caller{address: address, tenant: g.services[address].tenant}
}

func (h *handling) Identity() string { return h.caller.tenant + ":" + h.caller.subject }

// access says whose a service is, and who else may call it.
type access struct {
	tenant    string
	openToAll bool
	openTo    []string
}

func (g *Grid) tenantOf(address string) string {
	if name, _, ok := strings.Cut(address, ":"); ok && slices.Contains(g.tenants, name) {
		return name
	}
	return ""
}

func (s *service) admits(tenant string) bool {
	return s != nil && (s.tenant == tenant || s.openToAll || slices.Contains(s.openTo, tenant))
}
