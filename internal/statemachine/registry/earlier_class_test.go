package registry

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A step such as "2A/x=B,C" is an upgrade to the module 2 with --migrate A --again x --in-force B,C. A class is deployed with the module 0.

// A run27 is a migration's letter, and any label.
type run27 string

func (r run27) number() uint64 {
	name, label, _ := strings.Cut(string(r), "/")
	return grid.MigrationRun(name, label)
}

func (r run27) repeats(earlier run27) bool {
	return earlier != "" && (r == earlier || r == earlier[:1])
}

// A partition27 is a partition as 409739d9 kept it.
type partition27 struct {
	module string
	list   []listed27
}

// A listed27 has no name if it was erased.
type listed27 struct {
	run            run27
	left, backFrom string
}

func (p partition27) after(step string) partition27 {
	to, run, list, left := step[:1], run27(step[1:]), slices.Clone(p.list), ""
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
	if i := slices.IndexFunc(list, func(m listed27) bool { return run.repeats(m.run) }); run != "" && i >= 0 {
		list[i].backFrom = ""
	} else if run != "" {
		if last.backFrom != "" {
			*last = listed27{}
		}
		list = append(list, listed27{run: run, left: left})
	}
	return partition27{to, list}
}

func (p partition27) inForce() (plan []run27) {
	for _, m := range p.list {
		if m.run != "" && m.backFrom == "" {
			plan = append(plan, m.run)
		}
	}
	return plan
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
		binary.BigEndian.PutUint64(r[64:], m.run.number())
		r[72] = byte(copy(r[73:], m.run[:min(1, len(m.run))]))
		b = append(b, r...)
	}
	return b.Read(editionHash(p.module))
}

// An earlierClass has two partitions, and has come through the rollout from 409739d9.
type earlierClass struct {
	h    *harness
	r    *Registry
	data [2]partition27
	// What the present build has stored in place of data, for the module in the partition's row.
	rosters   [2]instances.Roster
	converted [2]bool
}

func (c *earlierClass) records(number int) *instances.Records {
	if c.converted[number] {
		return must(c.rosters[number].Read(c.r.partitions("cart")[number].Module))(c.h.t)
	}
	return must(c.data[number].read())(c.h.t)
}

// takeRows does as a partition's host does.
func (c *earlierClass) takeRows(number int, records *instances.Records, sent []told) {
	for _, m := range sent {
		for _, row := range m.GetRows().GetRows() {
			if row.InForce != nil {
				records.DoubtAllBut(row.InForce.Confirmed)
				c.rosters[number], c.converted[number] = records.Roster(row.Module, row.InForce.Migrations), true
			}
		}
	}
}

// move adds the row that a move leaves.
func (c *earlierClass) move(numbers ...int) {
	for _, number := range numbers {
		s := c.r.partitions("cart")[number]
		c.r.state.Version++
		s.Version = c.r.state.Version
		c.r.addToHistory(s, false)
	}
}

func newEarlierClass(t *testing.T, steps ...string) *earlierClass {
	c := &earlierClass{h: newHarness(t, false), data: [2]partition27{{module: "0"}, {module: "0"}}}
	c.r = c.h.exposeLeader()
	c.h.found(1, 1)
	deploy := deployClass("cart", 2)
	deploy.GetDeploy().Module = &apiv1.Module{Code: []byte("0")}
	must(0, c.h.do(deploy, nil))(t)
	c.r.partitions("cart")[0].HistoryKnown = false
	for _, step := range steps {
		c.upgrade27(step)
	}
	return c
}

func (c *earlierClass) request(number int, step string) *apiv1.UpgradeRequest {
	run, stated, states := strings.Cut(step[1:], "=")
	u := &apiv1.UpgradeRequest{Address: grid.PartitionAddress("cart", number), Module: &apiv1.Module{Code: []byte(step[:1])}}
	if u.Migration, u.Again, _ = strings.Cut(run, "/"); states {
		u.InForce = &apiv1.StatedMigrations{Names: strings.FieldsFunc(stated, func(r rune) bool { return r == ',' })}
	}
	return u
}

// writeRow27 goes past today's checks, as an upgrade for a revival does.
func (c *earlierClass) writeRow27(number int, step string) {
	s, u := c.r.partitions("cart")[number], c.request(number, step)
	run, revivals := migrationRun(u), s.Revivals
	u.Migration, u.Again, u.Revival, s.Revivals = "", "", true, 1
	must(0, c.h.do(&request.Command{Operator: true, Kind: &request.Command_Upgrade{Upgrade: u}}, nil))(c.h.t)
	if s.Revivals, s.ModuleBeforeRevival = revivals, nil; run != 0 && !grid.RepeatsMigration(s.Migrated, run) {
		s.Migrated = append(s.Migrated, run)
	}
	c.r.records.Put(historyKey(s.Id, s.Version), s)
}

