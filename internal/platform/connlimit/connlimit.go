// Package connlimit keeps the connections to a port from using up the process's files, which its disk and its peers need.
//
// To stop accepting at a limit would let idle connections keep everyone else out. So a new connection takes the place
// of the one that has been idle longest.
package connlimit

import (
	"container/list"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

// Each port's share of the files, in sixteenths. A node has the first, and one of the others.
const (
	PeersShare   = 2 // only handshakes count: a peer that has been let in has one connection for each channel
	AdminShare   = 1
	ClientsShare = 10
)

// Files returns a share of the files that this process may have open.
func Files(sixteenths int) int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for a bad argument
	return max(1, int(min(limit.Cur, 1<<24))*sixteenths/16)
}

// A State says how readily a connection is closed for another.
type State int

const (
	Unknown State = iota // it has shown no right to be there
	Idle                 // it has, and waits for its next request
	Busy                 // it is never closed
	states
)

const (
	// unknownShare is the part of a pool that newcomers may take from idle connections, so that they don't close each other.
	unknownShare = 4
	// A connection has a moment to speak before it is closed. A larger pool gives longer, since more may be ahead of it.
	gracePerSlot, longestGrace = time.Millisecond, 500 * time.Millisecond
	gracePoll                  = 5 * time.Millisecond
)

// A Pool bounds the connections of one port.
type Pool struct {
	limit int

	mu    sync.Mutex
	slots [states]list.List // of *Slot, by the time at which each came into the state
}

// A Slot is one connection's place.
type Slot struct {
	pool  *Pool
	conn  io.Closer
	state State
	since time.Time
	place *list.Element // nil once it is released
}

// NewPool returns a pool for so many connections.
func NewPool(limit int) *Pool { return &Pool{limit: limit} }

// Add counts a new connection as Unknown. In a full pool it closes another, for which it may wait a moment. If all are
// busy, it closes the new one.
func (p *Pool) Add(conn io.Closer) *Slot {
	s := &Slot{pool: p, conn: conn}
	victim, ok := p.admit(s)
	for ; !ok; victim, ok = p.admit(s) {
		time.Sleep(gracePoll)
	}
	if victim != nil {
		victim.conn.Close()
	}
	return s
}

func (p *Pool) admit(s *Slot) (victim *Slot, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unknown, idle := &p.slots[Unknown], &p.slots[Idle]
	if unknown.Len()+idle.Len()+p.slots[Busy].Len() >= p.limit {
		from := unknown
		if idle.Len() > 0 && unknown.Len() <= p.limit/unknownShare {
			from = idle
		}
		if from.Len() == 0 {
			return s, true
		}
		victim = from.Front().Value.(*Slot)
		if time.Since(victim.since) < min(time.Duration(from.Len())*gracePerSlot, longestGrace) {
			return nil, false
		}
		victim.remove()
	}
	s.enter(Unknown)
	return victim, true
}

func (s *Slot) enter(state State) {
	s.state, s.since, s.place = state, time.Now(), s.pool.slots[state].PushBack(s)
}

func (s *Slot) remove() {
	if s.place != nil {
		s.pool.slots[s.state].Remove(s.place)
		s.place = nil
	}
}

// Set does nothing to a slot that has been released.
func (s *Slot) Set(state State) {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.place != nil && s.state != state {
		s.remove()
		s.enter(state)
	}
}

// Release stops counting the connection. It may be called more than once.
func (s *Slot) Release() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.remove()
}

// Bound limits the connections of a server that is open to anyone. None counts as busy, since anyone can keep a request open.
func Bound(server *http.Server, limit int) {
	pool := NewPool(limit)
	var slots sync.Map
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch slot, _ := slots.Load(conn); state {
		case http.StateNew:
			slots.Store(conn, pool.Add(conn))
		case http.StateActive:
			slot.(*Slot).Set(Busy) // for a moment, which puts it last among the idle
			slot.(*Slot).Set(Idle)
		case http.StateClosed, http.StateHijacked:
			slot.(*Slot).Release()
			slots.Delete(conn)
		}
	}
}
