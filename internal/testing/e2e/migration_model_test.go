package e2e

import (
	"fmt"
	"maps"
	"slices"
)

// A migrationModel says what docs/migrations.md promises of a service or a class with the code in testdata/diary. It shares nothing with
// the product. Modules are numbers, and a migration is a letter, so a set of them is a string.
type migrationModel struct {
	plain   bool
	inForce map[int]string // with each module that the class has run
	parts   []modelPart    // a plain service has one, with the key ""
	meant   []int          // the module that each part was last upgraded to, which a revival doesn't change
	everRun string         // by a plain service, whatever revivals have undone
}

// A modelPart is what a backup or an export has.
type modelPart struct {
	module  int
	inForce string
	seen    map[int]string
	diaries map[string]diary
}

type diary struct{ notes, has string }

const misspelt = "X"

func newMigrationModel(plain bool, parts int) *migrationModel {
	m := &migrationModel{plain: plain, inForce: map[int]string{0: ""}, meant: make([]int, parts)}
	for range parts {
		m.parts = append(m.parts, modelPart{seen: map[int]string{0: ""}, diaries: map[string]diary{}})
	}
	if plain {
		m.parts[0].diaries[""] = diary{}
	}
	return m
}

// plus adds the letters that a set lacks.
func plus(set, more string) string {
	for _, letter := range more {
		if !slices.Contains([]rune(set), letter) {
			set += string(letter)
		}
	}
	return set
}

func (p *modelPart) wake(key, wanted string) {
	d := p.diaries[key]
	has := plus(d.has, wanted)
	p.diaries[key] = diary{d.notes + has[len(d.has):], has}
}

// upgrade reports whether it succeeds.
func (m *migrationModel) upgrade(parts []int, module int, name string) bool {
	if name == misspelt {
		return false
	}
	if p := &m.parts[0]; m.plain {
		if has := p.diaries[""].has; name != "" && plus(has, name) == has && module != p.module {
			return false
		}
		p.wake("", name)
		p.module, m.everRun = module, plus(m.everRun, name)
		return true
	}
	set, known := m.inForce[module]
	if !known {
		set = m.inForce[m.meant[0]]
		if slices.ContainsFunc(m.meant, func(other int) bool { return plus(m.inForce[other], name) != plus(set, name) }) {
			return false
		}
	}
	set = plus(set, name)
	for _, i := range parts {
		p := &m.parts[i]
		m.inForce[module], m.meant[i], p.module, p.inForce, p.seen[module] = set, module, module, set, set
		if keys := slices.Sorted(maps.Keys(p.diaries)); len(keys) > 0 && plus(p.diaries[keys[0]].has, name) != p.diaries[keys[0]].has {
			p.wake(keys[0], set) // the trial
		}
	}
	return true
}

func (m *migrationModel) read(part int, key string) string {
	p := &m.parts[part]
	if _, exists := p.diaries[key]; !exists {
		p.diaries[key] = diary{has: p.inForce}
	}
	p.wake(key, p.inForce)
	d := p.diaries[key]
	p.diaries[key] = diary{d.notes + ".", d.has}
	return fmt.Sprint(p.module, ":", d.notes)
}

func (m *migrationModel) backUp() (parts []modelPart) {
	for _, p := range m.parts {
		parts = append(parts, modelPart{p.module, p.inForce, maps.Clone(p.seen), maps.Clone(p.diaries)})
	}
	return parts
}

// revive takes nil if the backup is older than the service.
func (m *migrationModel) revive(part int, backup []modelPart) {
	switch p := &m.parts[part]; {
	case backup != nil:
		*p = (&migrationModel{parts: backup}).backUp()[part]
		if set, known := m.inForce[p.module]; known && !m.plain {
			p.inForce, p.seen[p.module] = set, set
		}
	case m.plain:
		p.diaries = map[string]diary{"": {has: m.everRun}}
	default:
		set := m.inForce[p.module]
		*p = modelPart{p.module, set, map[int]string{p.module: set}, map[string]diary{}}
	}
}

// exportAndImport keeps only what the data has. It reports false if the partitions run different modules.
func (m *migrationModel) exportAndImport() bool {
	if slices.ContainsFunc(m.parts, func(p modelPart) bool { return p.module != m.parts[0].module }) {
		return false
	}
	clear(m.inForce)
	for i, p := range m.parts {
		for module, set := range p.seen {
			m.inForce[module] = plus(m.inForce[module], set)
		}
		m.meant[i] = p.module
	}
	return true
}
