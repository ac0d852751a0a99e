package model_test

import (
	"hash/maphash"
	"testing"

	"meridian/internal/testing/model"
)

// This is a model of upgrades with a migration (registry/migration.go and host/migration.go), with one service and two groups. An
// operator gives any few commands: upgrades with and without a migration, new audiences, moves, a deletion, and a revival from
// a backup that was taken at any moment. Each stream keeps its order. A move is only its freeze and its decision: moves_test.go has the rest.

func TestMigrationsKeepCodeAndDataTogether(t *testing.T) {
	r := model.Search(migrations{}, firstTable())
	if t.Log(r); r.Finding != "" {
		t.Fail()
	}
}

func TestEachRuleOfMigrationsIsNeeded(t *testing.T) {
	for _, without := range []rule{blankRows, rowsFirst, rowsBeforeMove, notMoved, notWhileMoving, notUpgraded, codeGoesBack, endedByLoss, ownAnswer, backupsCode} {
		r := model.Search(migrations{without}, firstTable())
		if t.Logf("without the rule that %s: %v", without, r); r.Finding == "" {
			t.Fail()
		}
	}
}

const (
	blankRows      rule = "a row names no module during a migration"
	rowsFirst      rule = "earlier rows are sent before a migration"
	rowsBeforeMove rule = "earlier rows are sent before a move"
	notMoved       rule = "a move waits for the owner to run or withdraw a migration"
	notWhileMoving rule = "no migration begins during a move"
	notUpgraded    rule = "a service is not upgraded again during its migration"
	codeGoesBack   rule = "a migration that fails leaves the old code"
	endedByLoss    rule = "a deletion, or the loss of its group, ends a migration"
	ownAnswer      rule = "only its own answer ends a migration"
	backupsCode    rule = "a revived service is loaded only with its backup's code"
)

const operatorCommands = 4

type migrations struct{ without rule }

// An edition is a module. It can read data of one form only. The zero edition is a row's word for none.
type edition struct{ form, variant uint8 }

type noticeKind uint8

const (
	rowNotice noticeKind = iota + 1
	migrateNotice
	beginNotice
	abortNotice
	withdrawNotice
	preparedNotice
	migratedNotice
	failedNotice
)

// A notice is a message between the registry and a group.
type notice struct {
	kind    noticeKind
	module  edition
	number  uint8 // of the command, or for a row its epoch
	owner   uint8
	moved   bool
	deleted bool
}

// A noticeQueue ends at its first zero notice.
type noticeQueue [3 * operatorCommands]notice

func (q *noticeQueue) push(n notice) {
	i := 0
	for q[i].kind != 0 {
		i++
	}
	q[i] = n
}

func (q *noticeQueue) pop() notice {
	n := q[0]
	copy(q[:], q[1:])
	q[len(q)-1] = notice{}
	return n
}

// A resident is the service as a group or a backup has it.
type resident struct {
	present, frozen, loading, deleted bool
	module                            edition
	form                              uint8       // of its data
	leaving                           uint8       // the number of its move
	mailbox                           noticeQueue // of migrations
}

type moduleTable struct {
	commands uint8

	// The registry.
	module            edition
	owner, epoch      uint8
	deleted, queued   bool  // a move has been ordered, and has not begun
	move, migration   uint8 // the numbers of those commands, or 0
	target            edition
	unsent            noticeQueue // rows, which leave at the end of an entry
	toGroup, fromThem [2]noticeQueue

	groups         [2]resident
	sealed, backup resident
	lost           [2]bool

	ran    uint8 // a bit for each command whose migration has succeeded
	broken string
}

func firstTable() moduleTable {
	first := resident{present: true, module: edition{form: 1}, form: 1}
	return moduleTable{module: first.module, groups: [2]resident{first}, backup: first}
}

