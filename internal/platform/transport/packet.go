package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"math"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

var errDamaged = errors.New("damaged frame")

// A packet is a frame, or a word between the two transports. It travels behind four bytes that hold its
// kind and its length. TLS supplies the checksum.
type packet struct {
	kind kind
	data []byte
}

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
	return binary.BigEndian.AppendUint32(b, uint32(p.kind)<<lengthBits|uint32(len(p.data)))
}

// A decoder takes packets from a stream that may run dry at any byte.
type decoder struct {
	header [headerBytes]byte
	packet packet // has no kind until the header is whole
	filled int    // of the header, and then of the packet's data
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
		d.packet = packet{k, make([]byte, length)}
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

func appendMembers(b []byte, members ...topology.Member) []byte {
	for _, m := range members {
		b = wire.Bytes(wire.Uint(wire.Uint(b, m.Node.Index), m.Generation), m.Address)
	}
	return b
}

// decodeMembers takes the group from its caller: a packet has no way to name one.
func decodeMembers(group grid.GroupID, data []byte) (members []topology.Member, err error) {
	for r := wire.Read(data); r.More(); {
		index, generation, address := r.Uint(), r.Uint(), r.Bytes()
		if r.Err() != nil || index > math.MaxUint16 || generation > math.MaxUint32 {
			return nil, errDamaged
		}
		name := topology.Name{Group: group, Index: uint16(index)}
		m := topology.Member{Node: name, Address: string(address), Generation: uint32(generation)}
		if !m.Possible() {
			return nil, errDamaged
		}
		members = append(members, m)
	}
	return members, nil
}

func (t *Transport) appendMembers(b []byte) []byte {
	return appendMembers(b, t.config.Directory.Replacements(t.self.Group)...)
}

// learnMembers takes a peer's word about its own group.
func (t *Transport) learnMembers(from grid.NodeID, data []byte) error {
	members, err := decodeMembers(from.Group, data)
	if err != nil {
		return err
	}
	return t.config.Directory.Learn(members...)
}
