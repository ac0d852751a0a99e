//go:build slow

package main

import (
	"path"
	"slices"
	"testing"
)

// On 2 cores its builds take minutes, and would leave the simulation's tests too little of their ten.
func TestEveryMutantStillFitsTheCode(t *testing.T) {
	t.Chdir("../../..")
	for _, m := range slices.Concat(mutants, wideMutants) {
		var packages []string
		for _, e := range m.edits {
			packages = append(packages, "./"+path.Dir(e.file))
		}
		if err := m.build(t.Context(), t.TempDir(), packages...); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
