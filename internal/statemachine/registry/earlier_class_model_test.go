package registry

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian/internal/protocol/migrations"
)

// The model draws what a class has been through under 409739d9 and since. It knows what the operator has meant, which no revival changes.
type classModel struct {
	*earlierClass
	dice           *rand.Rand
	story          []string
	modules, names int

	meant partition27        // the class, had nothing been lost
	plans map[string][]run27 // what was last in force with each module
	named [][]byte           // the modules that any record names
	plain bool               // no record has been lost, and all partitions have had the same upgrades
	other *partition27       // what an upgrade that was cut short has made of one partition
}

const pasts = 3000

func (m *classModel) note(words ...any) { m.story = append(m.story, fmt.Sprint(words...)) }

// draw returns new code or a going back, with a new migration, an earlier one, a rerun or none.
func (m *classModel) draw() string {
	step := fmt.Sprintf("%c", '0'+m.dice.IntN(m.modules+1))
	if m.dice.IntN(2) == 0 {
		m.modules++
		step = fmt.Sprintf("%c", '0'+m.modules)
	}
	if roll := m.dice.IntN(10); roll < 3 || roll < 6 && m.names == 0 {
		m.names++
		step += string(rune('A' + m.names - 1))
	} else if roll < 6 {
		step += string(rune('A' + m.dice.IntN(m.names)))
	}
	if len(step) > 1 && m.dice.IntN(5) == 0 {
		step += "/x"
	}
	return step
}

func (m *classModel) upgrade27(step string) {
	m.earlierClass.upgrade27(step)
	m.meant = m.meant.after(step)
	m.plans[step[:1]] = m.meant.inForce()
}

func (m *classModel) someUpgrades(most int) {
	for range m.dice.IntN(most + 1) {
		step := m.draw()
		m.note(step)
		m.upgrade27(step)
	}
	if m.dice.IntN(12) == 0 {
		m.note("edits")
		for i := range keptEdits + 2 {
			m.upgrade27("yz"[i%2:][:1])
		}
	}
}

func drawPast(t *testing.T, seed uint64) *classModel {
	m := &classModel{earlierClass: newEarlierClass(t), dice: rand.New(rand.NewPCG(seed, 0)), meant: partition27{module: "0"}, plans: map[string][]run27{"0": nil}, plain: true}
	m.someUpgrades(4)
	if m.dice.IntN(8) == 0 {
		m.note("import")
		m.reimport()
	}
	m.note("backup")
	backup := m.data[0]
	m.someUpgrades(4)
	lost := [][]int{{0}, {1}, {0, 1}, {0, 1}}[m.dice.IntN(4)]
	switch m.dice.IntN(6) {
	case 0:
		m.note("409739d9 revives ", lost)
		if m.plain = false; len(lost) == 2 && m.dice.IntN(3) == 0 && !slices.Contains(m.story, "import") { // one that a backup lacks is imported again
			m.note("empty")
			backup = partition27{module: m.meant.module}
		}
		if m.revive(backup, true, lost...); len(lost) == 1 {
			m.someUpgrades(3)
		}
	case 1, 2:
		m.note("revive ", lost)
		m.plain = false
		m.revive(backup, false, lost...)
	case 3:
		step := m.draw()
		m.note(step, "#", lost[0])
		m.upgradePartition27(lost[0], step)
		if m.plain, m.other = false, &m.data[lost[0]]; m.other.module == m.meant.module { // a module has one plan
			m.meant, m.plans[step[:1]] = *m.other, m.other.inForce()
		}
	}
	m.note("|")
	m.named = m.namedModules()
	return m
}

func forEachPast(t *testing.T, test func(*testing.T, *classModel)) {
	for seed := range uint64(pasts) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := drawPast(t, seed)
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(m.story, " "))
				}
			}()
			test(t, m)
		})
	}
}

// withStep adds a step's migration to a plan.
func withStep(plan []run27, step string) []run27 {
	run := run27(step[1:])
	if run == "" || slices.ContainsFunc(plan, run.repeats) {
		return plan
	}
	return append(slices.Clone(plan), run)
}

