package diskspace

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"meridian/internal/storage/durable"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoSpace means that a write was refused for its rank, or that the disk is full. It may be tried again.
var ErrNoSpace = errors.New("not enough disk space")

// Full reports whether an error means that there was no space: on the disk, in a quota, or for the writer's rank.
func Full(err error) bool { return refused(err) || errors.Is(err, ErrNoSpace) }

// refused reports whether the system has found no space. Only then can it help to give up some of the reserve.
func refused(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

const (
	// reserveShare is the part of a small disk that is its reserve: one eighth.
	reserveShare = 8
	// leastReserve is that of the smallest disks. The ranks are sixteenths of it, and those must hold what doesn't shrink with
	// the disk: a segment of the log is one of them, and the largest entry five.
	leastReserve = 64 << 20
	blockBytes   = 4 << 10
	// refillBytes are added to the ballast at a time, so that no write waits long for the lock.
	refillBytes = 16 << 20
	// stepBytes go from the ballast to a file at a time. They are free in between, and another program may take them.
	// What it gets of each MiB is in proportion to the step.
	stepBytes = 32 << 10
	// unbounded is an amount to which sizes can still be added.
	unbounded = math.MaxInt64 / 4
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
	// Hurry says that space is low on the disk that holds a folder.
	Hurry(dir string)
	// Idle says that nobody is waiting for the log just now.
	Idle()
}

// A Space is the disk of one replica. Its methods may be called from any goroutine.
type Space struct {
	fs         vfs.FS
	dir        string
	mounts     Mounts
	ballast    Ballast
	maxReserve int64
	step       int64 // see stepBytes
	quota      quota

	mu      sync.Mutex // held while the ballast is changed, and until the write that it made way for is done
	reserve int64
	claimed int64 // as much of the claim as the ballast has ever had

	last       atomic.Pointer[measurement]
	compaction atomic.Int64
	unflushed  atomic.Int64
	claim      atomic.Int64
	holding    atomic.Bool
}

type measurement struct {
	Usage
	free      int64 // as the ballast's file system reports it
	shown     int64 // the same of the disk that decides
	claimed   int64
	fewInodes bool // see limitByInodes
}

// New returns the space of the disk that holds dir, and takes its reserve. With a nil ballast the ranks still
// hold among this replica's writers, but other programs can take the reserve.
func New(fs vfs.FS, dir string, maxReserve int64, ballast Ballast) *Space {
	return NewMounted(fs, dir, Mounts{}, maxReserve, ballast)
}

// NewMounted is New for a folder that may have other disks mounted in it.
func NewMounted(fs vfs.FS, dir string, mounts Mounts, maxReserve int64, ballast Ballast) *Space {
	s := &Space{fs: fs, dir: dir, mounts: mounts, ballast: ballast, maxReserve: maxReserve, step: stepBytes}
	if coarse, ok := ballast.(interface{ Grain() int64 }); ok {
		s.step = max(s.step, coarse.Grain())
	}
	if ballast == nil {
		s.ballast = noBallast{}
	}
	s.holding.Store(s.look().Reserve < s.ballast.Size()) // the last life may have been replacing its state
	s.Measure()
	return s
}

type noBallast struct{}

func (noBallast) Adopt(string) bool  { return false }
func (noBallast) Size() int64        { return 0 }
func (noBallast) Resize(int64) error { return errors.ErrUnsupported }

// Usage returns what was last measured. It doesn't touch the disk.
func (s *Space) Usage() Usage { return s.last.Load().Usage }

// Unclaimed is Usage for a writer that must leave alone what has been got for a Claim.
func (s *Space) Unclaimed() Usage {
	m := s.last.Load()
	usage := m.Usage
	usage.Available -= m.claimed
	return usage
}

// FreeBytes returns the free space that was last measured, without the reserve.
func (s *Space) FreeBytes() int64 {
	m := s.last.Load()
	if m.fewInodes {
		return max(0, min(m.shown, m.Available-m.Reserve))
	}
	return m.shown
}

// ExpectCompaction sets Usage.Compaction, from the next measurement on.
func (s *Space) ExpectCompaction(bytes int64) { s.compaction.Store(bytes) }

// ExpectLog says how much the log has taken and has yet to write. That can't be refused any more, so all other writers leave it its space.
func (s *Space) ExpectLog(bytes int64) { s.unflushed.Store(bytes) }

// Hold keeps the space of all removed files, even beyond the reserve, until Release. It is for a replica that
// replaces its state, and will need that space again. New files take that space before any other.
func (s *Space) Hold() { s.holding.Store(true) }

// Release ends a hold, including the one that New begins if the ballast is larger than the reserve.
func (s *Space) Release() { s.holding.Store(false) }

// Claim has the ballast hold so much beyond the reserve, from the next measurement on, for something that can no longer be refused.
func (s *Space) Claim(bytes int64) { s.claim.Store(bytes) }

// Measure looks at the disk, after it has put whatever has become free back into the reserve.
func (s *Space) Measure() Usage {
	if fs, ok := s.fs.(Hurrier); ok && s.look().Low() {
		fs.Hurry(s.dir)
	}
	s.soundQuota()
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
	s.refillInodes()
	return s.refillLocked()
}

func (s *Space) refillLocked() bool {
	m, held := s.measure(), s.ballast.Size()
	step := min(m.Reserve+s.claim.Load()-held, m.free, refillBytes) &^ (blockBytes - 1)
	return (step > 0 || step < 0 && !s.holding.Load()) && s.noSpace(s.ballast.Resize(max(0, held+step))) == nil
}

func (s *Space) look() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.measure().Usage
}

