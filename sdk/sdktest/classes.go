package sdktest

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"meridian/sdk"
)

// A class has no partitions here, since no handler can tell which its instance is in.
type class struct {
	sdk.Service
	access
	migrations []string
}

var (
	className   = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,120}$`)
	instanceKey = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,128}$`)
)

// DeployClass makes every address NAME@KEY an instance of a service. If the class exists, this upgrades it and keeps its state.
func (g *Grid) DeployClass(name string, s sdk.Service) {
	if !className.MatchString(name) || g.services[name] != nil {
		panic(fmt.Sprintf("sdktest: %q is taken, or is not a class's name: use up to 120 letters, digits and . _ - :", name))
	}
	if g.classes[name] == nil {
		g.classes[name] = &class{access: access{tenant: g.tenantOf(name)}}
	}
	g.classes[name].Service = s
}

// Instances returns the keys of a class's instances that have stored or published something, in order.
func (g *Grid) Instances(class string) (keys []string) {
	for _, s := range g.instancesOf(g.classes[class]) {
		keys = append(keys, strings.TrimPrefix(s.address, class+"@"))
	}
	return keys
}

func (g *Grid) instancesOf(c *class) (instances []*service) {
	for _, address := range slices.Sorted(maps.Keys(g.services)) {
		if s := g.services[address]; c != nil && s.class == c && s.exists() {
			instances = append(instances, s)
		}
	}
	return instances
}

// find returns the service or the instance at an address, or nil.
func (g *Grid) find(address string) *service {
	name, key, _ := strings.Cut(address, "@")
	if c := g.classes[name]; g.services[address] == nil && c != nil && instanceKey.MatchString(key) && strings.Trim(key, ".") != "" {
		g.services[address] = &service{Service: &c.Service, address: address, class: c, access: &c.access, state: newState()}
	}
	return g.services[address]
}

func (g *Grid) migrateClass(c *class, to sdk.Service, migration string) (err error) {
	before, instances := *c, g.instancesOf(c)
	if c.Service = to; !slices.Contains(c.migrations, migration) {
		c.migrations = append(c.migrations, migration)
	}
	if len(instances) == 0 {
		return nil
	}
	if err = g.atomically(instances[0], caller{}, nil, func(*handling, *sdk.Context) error { return nil }); err != nil {
		*c = before
	}
	return err
}

// migrate runs the migrations that an instance has missed.
func (h *handling) migrate() error {
	c, g := h.service.class, h.grid
	if c == nil {
		return nil
	}
	from, answer := h.caller, h.answer
	defer func() { h.caller, h.answer, h.migrated = from, answer, len(c.migrations) }()
	h.caller, h.answer = caller{}, nil
	for h.service.exists() && h.migrated < len(c.migrations) {
		name := c.migrations[h.migrated]
		h.migrated++
		err := unknown(name)
		if run := c.Migrations[name]; run != nil {
			err = run(sdk.NewContext(h, h.service.address, "", g.now, ^g.serial))
		}
		if err != nil {
			return fmt.Errorf("the migration %q of %s failed: %w", name, h.service.address, err)
		}
	}
	return nil
}

func (h *handling) Destroy() {
	if h.service.class == nil {
		h.trap("only an instance of a class can destroy itself")
	}
	clear(h.store)
	clear(h.topics)
	clear(h.timers)
	h.doomed = slices.Sorted(maps.Keys(h.deferred))
	h.incarnation, h.migrated = h.incarnation+1, len(h.service.class.migrations)
}

func (h *handling) destroyed() bool { return h.incarnation != h.service.incarnation }

// endDestroyedTickets ends the replies that an instance had deferred before it was destroyed, and that the handler has not given since.
func (h *handling) endDestroyedTickets() {
	for _, ticket := range h.doomed {
		if call, open := h.deferred[ticket]; open {
			delete(h.deferred, ticket)
			h.replies = append(h.replies, func() { call.answer(sdk.NoReply, []byte{}) })
		}
	}
}
