package store

// A file system lets calls go first at each bulk read or write. But a page of tiny pairs is milliseconds of work between two of those.
const keysPerTurn = 64

// turns counts the keys of one loop.
type turns struct {
	give func() // or nil
	keys int
}

func (s *Store) newTurns() turns { return turns{give: s.giveTurn} }

func (t *turns) count() {
	if t.keys++; t.keys%keysPerTurn == 0 {
		t.yield()
	}
}

// yield is for a step that is worth a turn by itself.
func (t *turns) yield() {
	if t.give != nil {
		t.give()
	}
}
