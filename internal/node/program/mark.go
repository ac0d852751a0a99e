package program

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

// A Mark records the last order that a node has obeyed. It is on disk before the order's program first runs, so after a crash
// it says which program to start. It also permits that program to open data of any earlier formats.
type Mark struct {
	Program  Sum // empty if the node has never switched
	From, To versions.Set
}

const markPrefix, replacedPrefix = "start-", "replaced-"

func (m Mark) name() string { return fmt.Sprintf("%s%s-%v-%v", markPrefix, m.Program, m.From, m.To) }

// Mark returns the node's mark.
func (s *Store) Mark() (mark Mark, err error) {
	names, err := s.names()
	for _, name := range names {
		text, is := strings.CutPrefix(name, markPrefix)
		// There are several only if a backup has been unpacked over the folder.
		if parts := strings.Split(text, "-"); is && len(parts) == 3 && slices.Compare(versions.Parse(parts[2]), mark.To) > 0 {
			mark = Mark{Sum(parts[0]), versions.Parse(parts[1]), versions.Parse(parts[2])}
		}
	}
	return mark, err
}

// SetMark says, durably, that another program is to be started in place of the running one.
func (s *Store) SetMark(mark Mark) error {
	old, err := s.Mark()
	if err != nil {
		return err
	}
	if slices.Equal(mark.From, mark.To) {
		running, err := OwnSum()
		if err != nil {
			return err
		}
		if err := s.write(replacedPrefix+string(running), nil); err != nil {
			return err
		}
		if slices.Equal(old.To, mark.To) { // it may open whatever the last one could
			mark.From = old.From
		}
	}
	return s.replaceMark(mark)
}

func (s *Store) replaceMark(mark Mark) error {
	old, err := s.Mark()
	if err != nil {
		return err
	} else if old.Program == "" {
		return s.write(mark.name(), nil)
	}
	return topology.Rename(s.path(old.name()), s.path(mark.name()))
}

// Begin names the program for a node that has joined since the last rollout, and so has obeyed no order.
func (s *Store) Begin(sum Sum, set versions.Set) error {
	return s.replaceMark(Mark{sum, set, set})
}

// Adopt is for a program that an earlier one has started only because the data has its formats. It keeps itself, and becomes the node's.
// The node would else fall back to the earlier build with an empty disk, and could not start once the operator had replaced the file.
func (s *Store) Adopt() error {
	if mark, err := s.Mark(); err != nil || slices.Compare(mark.To, formats.Current) >= 0 {
		return err
	}
	running, err := OwnSum()
	if err == nil {
		err = s.Obtain(running)
	}
	if err != nil {
		return err
	}
	return s.Begin(running, formats.Current)
}

// Reinstate lets a program run again that a rollout has replaced with one of the same formats.
func (s *Store) Reinstate(sum Sum) error {
	if err := topology.RemoveFile(s.path(replacedPrefix + string(sum))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Choose returns the program that a starting node must run in place of this one, or "" if this one will do. It takes the
// formats that the node's data is marked with, if any.
//
// Any build with the mark's formats will do, unless a rollout has replaced it: the operator may have installed it since.
func (s *Store) Choose(data versions.Set) (path string, err error) {
	mark, err := s.Mark()
	if err != nil {
		return "", err
	}
	switch age := slices.Compare(formats.Current, mark.To); {
	case slices.Compare(data, formats.Current) > 0 && slices.Compare(data, mark.To) > 0: // it has joined since a rollout, or lost its mark
		return s.findBuild(data)
	case age == 0 && !s.replaced(mark):
		return "", nil
	case age > 0 && (data == nil || slices.Equal(data, formats.Current)):
		return "", nil
	case mark.Program == "": // it has yet to hear the order that has brought this build
		return s.findBuild(data)
	}
	if err := s.Obtain(mark.Program); err != nil {
		return "", fmt.Errorf("this node has switched to the program with SHA-256 %s (formats %v), but %w", mark.Program, mark.To, err)
	}
	return s.Path(mark.Program), nil
}

// replaced reads the running program only if some program has been replaced.
func (s *Store) replaced(mark Mark) bool {
	names, _ := s.names()
	return slices.ContainsFunc(names, func(name string) bool {
		sum, is := strings.CutPrefix(name, replacedPrefix)
		if !is || Sum(sum) == mark.Program {
			return false
		}
		running, _ := OwnSum()
		return Sum(sum) == running
	})
}

func (s *Store) findBuild(data versions.Set) (string, error) {
	places, newer := s.places(previousSuffix), slices.Compare(data, formats.Current) > 0
	if newer {
		places = s.places(NextSuffix)
	}
	candidates := slices.Clone(places)
	for _, sum := range s.kept() {
		if found, _ := Hash(s.Path(sum)); found == sum {
			candidates = append(candidates, s.Path(sum))
		}
	}
	for _, path := range candidates {
		if version, err := Inspect(path); err == nil && slices.Equal(version.Formats, data) {
			return path, nil
		}
	}
	if newer {
		return "", fmt.Errorf("%w: put a build with the formats %v at %s", ErrMissing, data, strings.Join(places, " or "))
	}
	return "", fmt.Errorf("if this node has missed a rollout, put a build with the formats %v "+
		"at %s: it runs that until it has heard the order", data, strings.Join(places, " or "))
}
