package program

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

func TestTheMarkSaysWhichProgramStarts(t *testing.T) {
	older, same, newer := versions.Set{1}, formats.Current, versions.Set{999}
	for name, c := range map[string]struct {
		from, to, data versions.Set
		wantMarked     bool
	}{
		"this build has been left":               {same, newer, same, true},
		"and its disk emptied":                   {same, newer, nil, true},
		"this build has been replaced":           {same, same, same, true},
		"another with these formats was ordered": {older, same, older, false},
		"the node has missed this build's order": {older, versions.Set{2}, versions.Set{2}, true},
		"and has no data":                        {older, versions.Set{2}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, source := OpenStore(topology.Folder(t.TempDir())), filepath.Join(t.TempDir(), "program")
			os.WriteFile(source, []byte("a program"), 0o700)
			sum, _ := Hash(source)
			if s.Put(sum, source, Copy) != nil || s.SetMark(Mark{sum, c.from, c.to}) != nil {
				t.Fatal("can't write the store")
			}
			if path, err := s.Choose(c.data); err != nil || (path == s.Path(sum)) != c.wantMarked {
				t.Fatalf("chose %q: %v", path, err)
			}
			os.WriteFile(s.Path(sum), []byte("a damaged program"), 0o700)
			if path, err := s.Choose(c.data); path != "" || c.wantMarked && !strings.Contains(err.Error(), "meridian.next") {
				t.Errorf("with the marked program damaged, chose %q: %v", path, err)
			}
		})
	}
}

func TestAHandoverIsOnlyForTheProcessThatWasGivenIt(t *testing.T) {
	_, text, _ := strings.Cut(Handover{Memory: []byte("votes")}.encode(nil, false), "=")
	t.Setenv(handoverVariable, text)
	if first, second := Inherit(), Inherit(); string(first.Memory) != "votes" || second.Memory != nil {
		t.Errorf("got %q, and then %q", first.Memory, second.Memory)
	}
	t.Setenv(handoverVariable, strings.Replace(text, `"from":`, `"from":1`, 1))
	if copied := Inherit(); copied.Memory != nil {
		t.Error("it has taken another process's memory")
	}
}

// The nodes of a group that is added after a rollout have no mark, and their machines may still start the old program.
func TestNewerDataStartsTheProgramBesideThisOne(t *testing.T) {
	folder, newer := topology.Folder(t.TempDir()), versions.Set{999}
	s, next := OpenStore(folder), folder.Path(fileName+NextSuffix)
	if path, err := s.Choose(newer); err == nil || !strings.Contains(err.Error(), next) {
		t.Errorf("without that program, chose %q: %v", path, err)
	}
	if err := os.WriteFile(next, []byte("#!/bin/sh\necho '{\"formats\": [999]}'\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	if path, err := s.Choose(newer); path != next {
		t.Errorf("chose %q: %v", path, err)
	}
}

// A gateway's owner may be killed before its stand-in has read the handover.
func TestAnOrphanKeepsTheSocketsThatItWasHanded(t *testing.T) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	syscall.Close(pair[0])
	inherit := func() *os.File {
		_, text, _ := strings.Cut(Handover{}.encode(map[string]int{FileOwner: pair[1]}, true), "=") // from one that is not our parent
		t.Setenv(handoverVariable, text)
		return Inherit().Files[FileOwner]
	}
	owner := inherit()
	if owner == nil {
		t.Fatal("it would start as a whole node")
	}
	if owner.Close(); inherit() != nil {
		t.Error("it has taken a handover whose socket it doesn't have")
	}
}

func TestAProgramThatOnlyTheDataHasChosenBecomesTheNodes(t *testing.T) {
	s := OpenStore(topology.Folder(t.TempDir()))
	if err := s.Adopt(); err != nil {
		t.Fatal(err)
	}
	running, _ := OwnSum()
	kept, _ := Hash(s.Path(running))
	if mark, _ := s.Mark(); mark.Program != running || kept != running || mark.To.String() != formats.Current.String() {
		t.Errorf("the mark is %v, and the copy %q", mark, kept)
	}
}
