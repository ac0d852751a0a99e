// Package pipeline is the protocol between the Go client and a gateway: many calls in flight on one
// connection, batched into frames, and answered in any order. docs/http.md describes it for implementers.
//
// It begins as an HTTP/1.1 request, so that it shares the gateway's port, certificate and tokens. After the
// upgrade each side sends frames: a length, a checksum, and records. The client's records are Calls and the
// gateway's are Outcomes. An empty frame is a heartbeat.
package pipeline

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"time"
	"unicode/utf8"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/wire"
)

const (
	// Path is where a gateway takes the upgrade.
	Path = "/v1/pipeline"
	// Protocol is the value of the Upgrade header. Its number is the version of all that follows.
	Protocol = "meridian-pipeline/2"
	// ErasHeader is in the answer to the upgrade, if the gateway takes calls that have eras.
	ErasHeader = "Meridian-Eras"
	// EraQuestionsHeader is there if it also answers questions for them: see Call.AsksForEra.
	EraQuestionsHeader = "Meridian-Era-Questions"
	// DoubtsHeader is there if it takes calls that are marked as in doubt.
	DoubtsHeader = "Meridian-Doubts"
	// QueriesHeader is there if it takes queries.
	QueriesHeader = "Meridian-Queries"
	// RateHeader is there if the token has a rate, and gives it. Pings don't count toward that rate.
	RateHeader = "Meridian-Rate"
	// Heartbeat is the longest that a gateway stays silent.
	Heartbeat = 200 * time.Millisecond

	// TagBits is the width of a tag.
	TagBits = 48
	// MaxSessionBytes bounds the name of a session.
	MaxSessionBytes = 128
	// MaxTimeout bounds how long a gateway works on one call that its service has not taken. It ends before the call is too old to run.
	MaxTimeout = 3 * time.Minute
	// MaxDeferredTimeout bounds how long it waits for a deferred reply. A service's time may run a sixteenth slow.
	MaxDeferredTimeout = grid.MaxReplyTimeout + 10*time.Minute
	// MaxStamp is the last millisecond that a grid.Time can hold with room to spare: in the year 2200.
	MaxStamp = 7_258_118_400_000

	hasEra        = 1 << TagBits // is added to the tag of a record in which an era follows the tag
	inDoubt       = 2 << TagBits // is added to the tag of a call that is
	isQuery       = 4 << TagBits // is added to the tag of one
	headerBytes   = 8
	frameBytes    = 128 << 10                        // at which a frame is closed
	maxFrameBytes = frameBytes + 2*grid.MaxBodyBytes // so a call that is a little too large gets an answer
)

// These deadlines withdraw a call, which then gets its number's outcome, or else uses that number up with a reject.
const (
	Withdrawal        = uint64(time.Duration(grid.Withdrawn) / time.Millisecond)
	AwaitedWithdrawal = Withdrawal + 1 // is merely long past, and so leaves a deferred reply open
)

// ErrDamaged means that a frame was too long or failed its checksum. The connection can't go on.
var ErrDamaged = errors.New("damaged frame")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Call is one attempt, from a client.
type Call struct {
	Tag       uint64 // the client's name for the attempt
	Address   []byte
	Method    []byte
	Session   []byte
	Number    uint64
	Received  uint64 // the client has the outcomes up to this number, and won't ask again
	FirstSent uint64 // in milliseconds since 1970
	Timeout   uint64 // in milliseconds; 0 is the gateway's default
	Patience  uint64 // in milliseconds: how long the client will go on resending, if that is longer than Timeout
	Deadline  uint64 // in milliseconds since 1970: if it has not begun by then, it gets a reject; 0 is none
	Body      []byte

	UsesEras bool     // the client wants to be told eras, and understands outcome.StaleEra
	Era      grid.Era // that the service had last given it when the call was first sent, or 0

	InDoubt bool // an earlier attempt may have run, so a refusal would tell the client nothing
	Query   bool // it is for a read-only handler, and only its address, method, timeout and body count
}

// IsAck reports whether c is no call, but only acknowledges the outcomes up to its own number. It has no method and no
// stamp, so it can never run. Its outcome is Expired once the service has dropped them all.
func (c *Call) IsAck() bool {
	return c.Received == c.Number && len(c.Method)+len(c.Body) == 0 && c.FirstSent == 0 && !c.AsksForEra()
}

