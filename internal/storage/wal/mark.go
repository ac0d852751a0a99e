package wal

import (
	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/wire"
)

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
	if m == (Mark{}) || m.frame != l.disk.last || l.damaged || l.superseded != "" {
		return false
	}
	state := l.state
	state.Term, state.Vote = m.term, m.vote
	l.SetState(state)
	return true
}

// Encode is for the program that a process starts in its own place. That may be any later build, so the layout is frozen: a
// checksum, and then as varints the term, the vote, the frame's thirteen words, whether it is damaged, its link and its seal.
// Whatever more the caller has comes last, under the same checksum.
func (m Mark) Encode(more ...byte) []byte {
	b := wire.Uint(wire.Uint(nil, m.term), m.vote)
	for _, word := range m.frame.words() {
		b = wire.Uint(b, *word)
	}
	b = wire.Uint(wire.Uint(wire.Bool(b, m.frame.Damaged), m.frame.Link), m.frame.Seal)
	b = append(b, more...)
	return append(wire.Fixed(nil, xxh3.Hash(b)), b...)
}

// DecodeMark returns the zero Mark, and no more, for anything that Encode has not written.
func DecodeMark(encoded []byte) (m Mark, more []byte) {
	r := wire.Read(encoded)
	sum, body := r.Fixed(), r.Rest()
	r = wire.Read(body)
	m = Mark{term: r.Uint(), vote: r.Uint()}
	for _, word := range m.frame.words() {
		*word = r.Uint()
	}
	m.frame.Damaged, m.frame.Link, m.frame.Seal = r.Bool(), uint32(r.Uint()), uint32(r.Uint())
	if r.Err() != nil || sum != xxh3.Hash(body) {
		return Mark{}, nil
	}
	return m, r.Rest()
}
