package keepalive

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// maxHeldBytes is how much of a body of unknown length is held, so that the head can give its length. A longer one ends with the connection.
const maxHeldBytes = 2 << 10

// A response is the state of a conn as an http.ResponseWriter. It guesses no Content-Type, and knows no status that forbids a body.
type response struct {
	header  http.Header
	status  int
	held    []byte
	begun   bool  // the head has been written
	missing int64 // of the length that it gives
	last    bool

	date       string
	dateSecond int64
}

func (r *response) begin(now time.Time) {
	clear(r.header)
	r.status, r.held, r.begun = 0, r.held[:0], false
	if now.Unix() != r.dateSecond {
		r.date, r.dateSecond = now.UTC().Format(http.TimeFormat), now.Unix()
	}
}

// Header implements http.ResponseWriter.
func (r *response) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *response) WriteHeader(status int) { r.status = cmp.Or(r.status, status) }

// Write implements http.ResponseWriter.
func (c *conn) Write(p []byte) (int, error) {
	if c.WriteHeader(http.StatusOK); !c.begun && len(c.held)+len(p) <= maxHeldBytes {
		c.held = append(c.held, p...)
		return len(p), nil
	}
	c.write.apply(c.socket.SetWriteDeadline)
	if !c.begun {
		c.writeHead(false)
	}
	c.missing -= int64(len(p))
	return c.out.Write(p)
}

// finish reports whether the connection can take another request.
func (c *conn) finish() bool {
	c.write.apply(c.socket.SetWriteDeadline)
	if !c.begun {
		c.writeHead(true)
	}
	return c.out.Flush() == nil && !c.last && c.missing == 0
}

// writeHead also writes what is held. The writer keeps any error for its next use.
func (c *conn) writeHead(whole bool) {
	length := c.header.Get("Content-Length")
	if length == "" && whole {
		length = strconv.Itoa(len(c.held))
	}
	promised, err := strconv.ParseInt(length, 10, 64)
	c.begun, c.missing = true, promised-int64(len(c.held))
	c.last = err != nil || c.unread > 0 || c.header.Get("Connection") == "close" || c.server.closing.Err() != nil
	c.WriteHeader(http.StatusOK)
	b := strconv.AppendInt(append(c.out.AvailableBuffer(), "HTTP/1.1 "...), int64(c.status), 10)
	b = append(append(append(b, ' '), http.StatusText(c.status)...), "\r\n"...)
	for name, values := range c.header {
		for _, value := range values {
			if name != "Content-Length" && name != "Connection" && !strings.ContainsAny(value, "\r\n") {
				b = appendHeader(b, name, value)
			}
		}
	}
	if b = appendHeader(b, "Date", c.date); err == nil {
		b = appendHeader(b, "Content-Length", length)
	}
	if c.last {
		b = appendHeader(b, "Connection", "close")
	}
	_, _ = c.out.Write(append(append(b, "\r\n"...), c.held...))
}

func appendHeader(b []byte, name, value string) []byte {
	return append(append(append(append(b, name...), ": "...), value...), "\r\n"...)
}
