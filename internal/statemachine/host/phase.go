package host

import "meridian/internal/protocol/grid"

// A servicePhase says whether a service runs, or what it waits for.
type servicePhase string

const (
	running        servicePhase = grid.RevivalOver
	awaitingImport servicePhase = grid.RevivalImporting // for the pages and the digest of an export
	awaitingBackup servicePhase = grid.RevivalLoading   // it is being revived
	awaitingResume servicePhase = grid.RevivalWaiting   // it has been revived, and has all of its state
)

// A loadedState says how much a revival has brought back. It is stored.
type loadedState uint8

const (
	loadedNothing loadedState = iota // yet; or the service has never been revived
	loadedAll
	loadedPartOfImport
)

func (s *service) phase() servicePhase {
	switch {
	case !s.importing:
		return running
	case s.loaded == loadedAll:
		return awaitingResume
	case s.loaded == loadedNothing && s.shard.host.rows[s.id].Revivals > 0:
		return awaitingBackup
	}
	return awaitingImport
}

// beingRevived reports whether the service waits for a step of its revival. None of its own code runs meanwhile.
func (s *service) beingRevived() bool {
	phase := s.phase()
	return phase == awaitingBackup || phase == awaitingResume
}

// partial reports whether the service has only part of its state.
func (d *head) partial() bool { return d.importing && d.loaded != loadedAll }
