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
	inForce []string            // its migrations, in order
	earlier map[string][]string // those that were in force with each code that it has had: see codeOf
}

var (
	className   = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,120}$`)
	instanceKey = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,128}$`)
)

// DeployClass makes every address NAME@KEY an instance of a service. If the class exists, this upgrades it and keeps its state.
// Code that it has had before brings back the migrations that were in force with that.
func (g *Grid) DeployClass(name string, s sdk.Service) {
	if !className.MatchString(name) || g.services[name] != nil {
		panic(fmt.Sprintf("sdktest: %q is taken, or is not a class's name: use up to 120 letters, digits and . _ - :", name))
	}
	if g.classes[name] == nil {
		g.classes[name] = &class{access: access{tenant: g.tenantOf(name)}, earlier: map[string][]string{}}
	}
	g.classes[name].switchTo(s)
	g.classes[name].remember()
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

func (h *handling) Destroy() {
	if h.service.class == nil {
		h.trap("only an instance of a class can destroy itself")
	}
	clear(h.store)
	clear(h.topics)
	clear(h.timers)
	h.doomed = slices.Sorted(maps.Keys(h.deferred))
	h.incarnation, h.migrated = h.incarnation+1, h.service.class.inForce
}

// endDestroyedTickets ends the replies that an instance had deferred before it was destroyed, and that the handler has not given since.
func (h *handling) endDestroyedTickets() {
	for _, ticket := range h.doomed {
		if call, open := h.deferred[ticket]; open {
			delete(h.deferred, ticket)
			h.replies = append(h.replies, func() { call.answer(sdk.NoReply, []byte{}) })
		}
	}
}
