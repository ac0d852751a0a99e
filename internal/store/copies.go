package store

import "context"

// Own says, on the machine lane, that a space is no longer a copy that can be fetched again. It takes no more
// pages, and the next checkpoint deletes the record of its intake.
func (s *Store) Own(sp SpaceID) {
	s.owns = append(s.owns, sp)
	s.owned.add(sp)
}

// Discard erases a copy, its pairs and its record in one durable step, so that a new [Intake] can fill the space.
// It also forgets all that has been written since the last checkpoint, and supersedes every snapshot and intake.
// The machine lane must be stopped, and must start again from that checkpoint. It needs no disk space.
func (s *Store) Discard(sp SpaceID) error {
	s.life.Lock()
	defer s.life.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	if _, restoring := s.Restoring(); restoring {
		return ErrRestoring
	}
	s.rewind()
	s.fail(s.db.Excise(context.Background(), spaceRange(sp)))
	s.compactions.retry(true)
	return s.Err()
}
