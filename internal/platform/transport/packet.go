package transport

import (
	"encoding/binary"
	"errors"
	"io"

	"meridian/internal/platform/bulk"
	"meridian/internal/protocol/grid"
)

var errDamaged = errors.New("damaged frame")

// A packet is a frame, or a word between the two transports. It travels behind four bytes that hold its
// kind and its length. TLS supplies the checksum.
type packet struct {
	kind kind
	data []byte
	rest []byte // follows data, in one that is sent
}

func (p packet) size() int { return len(p.data) + len(p.rest) }

type kind uint8

const (
	kindFrame    kind = iota + 1
	kindHello         // the dialler's first packet: the channel
	kindMembers       // the replacements in the sender's group
	kindReplaced      // instead of a welcome: the member that has replaced the dialler
	kindPing          // empty, or with a time: see roundtrip.go
	kindPong          // the only packet that needs no answer
)

const (
	headerBytes     = 4
	lengthBits      = 26
	maxMembersBytes = 64 << 10 // of any packet but a frame
)

func (p packet) appendHeader(b []byte) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(p.kind)<<lengthBits|uint32(p.size()))
}

// A decoder takes packets from a stream that may run dry at any byte.
type decoder struct {
	header [headerBytes]byte
	packet packet // has no kind until the header is whole
	filled int    // of the header, and then of the packet's data
	bulk   bool   // the frames are a copy's, whose receiver gives their memory back
}

func (d *decoder) allocate(size int) []byte {
	if d.bulk {
		return bulk.Take(size)
	}
	return make([]byte, size)
}

// next returns a packet with data of its own. After an error of r's it can be called again.
func (d *decoder) next(r io.Reader) (packet, error) {
	if d.packet.kind == 0 {
		if err := d.fill(r, d.header[:]); err != nil {
			return packet{}, err
		}
		header := binary.BigEndian.Uint32(d.header[:])
		k, length := kind(header>>lengthBits), header&(1<<lengthBits-1)
		if k < kindFrame || k > kindPong || length > grid.MaxFrameBytes || k != kindFrame && length > maxMembersBytes {
			return packet{}, errDamaged
		}
		d.packet = packet{kind: k, data: d.allocate(int(length))}
	}
	if err := d.fill(r, d.packet.data); err != nil {
		return packet{}, err
	}
	p := d.packet
	d.packet = packet{}
	return p, nil
}

func (d *decoder) fill(r io.Reader, b []byte) error {
	n, err := io.ReadFull(r, b[d.filled:])
	if d.filled += n; err == nil {
		d.filled = 0
	}
	return err
}
