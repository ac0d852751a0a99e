package transport

import (
	"math"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// signs reports whether members come with their signatures. They don't in the frozen packets that pass between builds.
func (c *conn) signs() bool { return c.protocol != upgradeProtocol }

func (c *conn) membersPacket(k kind, members ...topology.Member) packet {
	var b []byte
	for _, m := range members {
		if b = wire.Bytes(wire.Uint(wire.Uint(b, m.Node.Index), m.Generation), m.Address); c.signs() {
			b = wire.Bytes(b, string(m.Signature))
		}
	}
	return packet{kind: k, data: b}
}

// decodeMembers takes the group from its caller: a packet has no way to name one.
func (c *conn) decodeMembers(group grid.GroupID, data []byte) (members []topology.Member, err error) {
	for r := wire.Read(data); r.More(); {
		index, generation, address := r.Uint(), r.Uint(), r.Bytes()
		m := topology.Member{Node: topology.Name{Group: group, Index: uint16(index)}, Address: string(address), Generation: uint32(generation)}
		if c.signs() {
			m.Signature = topology.Signature(r.Bytes())
		}
		if r.Err() != nil || index > math.MaxUint16 || generation > math.MaxUint32 || !m.Possible() {
			return nil, errDamaged
		}
		members = append(members, m)
	}
	return members, nil
}

// hearMembers takes what a peer says about the members of a group.
func (t *Transport) hearMembers(c *conn, group grid.GroupID, data []byte) error {
	members, err := c.decodeMembers(group, data)
	if err != nil {
		return err
	}
	return t.config.Directory.Hear(members...)
}