// rightPlans returns one, unless an upgrade was cut short. A module that no row or list names any more counts as new.
func (m *classModel) rightPlans(step string) (right [][]run27) {
	module := step[:1]
	plan, hasRun := m.plans[module]
	if m.other != nil && m.other.module == module {
		if right = append(right, withStep(m.other.inForce(), step)); !hasRun {
			return right
		}
	}
	if !hasRun || !slices.ContainsFunc(m.named, func(hash []byte) bool { return bytes.Equal(hash, editionHash(module)) }) {
		plan = m.meant.inForce()
	}
	return append(right, withStep(plan, step))
}

func letters(plan []run27) (names string) {
	for _, run := range plan {
		names += string(run[:1])
	}
	return names
}

// follow does as a refusal says: it gives the migrations that the class has not had one by one, and then states the plan.
func (m *classModel) follow(t *testing.T, module string, plan []run27) string {
	history := func() migrations.History { return m.r.historyOfClass(m.r.partitions("cart")[0]) }
	var stated []string
	for _, run := range plan {
		listed := func() uint64 { return migrations.Plan(history().Migrations).Repeated(run.number()) }
		if names := history().Names(migrations.Nameless([]uint64{listed()})); len(names) > 0 && slices.Contains(stated, names[0]) {
			run = run[:1] + "/z" // its runs have been repeated in another order
		}
		if listed() == 0 {
			_, err := m.upgrade(module + string(run) + "=" + strings.Join(stated, ","))
			if strings.Contains(fmt.Sprint(err), "add --again") {
				run += "/y"
				_, err = m.upgrade(module + string(run) + "=" + strings.Join(stated, ","))
			}
			must(0, err)(t)
		}
		stated = append(stated, history().Names(migrations.Nameless([]uint64{listed()}))...)
	}
	return must(m.upgrade(module + "=" + strings.Join(stated, ",")))(t)
}

// L5320, L5321, L5441, L5600 to L5602, P5603 and L5604 to L5606.
func TestModelAnEarlierClassIsMigratedRightOrToldHow(t *testing.T) {
	forEachPast(t, func(t *testing.T, m *classModel) {
		if m.dice.IntN(4) == 0 { // before the registry has the history, the partition would go by its own record
			step := m.draw()
			m.note(step, "#0")
			before := m.data[0].inForce()
			if _, err := m.h.tryUpgrade(m.request(0, step)); err != nil {
				m.h.expectRefusal(err, "upgrade --class")
			} else {
				_, hasRun := m.plans[step[:1]]
				isLost := m.r.partitions("cart")[0].Revivals > 0 && letters(before) != letters(m.meant.inForce())
				if step != m.data[0].module && (isLost || hasRun && step[:1] != m.data[0].module) {
					t.Fatal("one partition was left to guess")
				}
				return
			}
		}
		for range 4 {
			step := m.draw()
			m.note(step)
			right := m.rightPlans(step)
			plan, err := m.upgrade(step)
			if err != nil {
				m.note("refused")
				if words := err.Error(); !strings.Contains(words, "--in-force") && !strings.Contains(words, "either of two") && !strings.Contains(words, "add --again") {
					t.Fatal(err)
				}
				plan = m.follow(t, step[:1], right[0])
			}
			i := slices.IndexFunc(right, func(r []run27) bool { return letters(r) == plan })
			if i < 0 {
				t.Fatalf("%s has %q, and not %v", step, plan, right)
			}
			if m.other != nil { // which of its two plans the other module has is open
				return
			}
			m.meant, m.plans[step[:1]] = partition27{module: step[:1]}, m.runsOf(step[:1])
			m.named = append(m.named, editionHash(step[:1]))
			for _, run := range m.plans[step[:1]] {
				m.meant.list = append(m.meant.list, listed27{run: run})
			}
		}
		if plan, err := m.upgrade("n"); err != nil || plan != letters(m.meant.inForce()) {
			t.Errorf("new code has %q: %v", plan, err)
		}
	})
}

