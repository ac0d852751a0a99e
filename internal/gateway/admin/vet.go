package admin

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "meridian/api/v1"
	"meridian/internal/sandbox"
)

const (
	// MaxListed bounds every list in a request.
	MaxListed = 50_000
	// maxTextBytes bounds every address, name, request's key and hash.
	maxTextBytes = 256
	// maxStoredKeyBytes has room for any key of a group's store, of which a service's key is only the end.
	maxStoredKeyBytes = 16 * sandbox.MaxKey
	// maxCommandBytes has room for a module, and is far from the most that a frame can carry to a follower.
	maxCommandBytes = sandbox.MaxModule + 64<<10
)

// Vet checks the lengths and counts in any request, so that nothing absurd reaches a log or a lane. The registry checks
// what they mean. It returns how many values the request has.
func Vet(request proto.Message) (values int, err error) {
	if _, ok := request.(*apiv1.RevokeTokenRequest); ok { // it may hold a whole token, and RevokeToken checks it
		return 1, nil
	}
	return vetMessage(request.ProtoReflect())
}

func vetMessage(m protoreflect.Message) (values int, err error) {
	vet := func(field protoreflect.FieldDescriptor, v protoreflect.Value) {
		size, inner, most := 0, 0, maxTextBytes
		switch name := field.Name(); {
		case field.Message() != nil:
			inner, err = vetMessage(v.Message())
		case field.FullName() == "meridian.v1.SetSecretRequest.value": // sealing bounds it
		case field.FullName() == "meridian.v1.AddUserKeyRequest.public_key": // and parsing this
		case field.Kind() == protoreflect.StringKind:
			size = len(v.String())
		case field.Kind() == protoreflect.BytesKind && (name == "from" || name == "end" || name == "prefix"):
			size, most = len(v.Bytes()), maxStoredKeyBytes
		case field.Kind() == protoreflect.BytesKind && name != "code" && name != "page": // their procedures bound those
			size = len(v.Bytes())
		}
		if values += 1 + inner; size > most {
			err = invalid("%s is too long: it has %d bytes, and the limit is %d", field.Name(), size, most)
		}
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if !field.IsList() {
			vet(field, v)
		} else if list := v.List(); list.Len() > MaxListed {
			err = invalid("give at most %d %s at a time, not %d", MaxListed, field.Name(), list.Len())
		} else {
			for i := 0; i < list.Len() && err == nil; i++ {
				vet(field, list.Get(i))
			}
		}
		return err == nil
	})
	return values, err
}