func (c *earlierClass) upgradePartition27(number int, step string) {
	c.writeRow27(number, step)
	c.data[number] = c.data[number].after(step)
}

// upgrade27 first gives a revived partition the migrations that it has missed.
func (c *earlierClass) upgrade27(step string) {
	for number, s := range c.r.partitions("cart") {
		if s.Revivals > 0 && c.r.partitions("cart")[1-number].Revivals == 0 {
			c.data[number] = c.data[1-number]
		}
	}
	c.upgradePartition27(0, step)
	c.upgradePartition27(1, step)
}

// reimport leaves only the present rows.
func (c *earlierClass) reimport() {
	for _, s := range c.r.partitions("cart") {
		for version := range s.Version {
			c.r.records.Delete(historyKey(s.Id, version))
		}
		s.UnnamedImport, s.Upgraded, s.Migrated, s.Edits, s.EditsFrom = true, 0, nil, nil, 0
		s.Revivals, s.ModuleBeforeRevival, s.HistoryKnown = 0, nil, false
		c.r.records.Delete(historyOfClassKey(s))
		c.r.records.Delete(doubtsKey(s))
		c.r.records.Put(historyKey(s.Id, s.Version), s)
	}
}

// revive takes partitions back to a backup.
func (c *earlierClass) revive(backup partition27, by27 bool, numbers ...int) {
	for _, number := range numbers {
		c.r.partitions("cart")[number].Revivals++
		if u := c.request(number, backup.module); backup.module != c.data[number].module && by27 {
			c.writeRow27(number, backup.module)
		} else if u.Revival = true; backup.module != c.data[number].module {
			must(c.h.tryUpgrade(u))(c.h.t)
		}
		c.data[number] = backup
	}
}

// upgrade does as the command does. It returns the migrations in force, or the first partition's refusal.
func (c *earlierClass) upgrade(step string) (plan string, err error) {
	var intact, revived []migrations.History
	for number, s := range c.r.partitions("cart") {
		if told := c.records(number).History; s.Revivals == 0 {
			intact = append(intact, told)
		} else {
			revived = append(revived, told)
		}
	}
	for number := range 2 {
		u := c.request(number, step)
		u.History = migrations.Join(intact, revived).MigrationHistory
		records, before := c.records(number), len(c.h.told)
		got, err := c.h.tryUpgrade(u)
		c.takeRows(number, records, c.h.told[before:])
		if err != nil && number == 0 {
			return "", err
		} else if number > 0 && (err != nil || got != plan) {
			c.h.t.Fatalf("%s gave one partition %q, and the other %q: %v", step, plan, got, err)
		}
		plan = got
	}
	return plan, nil
}

// runsOf returns a module's plan in the registry.
func (c *earlierClass) runsOf(module string) (runs []run27) {
	plan, _ := c.r.historyOfClass(c.r.partitions("cart")[0]).Of(editionHash(module))
	for _, m := range plan {
		for _, label := range []string{"", "/x", "/y", "/z"} {
			if run := run27(m.Name + label); run.number() == m.Run {
				runs = append(runs, run)
			}
		}
	}
	return runs
}

// namedModules returns the hashes that any list or row has.
func (c *earlierClass) namedModules() (hashes [][]byte) {
	for number, s := range c.r.partitions("cart") {
		for _, m := range c.records(number).Modules {
			hashes = append(hashes, m.Hash)
		}
		for _, m := range c.data[number].list {
			if !c.converted[number] {
				hashes = append(hashes, editionHash(m.left), editionHash(m.backFrom))
			}
		}
		for then := range record.Each[record.Service](c.r.records, record.Key(record.HistoryKeys, uint64(s.Id)), historyKey(s.Id, s.Version)) {
			hashes = append(hashes, bytes.Clone(then.Module))
		}
	}
	return hashes
}

// lackedIfEmpty has a revival begin the first partition empty. It returns the migrations that the command would ask about.
func (c *earlierClass) lackedIfEmpty() (names string) {
	c.revive(partition27{module: c.data[0].module}, false, 0)
	for _, m := range migrations.SeenWith(editionHash(c.data[0].module), []migrations.History{c.records(1).History, c.records(0).History}) {
		names += m.Name
	}
	return names
}
