package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/protocol/grid"
)

// S1204.
func TestANodeStartsOnTheTableThatAWipeHasLeft(t *testing.T) {
	const table, label, segment = "state/000007.sst", "log/label", "log/00000001.segment"
	for name, c := range map[string]struct {
		left                []string
		otherFolder, starts bool
	}{
		"a table":                   {left: []string{table}, starts: true},
		"a table and a segment":     {left: []string{table, segment}, starts: true},
		"a label":                   {left: []string{label}, starts: true},
		"a table in another folder": {left: []string{table}, otherFolder: true},
		"a log":                     {left: []string{label, segment}},
		"a state":                   {left: []string{table, "state/MANIFEST-000001"}},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			m := foundedMarks(t, grid.NodeID{})[0]
			config, err := m.home.Config()
			must(err)
			start := func() error {
				data, err := lockData(m.data)
				must(err)
				defer data.Close()
				return (&keeper{node: &node{folder: m.home, config: config}, data: data}).claimData(t.Context())
			}
			must(start())

			old := m.data + ".old"
			if c.otherFolder {
				must(os.Rename(m.data, old))
			} else {
				must(errors.Join(os.CopyFS(old, os.DirFS(m.data)), emptyFolder(m.data)))
			}
			for _, name := range c.left {
				content, _ := os.ReadFile(filepath.Join(old, name)) // if it was there
				path := filepath.Join(m.data, name)
				must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
			}
			err = start()
			if marked := exists(filepath.Join(m.data, ownerPrefix+m.owner)); marked != c.starts || c.starts && err != nil || !c.starts && !errors.Is(err, errForeign) {
				t.Errorf("the start has ended with %v, and the folder is marked: %v", err, marked)
			}
		})
	}
}
