// Package control holds the messages that steer groups, and the questions that inspect them. They are
// rare beside calls, so they are protobuf. control.proto tells the scenario of a move.
package control

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Append encodes m behind b. Equal messages give equal bytes, which replicas rely on.
//
// It can't fail, since a state machine would then end on every replica. Text is checked where it enters the grid. Should some
// that is not UTF-8 get this far, each run of bad bytes is encoded as U+FFFD.
func Append(b []byte, m proto.Message) []byte {
	options := proto.MarshalOptions{Deterministic: true}
	encoded, err := options.MarshalAppend(b, m)
	if err != nil {
		m = proto.Clone(m)
		mendText(m.ProtoReflect())
		encoded, _ = options.MarshalAppend(b, m) // proto3 has no other error
	}
	return encoded
}

// mendText makes every string in m valid.
func mendText(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.IsList():
			for i, list := 0, v.List(); i < list.Len(); i++ {
				list.Set(i, mended(list.Get(i)))
			}
		case field.IsMap():
			mendMap(v.Map())
		default:
			m.Set(field, mended(v))
		}
		return true
	})
}

// mendMap goes in the order of the keys, since two of them may become one.
func mendMap(m protoreflect.Map) {
	var keys []protoreflect.MapKey
	for key := range m.Range {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b protoreflect.MapKey) int { return strings.Compare(a.String(), b.String()) })
	for _, key := range keys {
		v := m.Get(key)
		m.Clear(key)
		m.Set(mended(key.Value()).MapKey(), mended(v))
	}
}

func mended(v protoreflect.Value) protoreflect.Value {
	switch inner := v.Interface().(type) {
	case string:
		return protoreflect.ValueOfString(strings.ToValidUTF8(inner, "\uFFFD"))
	case protoreflect.Message:
		mendText(inner)
	}
	return v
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
