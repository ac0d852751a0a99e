package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"meridian/internal/storage/store"
)

// adoptable are the endings of the files that nobody reads once they have been removed.
var adoptable = []string{".sst", ".staged", ".segment", store.IncrementSuffix, store.HistorySuffix, store.FetchedSuffix}

// minAdoptBytes bounds the number of files.
const minAdoptBytes = 64 << 10

// A Ballast is a folder of numbered files that only hold space. It implements diskspace.Ballast. One goroutine at
// a time may use it.
type Ballast struct {
	dir    string
	files  []ballastFile // by number; only the last is ever resized
	size   int64
	grain  int64
	inodes int64 // see HoldInodes
}

type ballastFile struct {
	number uint64
	size   int64
}

// OpenBallast opens or creates the folder, and keeps whatever space it holds.
func OpenBallast(dir string) (*Ballast, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	b := &Ballast{dir: dir, grain: grainOf(dir)}
	for _, number := range numbers {
		b.add(number)
	}
	b.countInodes()
	return b, nil
}

func (b *Ballast) path(number uint64) string {
	return filepath.Join(b.dir, strconv.FormatUint(number, 10))
}

// add counts a file, if it is there.
func (b *Ballast) add(number uint64) {
	if info, err := os.Stat(b.path(number)); err == nil {
		b.files, b.size = append(b.files, ballastFile{number, info.Size()}), b.size+info.Size()
	}
}

// takeLast stops counting the last file, and returns it. If there is none, it returns the first, empty.
func (b *Ballast) takeLast() (last ballastFile) {
	if n := len(b.files); n > 0 {
		last, b.files = b.files[n-1], b.files[:n-1]
		b.size -= last.size
	}
	return last
}

// Size returns the space that the files hold.
func (b *Ballast) Size() int64 { return b.size }

// Grain returns the size of the pieces in which space is freed, or 0.
func (b *Ballast) Grain() int64 { return b.grain }

// Resize takes or frees space. It may free up to a grain more.
func (b *Ballast) Resize(bytes int64) (err error) {
	if bytes > b.size {
		last := b.takeLast()
		defer b.add(last.number)
		return allocate(b.path(last.number), last.size, bytes-b.size, b.grain)
	}
	for b.size > bytes && err == nil {
		last := b.takeLast()
		if keep := (bytes - b.size) / max(b.grain, 1) * max(b.grain, 1); keep > 0 {
			err = os.Truncate(b.path(last.number), keep)
		} else {
			err = os.Remove(b.path(last.number))
		}
		b.add(last.number)
	}
	return err
}

// Adopt moves a file that is to be removed into the ballast, and reports whether it did.
func (b *Ballast) Adopt(path string) bool {
	number := uint64(0)
	if n := len(b.files); n > 0 {
		number = b.files[n-1].number + 1
	}
	size, alone := sizeIfAlone(path)
	if !alone || size < minAdoptBytes || !slices.Contains(adoptable, filepath.Ext(path)) || os.Rename(path, b.path(number)) != nil {
		return false
	}
	var stat syscall.Stat_t
	if syscall.Stat(b.path(number), &stat) == nil && stat.Blocks*512 > size {
		_ = os.Truncate(b.path(number), stat.Blocks*512) // or what was allocated past its end goes uncounted
	}
	b.add(number)
	return true
}

// allocate ends an extent at each multiple of the grain.
func allocate(path string, from, to, grain int64) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for end := to; from < to && err == nil; from = end {
		if grain > 0 {
			end = min(to, (from/grain+1)*grain)
		}
		err = fallocate(file, from, end-from)
	}
	return errors.Join(err, file.Close())
}
