// Package control holds the messages that steer groups, and the questions that inspect them. They are
// rare beside calls, so they are protobuf. control.proto tells the scenario of a move.
package control

import (
	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Append encodes m behind b. Equal messages give equal bytes, which replicas rely on.
func Append(b []byte, m proto.Message) []byte {
	b, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(b, m)
	if err != nil {
		panic("control: a string that is not UTF-8 was let in: " + err.Error())
	}
	return b
}

// Encode returns m as a message for a stream.
func (m *Message) Encode() []byte { return Append([]byte{byte(grid.KindControl)}, m) }

// Decode is the inverse of Message.Encode.
func Decode(message []byte) (*Message, error) {
	if len(message) == 0 || grid.Kind(message[0]) != grid.KindControl {
		return nil, wire.ErrMalformed
	}
	m := new(Message)
	return m, proto.Unmarshal(message[1:], m)
}