// AsksForEra reports whether c is no call, but only asks which era a first call to its address is to carry. Its outcome is Replied, with
// that era, or else the refusal that such a call would get.
func (c *Call) AsksForEra() bool {
	return c.UsesEras && len(c.Address) > 0 && len(c.Method)+len(c.Session)+len(c.Body) == 0
}

// IsUpkeep reports whether c is an acknowledgement or a question, neither of which counts as a call.
func (c *Call) IsUpkeep() bool { return c.IsAck() || c.AsksForEra() }

// IsWithdrawal reports whether c's deadline withdraws it, so that it can run no handler.
func (c *Call) IsWithdrawal() bool {
	return c.Deadline == Withdrawal || c.Deadline == AwaitedWithdrawal
}

// IsPing reports whether c is no call, but only asks for an answer, which shows that the gateway has read all before it.
func (c *Call) IsPing() bool { return len(c.Address)+len(c.Method)+len(c.Session)+len(c.Body) == 0 }

func appendTag(b []byte, tag uint64, withEra bool, era grid.Era) []byte {
	if !withEra {
		return wire.Uint(b, tag)
	}
	return wire.Uint(wire.Uint(b, tag|hasEra), era)
}

func readTag(r *wire.Reader) (tag uint64, withEra bool, era grid.Era) {
	if tag = r.Uint(); tag&hasEra == 0 {
		return tag, false, 0
	}
	return tag &^ hasEra, true, grid.Era(r.Uint())
}

// Append encodes c.
func (c *Call) Append(b []byte) []byte {
	tag := c.Tag
	if c.InDoubt {
		tag |= inDoubt
	}
	if c.Query {
		tag |= isQuery
	}
	b = appendTag(b, tag, c.UsesEras, c.Era)
	b = wire.Bytes(wire.Bytes(wire.Bytes(b, c.Address), c.Method), c.Session)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, c.Number), c.Received), c.FirstSent), c.Timeout)
	return wire.Bytes(wire.Uint(wire.Uint(b, c.Patience), c.Deadline), c.Body)
}

// Read takes the next Call from r.
func (c *Call) Read(r *wire.Reader) {
	c.Tag, c.UsesEras, c.Era = readTag(r)
	c.Tag, c.InDoubt, c.Query = c.Tag&^(inDoubt|isQuery), c.Tag&inDoubt != 0, c.Tag&isQuery != 0
	c.Address, c.Method, c.Session = r.Bytes(), r.Bytes(), r.Bytes()
	c.Number, c.Received, c.FirstSent, c.Timeout = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	c.Patience, c.Deadline, c.Body = r.Uint(), r.Uint(), r.Bytes()
	if c.Tag>>TagBits != 0 {
		r.Fail()
	}
}

// Duration converts a number of milliseconds, up to MaxTimeout.
func Duration(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, uint64(MaxTimeout.Milliseconds()))) * time.Millisecond
}

// DeferredTimeout returns for how long a gateway waits if the call's reply is deferred.
func (c *Call) DeferredTimeout() time.Duration {
	return time.Duration(min(c.Timeout, uint64(MaxDeferredTimeout.Milliseconds()))) * time.Millisecond
}

// CheckTarget says what is wrong with a call's address, method or size, if anything is.
func CheckTarget(address, method []byte, bodyBytes int) (code outcome.Code, detail string) {
	name, key, isInstance := grid.CutInstance(address)
	switch {
	case isInstance && grid.CheckKey(key) != nil:
		return outcome.Malformed, grid.CheckKey(key).Error()
	case len(name) == 0 || len(name) > grid.MaxAddressBytes || !utf8.Valid(name):
		return outcome.Malformed, fmt.Sprintf("an address is text of 1 to %d bytes", grid.MaxAddressBytes)
	case len(method) == 0 || len(method) > grid.MaxMethodBytes || !utf8.Valid(method):
		return outcome.Malformed, fmt.Sprintf("a method is text of 1 to %d bytes", grid.MaxMethodBytes)
	case bodyBytes > grid.MaxBodyBytes:
		return outcome.TooLarge, fmt.Sprintf("a call's body is at most %d bytes", grid.MaxBodyBytes)
	}
	return 0, ""
}

