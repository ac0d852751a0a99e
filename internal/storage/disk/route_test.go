package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARouteChangesOnlyWithTheMountsOnIt(t *testing.T) {
	const path, root, data = "/my data/0-1/log", "1 0 8:1 / / rw\n", `2 1 8:2 / /my\040data rw` + "\n"
	for mounts, same := range map[string]bool{
		`7 1 9:9 / /my\040data ro`:           true,
		data + `3 2 8:3 / /my\040data/0 rw`:  true,
		"":                                   false,
		`2 1 8:1 /my\040data /my\040data rw`: false,
		data + data:                          false,
		data + `3 2 8:3 / /my\040data/0-1/log rw`: false,
	} {
		if got := route(path, root+mounts) == route(path, root+data); got != same {
			t.Errorf("with %q the route is the same: %v", mounts, got)
		}
	}
}

func TestARouteFollowsLinksToAFolderThatIsYetToBeMade(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	unlinked, want := Route(link, "log"), Route(dir, "log")
	if err := errors.Join(os.Symlink(dir, link), os.Mkdir(filepath.Join(dir, "log"), 0o700)); err != nil {
		t.Fatal(err)
	}
	if got := Route(link, "log"); got != want || got == unlinked {
		t.Errorf("the route is %q, want %q", got, want)
	}
}
