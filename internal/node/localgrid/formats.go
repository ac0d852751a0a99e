package localgrid

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/datadir"
	"meridian/internal/replica/formats"
)

// diskFormats returns those of each disk that holds anything.
func (g *Grid) diskFormats() (disks []versions.Set) {
	for _, n := range g.Nodes() {
		if n.ID.Group == grid.Gateways {
			continue
		}
		if sets, _ := formats.Marked(n.data); len(sets) > 0 {
			disks = append(disks, sets[0])
		} else if log, _ := os.ReadDir(filepath.Join(n.data, datadir.Folders[0])); len(log) > 0 {
			disks = append(disks, nil)
		}
	}
	return disks
}

// checkFormats refuses a program that can't read the grid's disks, before it replaces the one that can, and before any
// node is stopped for it. Most disks decide, so that one stray disk keeps only its own replica down.
func (g *Grid) checkFormats(binary string) error {
	disks := g.diskFormats()
	if len(disks) == 0 {
		return nil
	}
	path, err := filepath.Abs(binary)
	if err != nil {
		return err
	}
	output, err := exec.Command(path, "formats").Output()
	if err != nil {
		return fmt.Errorf("nothing was changed: %s doesn't name its formats, so it is older than this build, or can't run here: %w", binary, err)
	}
	// Nodes that have been told to start a build mark their disks only once it runs. If it can't, a mended one must be let in.
	if slices.ContainsFunc(g.Nodes(), func(n *Node) bool {
		mark, _ := program.OpenStore(n.folder).Mark()
		return mark.Program != "" && slices.Equal(mark.To, versions.Parse(string(output))) && slices.Compare(mark.To, g.Formats()) >= 0
	}) {
		return nil
	}
	var refusal error
	var differing int
	for _, disk := range disks {
		if err := versions.Compare("the grid's data", disk, binary, versions.Parse(string(output))); err != nil {
			refusal, differing = err, differing+1
		}
	}
	if 2*differing >= len(disks) {
		if slices.Equal(versions.Parse(string(output)), formats.Current) {
			refusal = cmp.Or(formats.CheckAge("the grid's data", g.Formats()), refusal)
		}
		return fmt.Errorf("nothing was changed: %w", refusal)
	}
	return nil
}
