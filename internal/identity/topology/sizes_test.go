package topology

import (
	"fmt"
	"strings"
	"testing"

	"meridian/internal/protocol/grid"
)

func TestEachGroupHasItsOwnSizeAndOldDisks(t *testing.T) {
	layout := Topology{DefaultSize: 5, OldDisks: 2, FirstGroups: 1}
	for group, size := range map[grid.GroupID]int{grid.Registry: 5, 0: 3, 1: 7} {
		layout.SetSize(group, size)
		for i := range size {
			layout.Put(Member{Node: Name{Group: group, Index: uint16(i)}, Address: fmt.Sprintf("h%v:%d", group, i+1), Generation: 1})
		}
	}
	if err := layout.Check(); err != nil {
		t.Fatal(err)
	}
	for chosen, want := range map[int]string{2: "1 2 3", 1: "1 1 1"} {
		layout.OldDisks = chosen
		if got := fmt.Sprint(layout.OldDisksOf(0), layout.OldDisksOf(grid.Registry), layout.OldDisksOf(1)); got != want {
			t.Errorf("with %d for the grid, groups of 3, 5 and 7 tolerate %s old disks", chosen, got)
		}
	}
	layout.Members = layout.Members[:len(layout.Members)-1]
	if err := layout.Check(); !strings.Contains(fmt.Sprint(err), "has 4 replicas, not 5") {
		t.Errorf("without its last member: %v", err)
	}
}