// CheckIdentity says what is wrong with c's session, numbers or stamp, if anything is.
func (c *Call) CheckIdentity() (code outcome.Code, detail string) {
	switch {
	case len(c.Session) == 0 || len(c.Session) > MaxSessionBytes:
		return outcome.Malformed, fmt.Sprintf("a session's name has 1 to %d bytes", MaxSessionBytes)
	case c.Number == 0 || c.Number >= 1<<63:
		return outcome.Malformed, "a call's number counts from 1, and stays below 2^63"
	case c.Number == grid.LeaseStart(c.Number) && bytes.IndexByte(c.Address, grid.InstanceMark) >= 0:
		return outcome.Malformed, "the calls of a lease count from 1, and stay below 2^32"
	case c.Received >= c.Number:
		return outcome.Malformed, "a call can only acknowledge lower numbers than its own"
	case c.FirstSent > MaxStamp:
		return outcome.BadStamp, "the time of first sending is in milliseconds since 1970"
	}
	return 0, ""
}

// An Outcome answers the Call with the same tag.
type Outcome struct {
	Tag        uint64
	Code       outcome.Code
	Route      grid.Route    // where the call ran, or with a timeout where it was taken; otherwise the epoch is 0
	RetryAfter time.Duration // after a refusal for want of capacity, when to try again; to the millisecond
	Era        grid.Era      // for the next calls to the service; 0 if it gave none, or the call did not use eras
	Body       []byte        // the reply, or else details for a person to read
}

// Append encodes o.
func (o *Outcome) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(appendTag(b, o.Tag, o.Era != 0, o.Era), o.Code), o.RetryAfter.Milliseconds())
	return wire.Bytes(wire.Uint(wire.Uint(b, o.Route.Owner), o.Route.Epoch), o.Body)
}

// Read takes the next Outcome from r.
func (o *Outcome) Read(r *wire.Reader) {
	o.Tag, _, o.Era = readTag(r)
	o.Code = outcome.Code(min(r.Uint(), 255))
	o.RetryAfter = Duration(r.Uint())
	o.Route = grid.Route{Owner: grid.GroupID(r.Uint()), Epoch: grid.Epoch(r.Uint())}
	o.Body = r.Bytes()
}

// A Batch gathers records into frames. Its zero value is empty.
//
// Each frame has a buffer of its own. One buffer for all would be copied whenever it grew, and be too large to keep.
type Batch struct {
	open      []byte // the frame that is being filled, if there is one
	full      []*[]byte
	fullBytes int
}

var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

// Len returns the number of bytes gathered.
func (b *Batch) Len() int { return b.fullBytes + len(b.open) }

// AddCall appends a record.
func (b *Batch) AddCall(c *Call) { b.open = c.Append(b.room()) }

// AddOutcome appends a record.
func (b *Batch) AddOutcome(o *Outcome) { b.open = o.Append(b.room()) }

// room returns a frame that is not full.
func (b *Batch) room() []byte {
	if len(b.open) >= frameBytes {
		frame := spareFrames.Get().(*[]byte)
		*frame, b.open = b.open, (*frame)[:0]
		b.full, b.fullBytes = append(b.full, frame), b.fullBytes+len(*frame)
	}
	if len(b.open) == 0 {
		b.open = append(b.open, make([]byte, headerBytes)...)
	}
	return b.open
}

// Flush writes the batch, or a heartbeat if it is empty, and empties it.
func (b *Batch) Flush(w io.Writer) (err error) {
	for _, frame := range b.full {
		if err == nil {
			err = writeFrame(w, *frame)
		}
		spareFrames.Put(frame)
	}
	if len(b.open) == 0 {
		b.room()
	}
	if err == nil {
		err = writeFrame(w, b.open)
	}
	if *b = (Batch{open: b.open[:0]}); cap(b.open) > 2*frameBytes {
		spareFrames.Put(new(b.open))
		b.open = nil
	}
	return err
}

func writeFrame(w io.Writer, frame []byte) error {
	content := frame[headerBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(content)))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(content, castagnoli))
	_, err := w.Write(frame)
	return err
}

// NextSize waits for the next frame to begin, and returns how much memory ReadFrame will take for it.
func NextSize(r *bufio.Reader) (int64, error) {
	header, err := r.Peek(headerBytes)
	if err != nil {
		return 0, err
	}
	return int64(min(binary.LittleEndian.Uint32(header), maxFrameBytes)), nil
}

// ReadFrame returns the next frame's records, in memory of their own.
func ReadFrame(r io.Reader) ([]byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxFrameBytes {
		return nil, ErrDamaged
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(r, content); err != nil {
		return nil, err
	}
	if crc32.Checksum(content, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, ErrDamaged
	}
	return content, nil
}
