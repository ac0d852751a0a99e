package gateway

import (
	"io"
	"net"
	"slices"
	"time"
)

// progressBytes is how much of a frame must cross a pipeline in each bodyTimeout. A limit for the whole frame would close a slow
// client's every pipeline at the same call, which it must resend, and nothing behind that would ever be read. With no least
// amount, a client could keep a frame's memory for ever.
const progressBytes = 32 << 10

// A progressReader reads one frame, and moves the connection's deadline as it comes.
type progressReader struct {
	conn net.Conn
	in   io.Reader // conn, through its buffer
	due  int       // bytes that must come by the deadline
}

func (r *progressReader) Read(p []byte) (int, error) {
	if r.due <= 0 {
		r.due = progressBytes
		r.conn.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	n, err := r.in.Read(p)
	r.due -= n
	return n, err
}

// rest lifts the deadline until the next frame.
func (r *progressReader) rest() {
	r.due = 0
	r.conn.SetReadDeadline(time.Time{})
}

// A progressWriter gives each progressBytes a deadline of their own.
type progressWriter struct{ conn net.Conn }

func (w progressWriter) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, progressBytes) {
		w.conn.SetWriteDeadline(time.Now().Add(bodyTimeout))
		n, err := w.conn.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