func (m migrations) Next(x *moduleTable, yield func(action, *moduleTable)) {
	step := func(possible bool, name string, take func(*moduleTable)) {
		if possible {
			next := *x
			take(&next)
			yield(action(name), &next)
		}
	}
	command := func(possible bool, name string, take func(*moduleTable)) {
		step(possible && x.commands < operatorCommands && !x.deleted, name, func(x *moduleTable) { x.commands++; take(x) })
	}
	settled, oneLost := x.migration == 0, x.lost != [2]bool{}
	upgradable := !x.lost[x.owner] && !x.queued && (settled || m.without == notUpgraded)
	command(true, "an audience is set", func(x *moduleTable) { m.publish(x, x.owner, false) })
	command(upgradable && x.move == 0, "the service is upgraded", func(x *moduleTable) { x.module.variant ^= 1; m.publish(x, x.owner, false) })
	command(upgradable && x.move == 0 && oneLost, "it is given the backup's code", func(x *moduleTable) {
		if r := &x.groups[x.owner]; r.loading { // the operator has seen its last page rejected
			x.module = x.backup.module
			m.publish(x, x.owner, false)
		}
	})
	command(settled && !x.queued && (x.move == 0 || m.without == notWhileMoving), "a migration begins", m.beginMigration)
	command(x.move == 0 && !x.queued && !oneLost, "a move is ordered", func(x *moduleTable) {
		if x.queued = true; !settled {
			x.toGroup[x.owner].push(notice{kind: withdrawNotice})
		}
	})
	step(x.queued && !oneLost && (settled || m.without == notMoved), "the move begins", func(x *moduleTable) {
		if x.move, x.queued = x.commands, false; m.without != rowsBeforeMove {
			x.sendRows()
		}
		x.toGroup[x.owner].push(notice{kind: beginNotice, number: x.move})
	})
	step(x.move != 0, "the move is aborted", func(x *moduleTable) { x.move = 0; x.toGroup[x.owner].push(notice{kind: abortNotice}) })
	command(x.move == 0 && !x.queued, "the service is deleted", func(x *moduleTable) { x.deleted = true; m.publish(x, x.owner, false) })
	owner := &x.groups[x.owner]
	step(!oneLost && owner.present && x.backup.module != owner.module, "a backup is taken", func(x *moduleTable) {
		x.backup = resident{present: true, module: owner.module, form: owner.form}
	})
	step(!oneLost && x.move == 0 && !x.groups[1-x.owner].present && !x.deleted && x.commands < operatorCommands, "the owner is lost", func(x *moduleTable) {
		x.lost[x.owner], x.groups[x.owner], x.queued = true, resident{}, false
	})
	step(x.lost[x.owner] && !x.deleted, "the service is revived", func(x *moduleTable) { m.handOver(x, false) })
	step(x.unsent[0].kind != 0, "the rows are sent", (*moduleTable).sendRows)

	for g, name := range [...]string{"group 0", "group 1"} {
		r := &x.groups[g]
		step(x.toGroup[g][0].kind != 0 && !x.lost[g], name+" hears the registry", func(x *moduleTable) { x.onNotice(uint8(g), x.toGroup[g].pop()) })
		step(x.fromThem[g][0].kind != 0, "the registry hears "+name, func(x *moduleTable) { m.onAnswer(x, x.fromThem[g].pop()) })
		step(r.leaving != 0 && !r.frozen, name+" freezes the service", func(x *moduleTable) {
			x.groups[g].frozen, x.sealed = true, resident{present: true, module: r.module, form: r.form}
			x.fromThem[1-g].push(notice{kind: preparedNotice, number: r.leaving}) // the destination says so
		})
		due := r.mailbox[0].kind != 0 && !r.frozen
		step(due, "a migration succeeds in "+name, func(x *moduleTable) { m.migrate(x, g, true) })
		step(due, "a migration fails in "+name, func(x *moduleTable) { m.migrate(x, g, false) })
		step(r.loading && (r.module == x.backup.module || m.without == backupsCode), "the backup is loaded in "+name, func(x *moduleTable) {
			x.groups[g].loading, x.groups[g].form = false, x.backup.form
		})
	}
}

func (m migrations) publish(x *moduleTable, former uint8, moved bool) {
	if (x.deleted || x.owner != former) && m.without != endedByLoss {
		x.migration = 0
	}
	row := notice{kind: rowNotice, module: x.module, number: x.epoch, owner: x.owner, moved: moved, deleted: x.deleted}
	if x.migration != 0 && m.without != blankRows {
		row.module = edition{}
	}
	x.unsent.push(row)
}

