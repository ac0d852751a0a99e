package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// errDry tells TLS that no more bytes have come. Being temporary, it leaves the session whole.
var errDry error = os.ErrDeadlineExceeded

var outPool = sync.Pool{New: func() any { return new([]byte) }}

// A socket lies under TLS. After the handshake TLS only reads and writes its buffers, and never blocks,
// so that the transport decides when to make a system call, and whether to wait.
type socket struct {
	*net.TCPConn
	raw      syscall.RawConn
	buffered bool

	in []byte // read and not yet decrypted

	mu  sync.Mutex // TLS also writes from the reader's goroutine, to send an alert
	out *[]byte    // encrypted, and not yet taken by flush

	// The writer's own.
	flushing *[]byte
	flushed  int
	wait     bool
	failure  error
	writeOut func(fd uintptr) bool // kept, to save an allocation for each frame
}

func (s *socket) Read(b []byte) (int, error) {
	if !s.buffered {
		return s.TCPConn.Read(b)
	}
	if len(s.in) == 0 {
		return 0, errDry
	}
	n := copy(b, s.in)
	s.in = s.in[n:]
	return n, nil
}

func (s *socket) Write(b []byte) (int, error) {
	if !s.buffered {
		return s.TCPConn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = outPool.Get().(*[]byte)
	}
	*s.out = append(*s.out, b...)
	return len(b), nil
}

// flush gives the kernel what has been written, and reports whether it took all. If wait is set, it does.
func (s *socket) flush(wait bool) (done bool, err error) {
	if s.writeOut == nil {
		s.writeOut = s.writeSome
	}
	for s.wait = wait; ; {
		if s.flushing == nil {
			s.mu.Lock()
			s.flushing, s.flushed, s.out = s.out, 0, nil
			s.mu.Unlock()
		}
		if s.flushing == nil {
			return true, nil
		}
		if err := s.raw.Write(s.writeOut); err != nil {
			return false, err
		}
		if s.failure != nil || s.flushed < len(*s.flushing) {
			return false, s.failure
		}
		*s.flushing = (*s.flushing)[:0]
		outPool.Put(s.flushing)
		s.flushing = nil
	}
}

func (s *socket) writeSome(fd uintptr) (done bool) {
	for s.flushed < len(*s.flushing) {
		switch n, err := systemWrite(fd, (*s.flushing)[s.flushed:]); err {
		case nil:
			s.flushed += n
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !s.wait
		default:
			s.failure = err
			return true
		}
	}
	return true
}

// readSome returns no bytes and no error if none have come.
func readSome(fd uintptr, b []byte) (int, error) {
	for {
		switch n, err := systemRead(fd, b); {
		case err == syscall.EINTR:
		case err == syscall.EAGAIN:
			return 0, nil
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
}
