package router

// A list is a doubly linked list of calls. The links are in the calls, one for each kind of list.
type list struct{ first, last *call }

type link struct{ prev, next *call }

type listKind int

const (
	byArrival listKind = iota // all of a service's calls
	bySending                 // those of them that are flying, or those that are eraless
	byTimer                   // those in one slot of the timers
	listKinds
)

// insert puts a call before another or, if that is nil, at the end.
func (l *list) insert(kind listKind, c, next *call) {
	prev := l.last
	if next == nil {
		l.last = c
	} else {
		prev, next.links[kind].prev = next.links[kind].prev, c
	}
	if c.links[kind] = (link{prev, next}); prev == nil {
		l.first = c
	} else {
		prev.links[kind].next = c
	}
}

func (l *list) remove(kind listKind, c *call) {
	at := c.links[kind]
	if at.prev == nil {
		l.first = at.next
	} else {
		at.prev.links[kind].next = at.next
	}
	if at.next == nil {
		l.last = at.prev
	} else {
		at.next.links[kind].prev = at.prev
	}
}