func (m migrations) handOver(x *moduleTable, moved bool) {
	x.owner, x.epoch = 1-x.owner, x.epoch+1
	m.publish(x, 1-x.owner, moved)
	x.sendRows()
}

func (x *moduleTable) sendRows() {
	for x.unsent[0].kind != 0 {
		row := x.unsent.pop()
		for g := range x.toGroup {
			if !x.lost[g] && (g == int(row.owner) || row.moved) {
				x.toGroup[g].push(row)
			}
		}
	}
}

// beginMigration is to the form after that of the module in the table, which is all that an operator can know.
func (m migrations) beginMigration(x *moduleTable) {
	if m.without != rowsFirst {
		x.sendRows()
	}
	x.migration, x.target = x.commands, edition{form: x.module.form + 1}
	x.toGroup[x.owner].push(notice{kind: migrateNotice, module: x.target, number: x.migration})
}

func (x *moduleTable) onNotice(g uint8, n notice) {
	switch r := &x.groups[g]; {
	case n.kind == rowNotice && n.owner != g:
		*r = resident{}
	case n.kind == rowNotice:
		if !r.present && n.moved {
			*r = x.sealed
		} else if !r.present {
			*r = resident{present: true, loading: true}
		}
		if r.deleted = n.deleted; n.module != (edition{}) && !r.frozen {
			r.module = n.module
		}
	case n.kind == migrateNotice && r.present:
		r.mailbox.push(n)
	case n.kind == migrateNotice:
		x.fromThem[g].push(notice{kind: failedNotice, number: n.number})
	case n.kind == withdrawNotice && r.mailbox[0].kind != 0:
		x.fromThem[g].push(notice{kind: failedNotice, number: r.mailbox.pop().number})
	case n.kind == beginNotice:
		r.leaving = n.number
	case n.kind == abortNotice:
		r.frozen, r.leaving = false, 0
	}
}

func (m migrations) migrate(x *moduleTable, g int, succeeds bool) {
	r := &x.groups[g]
	n := r.mailbox.pop()
	switch {
	case r.deleted:
	case succeeds && !r.loading:
		if r.form+1 != n.module.form {
			x.broken = "a migration ran on data of another form"
		}
		r.module, r.form, x.ran = n.module, n.module.form, x.ran|1<<n.number
		x.fromThem[g].push(notice{kind: migratedNotice, number: n.number})
	default:
		if m.without == codeGoesBack {
			r.module = n.module
		}
		x.fromThem[g].push(notice{kind: failedNotice, number: n.number})
	}
}

func (m migrations) onAnswer(x *moduleTable, n notice) {
	if n.kind == preparedNotice {
		if n.number == x.move {
			x.move = 0
			m.handOver(x, true)
		}
		return
	}
	if x.migration == 0 || x.migration != n.number && m.without != ownAnswer {
		return
	}
	if ran := x.ran&(1<<x.migration) != 0; ran != (n.kind == migratedNotice) {
		x.broken = "the operator is told the opposite of what the migration did"
	}
	if x.migration = 0; n.kind == migratedNotice {
		x.module = x.target
		m.publish(x, x.owner, false)
	}
}

func (migrations) Key(x *moduleTable) uint64 { return maphash.Comparable(seed, *x) }

func (migrations) Finding(x *moduleTable) string {
	atRest := x.unsent[0].kind == 0 && x.move == 0 && !x.lost[x.owner]
	for g := range x.groups {
		r := &x.groups[g]
		if r.present && !r.loading && !r.deleted && r.module.form != r.form {
			return "a handler could run on data of another form"
		}
		atRest = atRest && (x.lost[g] || x.toGroup[g][0].kind == 0) && x.fromThem[g][0].kind == 0 && r.mailbox[0].kind == 0
	}
	switch {
	case x.broken != "" || !atRest:
		return x.broken
	case x.migration != 0:
		return "at rest a migration has not ended"
	case !x.deleted && x.groups[x.owner].module != x.module:
		return "at rest the table names other code than runs"
	}
	return ""
}
