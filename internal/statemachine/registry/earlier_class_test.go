package registry

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/registry/record"
)

// A step such as "2A" is an upgrade to the module 2 with the migration A. With "!" after that, it gives lost migrations up.
// A class is deployed with the module 0.

// A partition27 is a partition as 409739d9 kept it.
type partition27 struct {
	module string
	list   []listed27
}

// A listed27 has no name if it was erased.
type listed27 struct{ name, left, backFrom string }

func (p partition27) after(step string) partition27 {
	to, name, list, left := step[:1], step[1:], slices.Clone(p.list), ""
	if to != p.module {
		left = p.module
	}
	last := new(listed27)
	if len(list) > 0 {
		last = &list[len(list)-1]
	}
	if left != "" && last.backFrom == to {
		last.backFrom = ""
	} else if left != "" && last.left == to && last.backFrom == "" {
		last.backFrom = left
	}
	if i := slices.IndexFunc(list, func(m listed27) bool { return m.name == name }); name != "" && i >= 0 {
		list[i].backFrom = ""
	} else if name != "" {
		if last.backFrom != "" {
			*last = listed27{}
		}
		list = append(list, listed27{name: name, left: left})
	}
	return partition27{to, list}
}

func (p partition27) inForce() (names string) {
	for _, m := range p.list {
		if m.backFrom == "" {
			names += m.name
		}
	}
	return names
}

// read returns what the present build makes of it.
func (p partition27) read() (*instances.Records, error) {
	var b instances.Roster
	for _, m := range p.list {
		r := make([]byte, 73+grid.MaxMethodBytes)
		for i, module := range []string{m.left, m.backFrom} {
			if module != "" {
				copy(r[32*i:], editionHash(module))
			}
		}
		binary.BigEndian.PutUint64(r[64:], grid.MigrationRun(m.name, ""))
		r[72] = byte(copy(r[73:], m.name))
		b = append(b, r...)
	}
	return b.Read(editionHash(p.module))
}

// An earlierClass has two partitions, and has come through the rollout from 409739d9.
type earlierClass struct {
	h    *harness
	r    *Registry
	data partition27
}

func newEarlierClass(t *testing.T, steps ...string) *earlierClass {
	c := &earlierClass{h: newHarness(t, false), data: partition27{module: "0"}}
	c.r = c.h.exposeLeader()
	c.h.found(1, 1)
	deploy := deployClass("cart", 2)
	deploy.GetDeploy().Module = &apiv1.Module{Code: []byte("0")}
	must(0, c.h.do(deploy, nil))(t)
	c.each(func(s *record.Service) { s.HistoryKnown = false })
	for _, step := range steps {
		must(c.give(step, func(*apiv1.UpgradeRequest) {}))(t)
		c.data = c.data.after(step)
	}
	return c
}

func (c *earlierClass) each(change func(*record.Service)) {
	for _, s := range c.r.partitions("cart") {
		change(s)
	}
}

// give returns the migrations in force, or the first partition's refusal.
func (c *earlierClass) give(step string, change func(*apiv1.UpgradeRequest)) (plan string, err error) {
	for number := range 2 {
		name, skip := strings.CutSuffix(step[1:], "!")
		u := &apiv1.UpgradeRequest{Address: grid.PartitionAddress("cart", number), Module: &apiv1.Module{Code: []byte(step[:1])}, Migration: name, SkipLost: skip}
		change(u)
		got, err := c.h.tryUpgrade(u)
		if err != nil && number == 0 {
			return "", err
		} else if number > 0 && (err != nil || got != plan) {
			c.h.t.Fatalf("%s gave one partition %q, and the other %q: %v", step, plan, got, err)
		}
		plan = got
	}
	return plan, nil
}

// revive takes all partitions back to a backup.
func (c *earlierClass) revive(backup partition27) {
	c.each(func(s *record.Service) { s.Revivals++ })
	if backup.module != c.data.module {
		must(c.give(backup.module, func(u *apiv1.UpgradeRequest) { u.Revival = true }))(c.h.t)
	}
	c.data = backup
}

// upgrade does as the command does.
func (c *earlierClass) upgrade(step string) (plan string, err error) {
	records := must(c.data.read())(c.h.t)
	return c.give(step, func(u *apiv1.UpgradeRequest) { u.History = records.MigrationHistory })
}
