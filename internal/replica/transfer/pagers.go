package transfer

import (
	"time"

	"meridian/internal/storage/store"
)

// A pager keeps the tables open from which one window's next page will be read.
type pager struct {
	store.Pager
	usedAt time.Duration
}

// readStripe gives the next page of a window of a first round.
func (s *Server) readStripe(f *fetch, space store.SpaceID, u *store.Unwritten) (store.Page, error) {
	p, kept := s.pagers[f.nonce]
	if !kept {
		p = &pager{Pager: store.Pager{Store: s.Store}}
	}
	p.Unwritten = u
	page, err := p.ReadStripe(space, f.from, f.end, f.maxBytes)
	switch p.usedAt = s.World.Elapsed(); {
	case !p.IsOpen():
		delete(s.pagers, f.nonce)
	case kept:
	case s.Limits.MaxPagers.Reached(len(s.pagers)):
		p.Close()
	default:
		if s.pagers == nil {
			s.pagers = map[uint64]*pager{}
			s.Lane.After(s.Limits.FetchTimeout.Get(), s.closeIdlePagers)
		}
		s.pagers[f.nonce] = p
	}
	return page, err
}

// closeIdlePagers runs now and then for as long as there is a map of them. A receiver doesn't say when it gives up a window.
func (s *Server) closeIdlePagers() {
	for nonce, p := range s.pagers {
		if s.Limits.FetchTimeout.Reached(s.World.Elapsed() - p.usedAt) {
			p.Close()
			delete(s.pagers, nonce)
		}
	}
	if len(s.pagers) == 0 {
		s.pagers = nil
	} else {
		s.Lane.After(s.Limits.FetchTimeout.Get(), s.closeIdlePagers)
	}
}