// expectRightOrRefused takes an upgrade with no statement.
func (m *classModel) expectRightOrRefused(t *testing.T, step string) {
	right := m.rightPlans(step)[0]
	if plan, err := m.upgrade(step); err == nil && plan != letters(right) {
		t.Errorf("after %v, %s has %q, and not %v", m.story, step, plan, right)
	} else if err != nil && !strings.Contains(err.Error(), "--in-force") {
		t.Error(err)
	}
}

// L5660.
func TestModelAnImportBelievesNoBackupsRecord(t *testing.T) {
	forEachPast(t, func(t *testing.T, m *classModel) {
		if m.other != nil {
			return
		}
		m.follow27(t)
		m.note("import")
		m.reimport()
		m.named = m.namedModules()
		m.expectRightOrRefused(t, fmt.Sprintf("%c", '0'+m.dice.IntN(m.modules+1)))
	})
}

// follow27 gives the class the module that it is meant to have, and answers any question.
func (m *classModel) follow27(t *testing.T) {
	if _, err := m.upgrade(m.meant.module); err != nil {
		m.follow(t, m.meant.module, m.meant.inForce())
	}
}

// L5664. It tries a move and a gap in the rows at each place of some short pasts, and then goes back one release.
func TestModelAMovesRowHidesNoGap(t *testing.T) {
	steps := []string{"0", "1", "2", "2B"}
	for n := range 4 * 4 * 4 * 4 * 4 {
		m := &classModel{earlierClass: newEarlierClass(t), meant: partition27{module: "0"}, plans: map[string][]run27{"0": nil}}
		previous := "0"
		upgrade := func(step string) {
			if step[:1] != m.meant.module {
				previous = m.meant.module
			}
			m.upgrade27(step)
		}
		for i, step := range []string{"1A", steps[n%4], steps[n/4%4], steps[n/16%4]} {
			m.note(step)
			if upgrade(step); i == n/64%4 {
				m.note("move")
				m.move(0, 1)
			}
			if i == n/256 {
				m.note("edits")
				for i := range keptEdits + 2 {
					upgrade("yz"[i%2:][:1])
				}
			}
		}
		m.named = m.namedModules()
		m.expectRightOrRefused(t, previous)
	}
}

// L5661. A partition that began empty must be seen to lack its module's migrations, though the other has had one more upgrade.
// If no other record names its module, that is L5665.
func TestModelAnEmptyPartitionIsSeenToLackItsMigrations(t *testing.T) {
	forEachPast(t, func(t *testing.T, m *classModel) {
		if !m.plain {
			return
		}
		m.note("n", "N#1")
		m.upgradePartition27(1, "nN")
		if lacks := m.lackedIfEmpty(); lacks != letters(m.meant.inForce()) {
			t.Errorf("it lacks %q, and not %v", lacks, m.meant.inForce())
		}
	})
}

// P5442.
func TestModelOrdinaryUseAsksNothing(t *testing.T) {
	forEachPast(t, func(t *testing.T, m *classModel) {
		if !m.plain {
			return
		}
		before := maps.Clone(m.plans)
		back, step := m.meant.module, "n"
		if m.dice.IntN(2) == 0 { // the last release before the rollout, which may have brought a migration
			step = "r" + []string{"", "R"}[m.dice.IntN(2)]
			m.note("409739d9: ", step)
			m.upgrade27(step)
			if s := m.r.partitions("cart")[0]; (s.EditsFrom != 0 || s.UnnamedImport) && len(m.meant.list) > len(step[1:]) {
				return // the rows may not reach back to the last migration
			}
		} else if plan, err := m.upgrade(step); err != nil || plan != letters(before[back]) {
			t.Fatalf("new code has %q: %v", plan, err)
		}
		if plan, err := m.upgrade(back); err != nil || plan != letters(before[back]) {
			t.Errorf("going back gives %q, and not %v: %v", plan, before[back], err)
		}
	})
}
