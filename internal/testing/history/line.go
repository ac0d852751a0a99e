package history

import (
	"cmp"
	"slices"
	"sync"
)

// A lineID names a sequence of calls to one callee whose order is known.
type lineID struct {
	caller   int32
	from, to int32 // the instances at both ends, where those are partitions
	cause    cause
}

// A cause is why calls were made. The generator knows the order of those with the same cause.
type cause int32

const (
	driven  cause = iota // it sent them, or their drive calls, in that order
	relayed              // each was made by a call whose position the reply gives
	probed
)

// A line checks that calls ran in the order of their ranks. Their answers may come in any order.
//
// A call that was sent after another's answer came is checked by its floor. So an answer has to be kept
// only until all calls that were in flight with it have theirs. To know when that is, time is cut into
// eras: a new one begins once no call of the last one is in flight. A line exists only while a call of
// it is in flight, and most often for that one call alone.
type line struct {
	id     lineID
	era    uint32
	flying [2]int   // by the parity of their era: this one or the last
	placed []placed // by rank
}

type placed struct {
	rank, position uint64
	era            uint32 // in which the answer came
}

var spareLines = sync.Pool{New: func() any { return new(line) }}

func newLine(id lineID) *line {
	l := spareLines.Get().(*line)
	*l = line{id: id, placed: l.placed[:0]}
	return l
}

func (l *line) enter() (era uint32) {
	l.flying[l.era%2]++
	return l.era
}

// place reports whether a call ran between its neighbours by rank, and if not, the one that it passed.
func (l *line) place(rank, position uint64) (other uint64, inOrder bool) {
	i, _ := slices.BinarySearchFunc(l.placed, rank, func(p placed, rank uint64) int { return cmp.Compare(p.rank, rank) })
	if i > 0 && l.placed[i-1].position > position {
		return l.placed[i-1].position, false
	}
	if i < len(l.placed) && l.placed[i].position < position {
		return l.placed[i].position, false
	}
	l.placed = slices.Insert(l.placed, i, placed{rank, position, l.era})
	return 0, true
}

// leave reports whether the line is now empty.
func (l *line) leave(era uint32) (empty bool) {
	l.flying[era%2]--
	if l.flying[(l.era+1)%2] == 0 {
		// All that is in flight was sent in this era, after the answers of earlier ones.
		l.placed = slices.DeleteFunc(l.placed, func(p placed) bool { return p.era != l.era })
		l.era++
	}
	return l.flying == [2]int{}
}
