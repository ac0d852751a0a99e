package upgrade

import (
	"crypto/sha256"
	"errors"
	"slices"

	"meridian/internal/protocol/wire"
)

// maxOrderBytes bounds an order, of which every exchange carries a copy.
const maxOrderBytes = 16 << 10

// NewOrder returns an order that has yet to get its id and its signature.
func NewOrder(program []byte, from, to []int) *Order {
	return &Order{Program: program, From: versions(from), To: versions(to)}
}

func versions(formats []int) []uint32 {
	list := make([]uint32, len(formats))
	for i, version := range formats {
		list[i] = uint32(version)
	}
	return list
}

// Signed returns the bytes that the signature covers. Their layout is frozen.
func (o *Order) Signed() []byte {
	b := wire.Bytes(wire.Uint([]byte("meridian rollout order\x00"), o.GetId()), o.GetProgram())
	for _, formats := range [][]uint32{o.GetFrom(), o.GetTo()} {
		b = wire.Uint(b, len(formats))
		for _, version := range formats {
			b = wire.Uint(b, version)
		}
	}
	return wire.Bytes(b, o.GetExtra())
}

// Check says what is wrong with an order, apart from its id and its signature.
func (o *Order) Check() error {
	switch {
	case len(o.GetProgram()) != sha256.Size || len(o.From) == 0:
		return errors.New("a rollout needs its program's SHA-256, and the formats of both builds")
	case slices.Compare(o.To, o.From) < 0:
		return errors.New("the program's formats are older than the grid's, and data is not converted back")
	case len(o.Signed())+len(o.Signature) > maxOrderBytes:
		return errors.New("the rollout's order is too large")
	}
	return nil
}

// ChangesFormats reports whether groups have to halt for the order.
func (o *Order) ChangesFormats() bool { return !slices.Equal(o.GetFrom(), o.GetTo()) }

// IsFrom reports whether the order replaces the builds that have these formats.
func (o *Order) IsFrom(formats []int) bool { return slices.Equal(o.GetFrom(), versions(formats)) }

// IsTo reports whether the order's program has these formats.
func (o *Order) IsTo(formats []int) bool { return slices.Equal(o.GetTo(), versions(formats)) }
