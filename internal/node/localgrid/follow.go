package localgrid

import (
	"slices"

	"meridian/internal/node/program"
)

// followNodes makes the program that the nodes have switched to the grid's own, if that has older formats. A rollout's command does
// so too, but the nodes go on without it. A new node has no mark, and starts with whatever the grid has.
func (g *Grid) followNodes() error {
	var newest program.Mark
	var path string
	for _, n := range g.Nodes() {
		programs := program.OpenStore(n.folder)
		if mark, _ := programs.Mark(); slices.Compare(mark.To, newest.To) > 0 {
			if sum, _ := program.Hash(programs.Path(mark.Program)); sum == mark.Program {
				newest, path = mark, programs.Path(sum)
			}
		}
	}
	if path == "" {
		return nil
	}
	if own, err := program.Inspect(g.binary()); err == nil && slices.Compare(own.Formats, newest.To) >= 0 {
		return nil
	}
	return program.Link(path, g.binary())
}
