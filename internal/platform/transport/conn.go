package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/platform/bulk"
)

const recordBytes = 16 << 10 // of plain text, in the largest TLS record

var (
	recordPool = sync.Pool{New: func() any { return new([recordBytes]byte) }}
	readPool   = sync.Pool{New: func() any { return new([readBytes]byte) }}
)

// A conn is one authenticated connection.
type conn struct {
	socket   *socket
	tls      *tls.Conn
	peer     topology.Member
	protocol string
	dialled  bool // by us
	decoder  decoder
	closed   atomic.Bool
	sent     *atomic.Uint64 // the transport's count of frames
	giveTurn func()         // or nil

	// What has happened since the last sweep.
	heard   atomic.Bool // bytes have come
	asked   atomic.Bool // we have written something that needs an answer
	owed    atomic.Bool // we have read something that needs one, and not written since
	carried atomic.Bool // a frame has passed, either way
	timed   atomic.Bool // we have sent a ping with the time

	echo atomic.Pointer[time.Duration] // the time in the peer's ping, less ours when it came; nil once it is answered

	// The link's lock guards these.
	attached time.Time
	writing  bool
	silent   int // sweeps since bytes came
	waiting  int // sweeps since the first write that has not been answered
	unused   int // sweeps since a frame passed
}

// begin ends the handshake.
func (c *conn) begin() {
	c.socket.buffered = true
	_ = c.socket.SetDeadline(time.Time{}) // fails only if the socket is closed, which the reader finds
}

// close makes the connection's reader and writer return. The reader then closes the socket: doing that
// here would wait for the reader, which may be our caller.
func (c *conn) close() {
	c.closed.Store(true)
	_ = c.socket.SetDeadline(time.Unix(1, 0))
}

// encrypt passes one packet through TLS to the socket. Its header shares a record with its first bytes.
func (c *conn) encrypt(p packet) error {
	record := recordPool.Get().(*[recordBytes]byte)
	defer recordPool.Put(record)
	n := copy(record[headerBytes:], p.data)
	m := copy(record[headerBytes+n:], p.rest)
	p.appendHeader(record[:0])
	if _, err := c.tls.Write(record[:headerBytes+n+m]); err != nil {
		return err
	}
	for _, part := range [][]byte{p.data[n:], p.rest[m:]} {
		for chunk := range slices.Chunk(part, writeBytes) {
			if _, err := c.tls.Write(chunk); err != nil {
				return err
			}
			if len(chunk) == writeBytes { // never so for a frame that is written inline
				if _, err := c.socket.flush(true); err != nil {
					return err
				}
				c.pause()
			}
		}
	}
	return nil
}

func (c *conn) pause() {
	if c.giveTurn != nil {
		c.giveTurn()
	}
}

// put encrypts a packet, and keeps the connection's accounts.
func (c *conn) put(p packet) error {
	c.owed.Store(false)
	if p.kind != kindPong {
		c.asked.Store(true)
	}
	if p.kind == kindFrame {
		c.carried.Store(true)
		c.sent.Add(1)
	}
	if err := c.encryptStamps(p); err != nil {
		return err
	}
	return c.encrypt(p)
}

// writeNow writes as much of a packet as the kernel takes at once. If that isn't all, write sends the rest.
func (c *conn) writeNow(p packet) (done bool, err error) {
	if !c.carries(p) {
		return true, nil
	}
	if err := c.put(p); err != nil {
		return false, err
	}
	return c.socket.flush(false)
}

// write returns when the kernel has taken all the packets.
func (c *conn) write(packets []packet) error {
	pending := 0
	for i, p := range packets {
		if !c.carries(p) {
			continue
		}
		if err := c.put(p); err != nil {
			return err
		}
		if packets[i] = (packet{}); c.decoder.bulk {
			bulk.Give(p.data)
		}
		if pending += headerBytes + p.size(); pending >= writeBytes {
			if _, err := c.socket.flush(true); err != nil {
				return err
			}
			pending = 0
		}
	}
	_, err := c.socket.flush(true)
	return err
}

// read delivers packets until the connection ends.
//
// Go's own Read tries the socket before it waits, so each frame would cost a second system call, which
// finds nothing. Inside one RawConn.Read the poller remembers whatever comes while we work, so after a
// read that didn't fill the buffer it is safe to wait first.
func (c *conn) read(deliver func(packet) error) (err error) {
	waitErr := c.socket.raw.Read(func(fd uintptr) (done bool) {
		buffer := readPool.Get().(*[readBytes]byte)
		defer readPool.Put(buffer)
		for full := true; full && err == nil; {
			var n int
			if n, err = readSome(fd, buffer[:]); n > 0 {
				c.heard.Store(true)
			}
			c.socket.in, full = buffer[:n], n == readBytes
			if failure := c.decrypt(deliver); failure != nil {
				err = failure
			} else if full {
				c.pause()
			}
		}
		c.socket.in = nil
		return err != nil
	})
	return errors.Join(err, waitErr)
}

// decrypt delivers the packets that the bytes read so far complete.
func (c *conn) decrypt(deliver func(packet) error) error {
	for !c.closed.Load() {
		p, err := c.decoder.next(c.tls)
		if err == errDry {
			if c.decoder.packet.kind != 0 { // a long frame's sender needs to hear that it is getting on
				c.owed.Store(true)
			}
			return nil
		} else if err != nil {
			return err
		}
		if p.kind != kindPong {
			c.owed.Store(true)
		}
		if p.kind == kindFrame {
			c.carried.Store(true)
		}
		if err := deliver(p); err != nil {
			return err
		}
	}
	return net.ErrClosed
}
