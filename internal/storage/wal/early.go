package wal

// An EarlyReader is given committed entries while [Open] is still reading the rest of the log, so that a replay
// can run at the same time as the disk does.
//
// Each frame describes the whole log as of its flush, and a crash could have made it the last one. So entries that are
// committed according to a prefix of the chain are committed, whatever follows that prefix, and even if that is damaged.
type EarlyReader struct {
	// After is the index that the first entry must follow.
	After uint64
	// Take is called on Open's goroutine with the next entries, which it may keep, and a term by which they were
	// committed. It returns whether it wants more. It need not be given all committed entries, or any.
	Take func(entries []Entry, term uint64) (more bool)
}

// An earlyFeed follows the chain from its oldest frame on behalf of an EarlyReader.
type earlyFeed struct {
	EarlyReader         // After rises with each entry taken, and Take is nil once the feed has ended
	oldest, next uint64 // the numbers of the chain's first frame and of the one that is due; 0 until they are known
	link         uint32 // that the one that is due must have
	pending      []Entry
}

// add takes the frames of one file, which has these contents.
func (e *earlyFeed) add(frames []*frame, contents []byte) {
	for _, f := range frames {
		if e.Take != nil && f.Number == e.next && (f.Number == e.oldest || f.Previous == f.Number-1 && f.Link == e.link) {
			e.next, e.link = e.next+1, f.Seal
			e.append(f, contents)
			e.deliver(f.State)
		}
	}
}

// append makes pending what the log held beyond After once the frame was written, if the chain reaches back that far.
func (e *earlyFeed) append(f *frame, contents []byte) {
	if len(f.slots) == 0 || f.FirstIndex > e.After+1+uint64(len(e.pending)) {
		return
	}
	e.pending = e.pending[:max(f.FirstIndex, e.After+1)-e.After-1]
	for i, s := range f.slots {
		if index := f.FirstIndex + uint64(i); index > e.After {
			from, to := f.offset+s.offset+entryHeaderBytes, f.offset+s.offset+s.size
			e.pending = append(e.pending, Entry{Index: index, Term: s.term, Data: contents[from:to:to]})
		}
	}
}

func (e *earlyFeed) deliver(state State) {
	n := min(max(state.Commit, e.After)-e.After, uint64(len(e.pending)))
	if n == 0 {
		return
	}
	committed := e.pending[:n:n]
	e.After, e.pending = e.After+n, e.pending[n:]
	if !e.Take(committed, state.Term) {
		e.Take, e.pending = nil, nil
	}
}
