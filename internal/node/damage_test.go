package node

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"

	"meridian/internal/identity/topology"
	"meridian/internal/identity/topology/fliptest"
	"meridian/internal/protocol/grid"
)

var founders = []topology.Member{member(0, 1, "a:1"), member(1, 1, "b:1"), member(2, 1, "c:1")}

// openFirst opens the directory of the first of the founders.
func openFirst(folder topology.Folder) (*directory, error) {
	d, err := openDirectory(folder, founders, founders[0], slog.New(slog.DiscardHandler))
	if d != nil {
		d.changed, d.replaced = func() {}, func(error) {}
	}
	return d, err
}

func TestADamagedListOfPeersIsNeitherBelievedNorFatal(t *testing.T) {
	folder := topology.Folder(t.TempDir())
	own, stranger := member(2, 2, "d:1"), topology.Member{Node: topology.Name{Group: 1}, Generation: 2, Address: "e:1"}
	d, _ := openFirst(folder)
	if err := d.Learn(own, stranger); err != nil {
		t.Fatal(err)
	}
	fliptest.EachBit(t, folder.Path(topology.PeersFile), func() {
		d, err := openFirst(folder)
		if err != nil {
			t.Fatalf("the node doesn't start: %v", err)
		}
		if told := d.Replacements(0); !slices.Equal(told, []topology.Member{own}) {
			t.Fatalf("it would tell its group of %v", told)
		}
		for _, m := range *d.members.Load() {
			if m != own && m != stranger && !slices.Contains(founders, m) {
				t.Fatalf("it believes in %v", m)
			}
		}
	})
}

func TestEitherFileOfPeersKeepsAReplacedNodeOut(t *testing.T) {
	for _, name := range []string{topology.PeersFile, topology.PeersReserveFile} {
		folder := topology.Folder(t.TempDir())
		d, _ := openFirst(folder)
		// A folder in a file's place can be neither read nor written.
		if err := errors.Join(d.Learn(member(0, 2, "d:1")), os.Remove(folder.Path(name)), os.Mkdir(folder.Path(name), 0o700)); err != nil {
			t.Fatal(err)
		}
		if _, err := openFirst(folder); !errors.Is(err, errReplaced) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func TestALostFileOfPeersIsMadeAgainFromTheOther(t *testing.T) {
	folder, own := topology.Folder(t.TempDir()), member(2, 2, "d:1")
	d, _ := openFirst(folder)
	if err := d.Learn(own); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{topology.PeersFile, topology.PeersReserveFile, topology.PeersFile} {
		if err := os.WriteFile(folder.Path(name), []byte("junk"), 0o600); err != nil {
			t.Fatal(err)
		}
		d, err := openFirst(folder)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := d.Find(own.ID()); got != own || d.Learn(founders[1]) != nil {
			t.Fatalf("without %s it knows %v", name, got)
		}
	}
}

func TestADamagedListOfRetiredGroupsRetiresNoOther(t *testing.T) {
	folder, log := topology.Folder(t.TempDir()), slog.New(slog.DiscardHandler)
	retired := []grid.GroupID{1, 12}
	openRetirees(folder, log).add(retired)
	if got := openRetirees(folder, log).all(); !slices.Equal(got, retired) {
		t.Fatalf("after a restart: %v", got)
	}
	fliptest.EachBit(t, folder.Path(topology.RetiredGroupsFile), func() {
		if got := openRetirees(folder, log).all(); len(got) > 0 && !slices.Equal(got, retired) {
			t.Fatalf("it takes %v for retired", got)
		}
	})
}
