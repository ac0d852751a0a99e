package store

import (
	"errors"
	"runtime"
)

// These say what is on the disk, whatever the machine lane has done since the last checkpoint. The simulation
// judges a replica by them.

// Changes returns a number that differs whenever the disk may have changed.
func (s *Store) Changes() uint64 { return s.ingests.Load() + s.era }

// OnDisk returns the index of the last checkpoint, or 0, and for each of some spaces whether a copy into it is complete.
func (s *Store) OnDisk(spaces []SpaceID) (index uint64, complete []bool, err error) {
	if err := s.enter(); err != nil {
		return 0, nil, err
	}
	defer s.leave()
	index, err = s.savedIndex()
	for _, sp := range spaces {
		_, progress, _, readErr := s.readProgress(arrivalKey(sp))
		complete, err = append(complete, progress.Done), errors.Join(err, readErr)
	}
	return index, complete, err
}

// LiveBytes returns about how large the tables would be if they were all compacted.
func (s *Store) LiveBytes() (bytes int64, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	it, err := s.view()
	if err != nil {
		return 0, err
	}
	const pairOverhead = 16
	for it.First(); it.Valid(); it.Next() {
		bytes += int64(len(it.Key()) + len(it.Value()) + pairOverhead)
	}
	return bytes, it.Close()
}

// keepLockstep waits until the compactions that may run have ended: see Options.Lockstep.
func (s *Store) keepLockstep() {
	for s.lockstep && s.Err() == nil && !s.compactions.keepsSlot() && !s.scheduler.isFree() {
		runtime.Gosched()
	}
}