// measure needs the lock. A disk that can't be measured counts as empty.
func (s *Space) measure() *measurement {
	m := &measurement{Usage: Usage{Available: unbounded, Reserve: s.maxReserve}, free: unbounded, shown: unbounded}
	if g, err := gaugeOf(s.fs, s.dir); err == nil {
		g.free, g.ballast = s.quota.limit(g.free, s.ballast.Size()), s.ballast.Size()
		m.free = g.free
		g, m.StateOnly = s.limiting(g)
		s.reserve = s.reserveFor(g.total)
		m.Available, m.Reserve, m.shown = g.available(), s.reserve, g.free
		s.limitByInodes(m)
	}
	s.claimed = min(max(s.claimed, s.ballast.Size()-m.Reserve), s.claim.Load())
	compaction := s.compaction.Load() // it takes first what the log can't use
	m.Compaction, m.StateOnly, m.claimed = max(0, compaction-m.StateOnly), max(0, m.StateOnly-compaction), s.claimed
	s.last.Store(m)
	return m
}

// reserveFor needs the lock. The reserve grows with its disk. It doesn't shrink with it, for then it is needed most.
func (s *Space) reserveFor(diskBytes int64) int64 {
	return min(max(s.reserve, diskBytes/reserveShare, leastReserve), s.maxReserve)
}

// Write calls write, which needs about this much space. For as long as that finds the disk full, Write gives up
// some of the reserve and calls it again. It gives up no more than it must, and only at that moment, because
// whatever has filled the disk may take all that it can get.
func (s *Space) Write(bytes int64, write func() error) error {
	err := write()
	if !refused(err) {
		return err
	}
	s.quota.note(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.releaseInode() {
		if err = write(); !refused(err) {
			return err
		}
	}
	defer s.takeBack(s.ballast.Size() - wholeBlocks(bytes))
	for release := max(bytes, blockBytes); refused(err) && s.ballast.Size() > 0; release *= 2 {
		if err := s.ballast.Resize(max(0, s.ballast.Size()-release) &^ (blockBytes - 1)); err != nil {
			return err
		}
		s.releaseInode() // another program may have taken the last
		err = write()
	}
	return s.noSpace(err)
}

// takeBack refills the ballast with whatever a write did not need, which should leave it this large. Where space is freed
// in coarse pieces there always is some, and the file system's figure for it lags.
func (s *Space) takeBack(size int64) {
	if s.step == stepBytes || size > s.ballast.Size() && s.ballast.Resize(size&^(blockBytes-1)) != nil {
		s.refillLocked()
	}
}

// An Allocator is a file that can be given space ahead of its writes.
type Allocator interface {
	Preallocate(offset, bytes int64) error
}

// Allocate gives a part of a file its space, if that may have to come from the ballast. It fails only with
// ErrNoSpace. Any other error means that the file system can't allocate ahead, or will come again with the write.
func (s *Space) Allocate(file Allocator, offset, bytes int64) error {
	tight := s.quota.near.Load() || s.holding.Load() || s.claim.Load() > 0 || s.Usage().Low()
	if !tight || !refused(file.Preallocate(offset, bytes)) {
		return nil
	}
	for end := offset + bytes; offset < end; offset += s.step {
		step := min(end-offset, s.step)
		if err := s.Write(step, func() error { return file.Preallocate(offset, step) }); errors.Is(err, ErrNoSpace) {
			return err
		}
	}
	return nil
}

// extend is Allocate for a part that has no space yet. It uses what is held beyond the reserve before what is free,
// or a replica that replaces its state would fill the disk for its neighbours.
func (s *Space) extend(file Allocator, offset, bytes int64) error {
	end := offset + bytes
	for ; offset < end && s.holding.Load() && s.spendHeld(min(end-offset, s.step)); offset += s.step {
		if err := s.Allocate(file, offset, min(end-offset, s.step)); err != nil {
			return err
		}
	}
	if offset >= end {
		return nil
	}
	return s.Allocate(file, offset, end-offset)
}

// spendHeld frees this much of what the ballast holds beyond the reserve, and reports whether it held any.
func (s *Space) spendHeld(bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	size, reserve := s.ballast.Size(), s.Usage().Reserve
	return size > reserve && s.ballast.Resize(max(size-bytes, reserve)) == nil
}

// adopt keeps a file's space for the reserve, if that lacks any. Were it freed first, another program might take it.
func (s *Space) adopt(path string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (s.holding.Load() || s.ballast.Size() < s.Usage().Reserve-blockBytes) && durable.InPlace(s.fs) == nil && s.ballast.Adopt(path)
}

// noSpace makes the system's error for a full disk an ErrNoSpace.
func (s *Space) noSpace(err error) error {
	s.quota.note(err)
	if refused(err) {
		return errors.Join(ErrNoSpace, err)
	}
	return err
}
