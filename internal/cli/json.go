package cli

import (
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// plain turns a message of the API into values that suit a script. Protobuf's
// own JSON doesn't: it leaves out group 0, and quotes every count of bytes.
// Here zeros are present, numbers are numbers, durations are seconds, hashes
// and digests are hex, and PHASE_DONE is "done".
func plain(m proto.Message) any {
	switch m := m.(type) {
	case *durationpb.Duration:
		return m.AsDuration().Seconds()
	case *timestamppb.Timestamp:
		return m.AsTime()
	}
	r := m.ProtoReflect()
	fields := r.Descriptor().Fields()
	object := make(map[string]any, fields.Len())
	for i := range fields.Len() {
		f := fields.Get(i)
		switch name := string(f.Name()); {
		case f.IsList():
			list := r.Get(f).List()
			values := make([]any, list.Len())
			for j := range values {
				values[j] = plainValue(f, list.Get(j))
			}
			object[name] = values
		case f.IsMap():
			values := map[string]any{}
			for key, value := range r.Get(f).Map().Range {
				values[key.String()] = plainValue(f.MapValue(), value)
			}
			object[name] = values
		case f.HasPresence() && !r.Has(f):
			object[name] = nil
		default:
			object[name] = plainValue(f, r.Get(f))
		}
	}
	return object
}

func plainValue(f protoreflect.FieldDescriptor, v protoreflect.Value) any {
	switch f.Kind() {
	case protoreflect.MessageKind:
		return plain(v.Message().Interface())
	case protoreflect.EnumKind:
		if known := f.Enum().Values().ByNumber(v.Enum()); known != nil {
			return word(known.Name())
		}
	case protoreflect.BytesKind:
		return hex.EncodeToString(v.Bytes())
	case protoreflect.Fixed64Kind:
		return digestText(v.Uint())
	}
	return v.Interface()
}

// word turns the name of an enum's value into the operator's word for it.
func word(name any) string {
	_, after, _ := strings.Cut(fmt.Sprint(name), "_")
	return strings.ToLower(after)
}

func digestText(digest uint64) string { return fmt.Sprintf("%016x", digest) }
