package migrations

import (
	"fmt"
	"slices"
)

// An operator states a plan by naming migrations that the class has had. Labels are not recorded, so a migration's second run is NAME#2.

// names returns one for each place. It never changes, since the list only grows. A forgotten migration has none.
func (h History) names() []string {
	names, taken, count := make([]string, len(h.Migrations)), map[string]bool{"": true}, map[string]int{}
	for i, m := range h.Migrations {
		if m.Run == 0 {
			continue
		}
		for names[i] = m.Name; taken[names[i]]; names[i] = fmt.Sprint(m.Name, "#", count[m.Name]+1) {
			count[m.Name]++
		}
		taken[names[i]] = true
	}
	return names
}

// Names is the reverse of Stated.
func (h History) Names(p Plan) (names []string) {
	all, places := h.names(), Plan(h.Migrations).placesByRun()
	for _, m := range p {
		if place, listed := places[m.Run]; listed && m.Run != 0 {
			names = append(names, all[place])
		}
	}
	return names
}

// Stated returns the plan that an operator has named.
func (h History) Stated(names []string) (p Plan, err error) {
	all := h.names()
	for _, name := range names {
		place := slices.Index(all, name)
		if name == "" || place < 0 {
			return nil, fmt.Errorf("the class is not known to have had the migration %.200q, so that must come by --migrate", name)
		} else if p.Has(h.Migrations[place].Run) {
			return nil, fmt.Errorf("the migration %q is named twice", name)
		}
		p = append(p, h.Migrations[place])
	}
	return p, nil
}
