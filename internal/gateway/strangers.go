package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

const (
	// maxStreams is how many requests one connection of HTTP/2 may have open. Each takes about 20 KiB.
	maxStreams = 100
	// maxStrangeRequests bounds the open requests that no token pays for.
	maxStrangeRequests = 2048
	// maxStrangeConnections bounds the busy connections of HTTP/2 that have never shown a token. The server answers
	// malformed requests by itself, so those can only be counted by their connections.
	maxStrangeConnections = 128
	// maxNewcomers bounds all connections that have never shown a token, and leaves most descriptors to the others.
	maxNewcomers = maxOpen
)

// A lobby bounds what is held for those who have not been let in. When it is full, whoever has been there longest loses
// the connection. An honest request stays for a moment, so a flood can't keep out a load balancer's checks.
type lobby struct {
	mu     sync.Mutex
	guests list.List // of *visitor
}

func (l *lobby) enter(v *visitor, limit int) *list.Element {
	l.mu.Lock()
	place := l.guests.PushBack(v)
	var oldest *visitor
	if l.guests.Len() > limit {
		oldest = l.guests.Remove(l.guests.Front()).(*visitor)
	}
	l.mu.Unlock()
	if oldest != nil {
		hangUp(oldest.conn)
	}
	return place
}

// leave may be given nil, or a place that has been left or lost.
func (l *lobby) leave(place *list.Element) {
	if place != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.guests.Remove(place)
	}
}

// hangUp skips TLS's farewell, which could wait on a client that has stopped reading.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// A visitor is a connection.
type visitor struct {
	conn  net.Conn
	idled atomic.Bool                  // one of HTTP/2 is idle before its first request
	known atomic.Bool                  // it has shown a valid token
	place atomic.Pointer[list.Element] // among the busy ones
	since *list.Element                // its place among the newcomers
}

type visitorKey struct{}

func visitorOf(r *http.Request) *visitor { return r.Context().Value(visitorKey{}).(*visitor) }

// strangers keeps the bounds on what has no valid token, or was not let in with it. The server's timeouts do the rest.
type strangers struct {
	visitors                         sync.Map // by net.Conn
	newcomers, connections, requests lobby
}

func (s *strangers) connect(ctx context.Context, conn net.Conn) context.Context {
	v := &visitor{conn: conn}
	v.since = s.newcomers.enter(v, maxNewcomers)
	s.visitors.Store(conn, v)
	return context.WithValue(ctx, visitorKey{}, v)
}

func (s *strangers) follow(conn net.Conn, state http.ConnState) {
	found, ok := s.visitors.Load(conn)
	if !ok {
		return
	}
	v := found.(*visitor)
	s.connections.leave(v.place.Swap(nil))
	switch state {
	case http.StateIdle:
		v.idled.Store(true)
	case http.StateActive:
		if v.idled.Load() && !v.known.Load() {
			v.place.Store(s.connections.enter(v, maxStrangeConnections))
		}
	case http.StateClosed, http.StateHijacked:
		s.visitors.Delete(conn)
		s.newcomers.leave(v.since)
	}
}

// recognise notes that a request has shown a valid token.
func (s *strangers) recognise(r *http.Request) {
	if v := visitorOf(r); !v.known.Swap(true) {
		s.newcomers.leave(v.since)
		s.connections.leave(v.place.Swap(nil))
	}
}

// serve answers a request that has not been let in.
func (s *strangers) serve(w http.ResponseWriter, r *http.Request, respond func()) {
	defer s.requests.leave(s.requests.enter(visitorOf(r), maxStrangeRequests))
	respond()
	flushStream(w, r)
}

// open serves a path to anyone.
func (s *strangers) open(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, func() { serve(w, r) }) }
}

// flushStream makes a handler last as long as its response. Over HTTP/2 the server would else wait for the client after
// the handler has returned, and so uncounted.
func flushStream(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor > 1 {
		http.NewResponseController(w).Flush()
	}
}
