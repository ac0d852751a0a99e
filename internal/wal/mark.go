package wal

// A Mark is what a process remembers of a log that it closes. Unlike all that is on the disk, it can't be rolled back.
// The zero Mark matches no log.
type Mark struct {
	frame      header // the last that is durable
	term, vote uint64 // flushed or not
}

// Mark must be called before Close, once no lane is using the log. After a flush has failed nobody knows what the
// disk holds, so the result is then zero.
func (l *Log) Mark() Mark {
	if l.disk.failure != nil {
		return Mark{}
	}
	return Mark{l.disk.last, l.state.Term, l.state.Vote}
}

// Resume reports whether a log that has just been opened is whole, and ends with the same frame as when it was marked.
// If so, it takes back the term and vote that it had then, so that it lacks only entries that were never flushed.
func (l *Log) Resume(m Mark) bool {
	if m == (Mark{}) || m.frame != l.disk.last || l.damaged {
		return false
	}
	state := l.state
	state.Term, state.Vote = m.term, m.vote
	l.SetState(state)
	return true
}
