//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// A call is one request, in terms that both systems share.
type call struct {
	do  verb
	key int
	// number, if not 0, gives the call an identity, so that it may be sent again. It counts from 1.
	number    int
	firstSent time.Time
}

type verb int

const (
	add   verb = iota // add 1 to the counter, and reply with its total
	relay             // have another service do that
	get               // reply with the total
)

// A line carries one caller's calls, one at a time.
type line interface {
	call(ctx context.Context, c call) (reply []byte, err error)
	close()
}

// A door is a way into a system. It opens the line for the given caller.
type door func(caller int) line

// A phrasing puts a call into a system's HTTP. Each header ends with CRLF.
type phrasing func(c call) (path, headers, body string)

// httpDoor spreads callers over hosts, each with an HTTP/1.1 connection of its own.
func httpDoor(hosts []string, phrase phrasing) door {
	return func(caller int) line { return &httpLine{host: hosts[caller%len(hosts)], phrase: phrase} }
}

// An httpLine does without http.Client, whose two goroutines for each connection would make the
// generator the limit, and which may resend unasked.
type httpLine struct {
	host    string
	phrase  phrasing
	conn    net.Conn
	replies *bufio.Reader
	request []byte
}

const maxReplyBytes = 4096

func (l *httpLine) call(ctx context.Context, c call) (reply []byte, err error) {
	if l.conn == nil {
		if l.conn, err = new(net.Dialer).DialContext(ctx, "tcp", l.host); err != nil {
			return nil, err
		}
		l.replies = bufio.NewReader(l.conn)
	}
	if reply, err = l.exchange(c); err != nil {
		l.close()
	}
	return reply, err
}

func (l *httpLine) exchange(c call) ([]byte, error) {
	path, headers, body := l.phrase(c)
	l.request = fmt.Appendf(l.request[:0], "POST %s HTTP/1.1\r\nHost: %s\r\n%sContent-Length: %d\r\n\r\n%s",
		path, l.host, headers, len(body), body)
	l.conn.SetDeadline(time.Now().Add(waitLimit))
	if _, err := l.conn.Write(l.request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(l.replies, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, reply)
	}
	return reply, err
}

func (l *httpLine) close() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}
