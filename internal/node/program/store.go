package program

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"meridian/internal/identity/topology"
)

// A Store is the folder "programs" in a node's folder, which is all that a node may write to under the shipped unit:
//
//	SUM/meridian         a program that the node has run, or may be told to
//	start-SUM-FROM-TO    the Mark
//	replaced-SUM         a program that a rollout has replaced, though it has the formats of the Mark
//	rollouts             what the node's upgrade.Agent has saved, in a topology.Reserve
//
// What decides which program starts is in the names of empty files: see formats.Mark.
type Store struct {
	folder topology.Folder

	opening sync.Mutex // Reserve and Save may both find no record

	mu     sync.Mutex
	hashed map[string]hashedFile // by path
}

// A hashedFile saves reading a program again while a group waits for it.
type hashedFile struct {
	fs.FileInfo
	sum Sum
}

const (
	// StoreFolder is in the node's.
	StoreFolder = "programs"
	fileName    = "meridian" // which is also what the process is called
	savedFile   = "rollouts"

	// NextSuffix turns the path that a node is started by into that at which it looks for a new program.
	NextSuffix = ".next"
	// previousSuffix does the same for the program that its disk still needs.
	previousSuffix = ".previous"
)

// OpenStore touches no file.
func OpenStore(folder topology.Folder) *Store {
	return &Store{folder: folder, hashed: map[string]hashedFile{}}
}

func (s *Store) path(name string) string { return filepath.Join(s.folder.Path(StoreFolder), name) }

func (s *Store) names() (names []string, err error) {
	entries, err := os.ReadDir(s.path(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (s *Store) write(name string, data []byte) error {
	if err := topology.MakeFolder(s.path("")); err != nil {
		return err
	}
	return topology.WriteFile(s.path(name), data)
}

// Path returns where a program is kept.
func (s *Store) Path(sum Sum) string { return filepath.Join(s.path(string(sum)), fileName) }

// Put keeps a program, by Copy or by Link.
func (s *Store) Put(sum Sum, source string, install func(source, path string) error) error {
	if err := errors.Join(topology.MakeFolder(s.path("")), topology.MakeFolder(s.path(string(sum)))); err != nil {
		return err
	}
	return install(source, s.Path(sum))
}

// launcher returns the path by which the node was started. Each program passes its arguments on to the next.
func launcher() string {
	path, err := exec.LookPath(os.Args[0])
	if err != nil {
		path = os.Args[0]
	}
	path, _ = filepath.Abs(path)
	return path
}

// places returns where an operator may have put a program: for all nodes of the machine, or for this one.
func (s *Store) places(suffix string) []string {
	own, _ := filepath.Abs(s.folder.Path(fileName + suffix))
	return []string{launcher() + suffix, own}
}

// ErrMissing is part of Obtain's error if the operator has yet to supply the program.
var ErrMissing = errors.New("the new program is missing")

// Obtain sees to it that Path holds the program with this sum, by copying it from wherever it is on this machine.
func (s *Store) Obtain(sum Sum) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if kept, _ := s.hash(s.Path(sum)); kept == sum {
		return nil
	}
	places, remark := s.places(NextSuffix), ""
	for i, place := range append(slices.Clone(places), launcher(), Self()) {
		switch found, err := s.hash(place); {
		case found == sum:
			if err := s.Put(sum, place, Copy); err != nil {
				return fmt.Errorf("keeping a copy of %s: %w", place, err)
			}
			if kept, err := s.hash(s.Path(sum)); kept != sum {
				return errors.Join(fmt.Errorf("the copy of %s differs from it", place), err)
			}
			return nil
		case i >= len(places) || errors.Is(err, fs.ErrNotExist):
		case err != nil:
			remark = fmt.Sprintf(" (%v)", err)
		default:
			remark = fmt.Sprintf(" (%s is another program, or a damaged copy)", place)
		}
	}
	return fmt.Errorf("%w: put it at %s%s", ErrMissing, strings.Join(places, " or "), remark)
}

func (s *Store) hash(path string) (Sum, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	} else if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a file", path)
	}
	if old, ok := s.hashed[path]; ok && os.SameFile(old.FileInfo, info) && old.Size() == info.Size() && old.ModTime().Equal(info.ModTime()) {
		return old.sum, nil
	}
	sum, err := Hash(path)
	if err == nil {
		s.hashed[path] = hashedFile{info, sum}
	}
	return sum, err
}

// kept lists the programs, sound or not.
func (s *Store) kept() (sums []Sum) {
	entries, _ := os.ReadDir(s.path(""))
	for _, entry := range entries {
		if entry.IsDir() {
			sums = append(sums, Sum(entry.Name()))
		}
	}
	return sums
}

// Prune removes the programs other than these, and the marked one.
func (s *Store) Prune(keep ...Sum) {
	mark, err := s.Mark()
	for _, sum := range s.kept() {
		if err == nil && sum != mark.Program && !slices.Contains(keep, sum) {
			_ = os.RemoveAll(s.path(string(sum))) // or the next rollout does
		}
	}
}

// Reserve sets aside the space for Save: a group that has halted can free none.
func (s *Store) Reserve() error {
	_, err := s.openRecord()
	return err
}

// Reserved reports whether that space is there, as it is once a rollout has begun.
func (s *Store) Reserved() bool {
	_, err := s.record().Read()
	return err == nil
}

const (
	recordBytes = 512 << 10 // for all the rollouts that an agent remembers, of the largest grid
	recordEnd   = "\n"      // follows the record, which may end with a zero
)

func (s *Store) record() *topology.Reserve {
	return &topology.Reserve{Path: s.path(savedFile), SlotBytes: recordBytes}
}

// openRecord makes the file if there is none that it can read.
func (s *Store) openRecord() (*topology.Reserve, error) {
	s.opening.Lock()
	defer s.opening.Unlock()
	record := s.record()
	if _, err := record.Read(); err == nil {
		return record, nil
	}
	return record, errors.Join(topology.MakeFolder(s.path("")), record.Create())
}

// Save is upgrade.Config's.
func (s *Store) Save(data []byte) error {
	record, err := s.openRecord()
	if err != nil {
		return err
	}
	return record.Write(append(slices.Clip(data), recordEnd...))
}

// Saved returns what Save was last given. If that is damaged, it returns the one before, or nil.
func (s *Store) Saved() []byte {
	data, _ := s.record().Read()
	return bytes.TrimSuffix(data, []byte(recordEnd))
}
