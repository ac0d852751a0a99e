package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian/internal/statemachine/registry/record"
)

// A past is what a class has done under 409739d9. The tests here check what docs/migrations.md promises of its upgrades after the rollout.
type past struct {
	steps  []string
	states []partition27 // before each step, and after the last
	backup int           // one of those
	gap    bool          // the registry's rows prove no plan
}

// forEachPast draws new code, mended code, goings back, and migrations with or without other code.
func forEachPast(t *testing.T, test func(*testing.T, past, *rand.Rand)) {
	for seed := range uint64(pasts) {
		dice, modules, names := rand.New(rand.NewPCG(seed, 0)), 1, 0
		p := past{states: []partition27{{module: "0"}}, gap: dice.IntN(4) == 0}
		for range 1 + dice.IntN(7) {
			step := fmt.Sprint(modules)
			if roll := dice.IntN(10); roll < 6 {
				modules++
			} else {
				step = p.states[max(0, len(p.states)-[]int{1, 2, 2, 1 + dice.IntN(7)}[roll-6])].module
			}
			if roll := dice.IntN(10); roll < 5 {
				if roll < 4 || names == 0 {
					names++
				}
				step += string(rune('A' + names - 1))
			}
			p.steps, p.states = append(p.steps, step), append(p.states, p.last().after(step))
		}
		p.backup = dice.IntN(len(p.states))
		t.Run(fmt.Sprint(p.steps[:p.backup], p.steps[p.backup:], p.gap), func(t *testing.T) { test(t, p, dice) })
	}
}

const pasts = 600

func (p past) last() partition27 { return p.states[len(p.states)-1] }

func (p past) rolledOut(t *testing.T) *earlierClass {
	c := newEarlierClass(t, p.steps...)
	c.each(func(s *record.Service) { s.UnnamedImport = p.gap })
	return c
}

func (p past) revived(t *testing.T) *earlierClass {
	c := p.rolledOut(t)
	c.revive(p.states[p.backup])
	return c
}

// plansOf returns all that have been in force with a module.
func (p past) plansOf(module string) (plans []string) {
	for _, s := range p.states {
		if s.module == module {
			plans = append(plans, s.inForce())
		}
	}
	return plans
}

func without(names, others string) string {
	return strings.Map(func(name rune) rune {
		if strings.ContainsRune(others, name) {
			return -1
		}
		return name
	}, names)
}

// L5320 and P5442.
func TestModelAnEarlierClassGoesBackToAnyModule(t *testing.T) {
	forEachPast(t, func(t *testing.T, p past, dice *rand.Rand) {
		module, listed := p.states[dice.IntN(len(p.states))].module, ""
		for _, m := range p.last().list {
			listed += m.name
		}
		c, plans := p.rolledOut(t), p.plansOf(module)
		records := must(c.data.read())(t)
		if told, known := records.Of(editionHash(module)); known { // the release would have gone by its list too
			plans = append(plans, strings.NewReplacer(`"`, "", ", ", "", "no migration", "").Replace(told.String()))
		}
		if plan, err := c.upgrade(module); err == nil && !slices.Contains(plans, plan) {
			t.Errorf("module %s has %q, and had %q", module, plan, plans)
		} else if err != nil && !p.gap && !records.HasForgotten() {
			t.Errorf("module %s: %v", module, err)
		}
	})
}

// L5321 and L5441.
func TestModelARevivedClassSkipsNoMigrationUnasked(t *testing.T) {
	forEachPast(t, func(t *testing.T, p past, dice *rand.Rand) {
		c, given, meant := p.revived(t), []string{}, p.last().inForce()
		lost := without(meant, c.data.inForce())
		for i := 0; i < 8 && lost != ""; i++ {
			step := p.steps[dice.IntN(len(p.steps))]
			step = []string{step, step, step[:1], string(rune('a' + i)), string(rune('a'+i)) + step[1:]}[dice.IntN(5)]
			plan, err := c.upgrade(step)
			if err != nil {
				continue
			}
			given = append(given, step)
			left := without(lost, plan)
			if !strings.HasSuffix(lost, left) {
				t.Fatalf("%v put %q in force, before %q", given, plan, left)
			}
			// With --migrate, the operator may be on the way through the lost upgrades.
			needsNone := slices.ContainsFunc(p.plansOf(step[:1]), func(had string) bool { return without(had, left) == had })
			if lost = left; lost != "" && step[1:] == "" && !needsNone && !slices.ContainsFunc(given[:len(given)-1], func(s string) bool { return s[0] == step[0] }) {
				t.Fatalf("%v put %q in force, and skipped %q", given, plan, lost)
			}
		}
	})
}

func TestModelARevivedClassCanRepeatItsUpgrades(t *testing.T) {
	forEachPast(t, func(t *testing.T, p past, _ *rand.Rand) {
		c, onlyForward := p.revived(t), true
		for i, step := range p.steps {
			onlyForward = onlyForward && (step[:1] == p.states[i].module || !slices.ContainsFunc(p.states[:i], func(s partition27) bool { return s.module == step[:1] }))
		}
		for i, step := range p.steps[p.backup:] {
			isMigratedLater := slices.ContainsFunc(p.steps[p.backup+i:], func(s string) bool { return s[0] == step[0] && len(s) > 1 })
			migrates := p.states[p.backup+i].inForce() != p.states[p.backup+i+1].inForce()
			if _, err := c.upgrade(step); err != nil && onlyForward && (migrates || !p.gap && (step[1:] != "" || !isMigratedLater)) {
				t.Fatalf("%s: %v", step, err)
			}
		}
		if plan, err := c.upgrade("a"); onlyForward && (err != nil || plan != p.last().inForce()) {
			t.Errorf("new code has %q: %v", plan, err)
		}
	})
}

func TestModelARevivedClassCanGiveItsLostMigrationsUp(t *testing.T) {
	forEachPast(t, func(t *testing.T, p past, _ *rand.Rand) {
		c := p.revived(t)
		for _, step := range []string{"a!", "b"} {
			if plan, err := c.upgrade(step); err != nil || without(plan, c.data.inForce()) != "" {
				t.Fatalf("%s has %q: %v", step, plan, err)
			}
		}
	})
}
