package diskspace

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoSpace means that a write was refused for its rank, or that the disk is full. It may be tried again.
var ErrNoSpace = errors.New("not enough disk space")

const (
	// reserveShare is the part of a small disk that is its reserve: one eighth.
	reserveShare = 8
	blockBytes   = 4 << 10
	// refillBytes are added to the ballast at a time, so that no write waits long for the lock.
	refillBytes = 16 << 20
)

// A Ballast holds disk space, and nothing else.
type Ballast interface {
	Size() int64
	// Resize may stop short if it fails.
	Resize(bytes int64) error
	// Adopt may take a file that is to be removed, with its space, and reports whether it did.
	Adopt(path string) bool
}

// A Hurrier is a file system that deletes and compacts slowly, for the sake of latency, unless it is told otherwise.
type Hurrier interface {
	// Hurry says that space is low.
	Hurry()
	// Idle says that nobody is waiting for the log just now.
	Idle()
}

// A Space is the disk of one replica. Its methods may be called from any goroutine.
type Space struct {
	fs         vfs.FS
	dir        string
	ballast    Ballast
	maxReserve int64

	mu      sync.Mutex // held while the ballast is changed, and until the write that it made way for is done
	reserve int64

	last       atomic.Pointer[measurement]
	compaction atomic.Int64
	holding    atomic.Bool
}

type measurement struct {
	Usage
	free int64 // as the file system reports it
}

// New returns the space of the disk that holds dir, and takes its reserve. With a nil ballast the ranks still
// hold among this replica's writers, but other programs can take the reserve.
func New(fs vfs.FS, dir string, maxReserve int64, ballast Ballast) *Space {
	s := &Space{fs: fs, dir: dir, ballast: ballast, maxReserve: maxReserve}
	if ballast == nil {
		s.ballast = noBallast{}
	}
	if disk, err := fs.GetDiskUsage(dir); err == nil { // it may have shrunk since the ballast was made
		s.reserve = min(s.ballast.Size(), int64(disk.TotalBytes/(reserveShare/2)))
	}
	s.Measure()
	return s
}

type noBallast struct{}

func (noBallast) Adopt(string) bool  { return false }
func (noBallast) Size() int64        { return 0 }
func (noBallast) Resize(int64) error { return errors.ErrUnsupported }

// Usage returns what was last measured. It doesn't touch the disk.
func (s *Space) Usage() Usage { return s.last.Load().Usage }

// FreeBytes returns the free space that was last measured, without the reserve.
func (s *Space) FreeBytes() int64 { return s.last.Load().free }

// ExpectCompaction sets Usage.Compaction, from the next measurement on.
func (s *Space) ExpectCompaction(bytes int64) { s.compaction.Store(bytes) }

// Hold says whether the space of all removed files is to be kept, even beyond the reserve. It is for a replica that
// replaces its state, and will need that space again.
func (s *Space) Hold(hold bool) { s.holding.Store(hold) }

// Measure looks at the disk, after it has put whatever has become free back into the reserve.
func (s *Space) Measure() Usage {
	if fs, ok := s.fs.(Hurrier); ok && s.look().Low() {
		fs.Hurry()
	}
	for s.refill() {
	}
	return s.Usage()
}

// Idle lets compactions catch up for a moment, since the replica has nothing else to write.
func (s *Space) Idle() {
	if fs, ok := s.fs.(Hurrier); ok {
		fs.Idle()
	}
}

// refill takes the ballast one step toward the reserve's size, and reports whether it did.
func (s *Space) refill() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, held := s.measure(), s.ballast.Size()
	step := min(m.Reserve-held, m.free, refillBytes) &^ (blockBytes - 1)
	return (step > 0 || step < 0 && !s.holding.Load()) && s.ballast.Resize(max(0, held+step)) == nil
}

func (s *Space) look() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.measure().Usage
}

// measure needs the lock. A disk that can't be measured counts as empty.
func (s *Space) measure() *measurement {
	const unbounded = math.MaxInt64 / 4 // to which sizes can be added
	m := &measurement{Usage{Available: unbounded, Reserve: s.maxReserve}, unbounded}
	if disk, err := s.fs.GetDiskUsage(s.dir); err == nil {
		m.free = int64(min(disk.AvailBytes, unbounded))
		// The reserve grows with its disk. It doesn't shrink with it, for then it is needed most.
		s.reserve = min(max(s.reserve, int64(disk.TotalBytes/reserveShare)), s.maxReserve)
		m.Usage = Usage{Available: m.free + s.ballast.Size(), Reserve: s.reserve}
	}
	m.Compaction = s.compaction.Load()
	s.last.Store(m)
	return m
}

// Write calls write, which needs about this much space. For as long as that finds the disk full, Write gives up
// some of the reserve and calls it again. It gives up no more than it must, and only at that moment, because
// whatever has filled the disk may take all that it can get.
func (s *Space) Write(bytes int64, write func() error) error {
	err := write()
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.measure()
	for release := bytes + blockBytes; errors.Is(err, syscall.ENOSPC) && s.ballast.Size() > 0; release *= 2 {
		if err := s.ballast.Resize(max(0, s.ballast.Size()-release) &^ (blockBytes - 1)); err != nil {
			return err
		}
		err = write()
	}
	return noSpace(err)
}

// adopt keeps a file's space for the reserve, if that lacks any. Were it freed first, another program might take it.
func (s *Space) adopt(path string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (s.holding.Load() || s.ballast.Size() < s.Usage().Reserve-blockBytes) && s.ballast.Adopt(path)
}

// noSpace makes the system's error for a full disk an ErrNoSpace.
func noSpace(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return errors.Join(ErrNoSpace, err)
	}
	return err
}
