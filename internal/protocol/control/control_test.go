package control

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

func TestTextThatIsNotUTF8IsMendedAndEndsNoProcess(t *testing.T) {
	rows := func(address string) proto.Message {
		return &Message{Kind: &Message_Rows{Rows: &Rows{Rows: []*Row{{Address: "sound"}, {Service: 7, Address: address, Module: []byte("\xff")}}}}}
	}
	nested := func(text string) proto.Message {
		return &structpb.Struct{Fields: map[string]*structpb.Value{text: structpb.NewStringValue(text)}}
	}
	for _, with := range []func(string) proto.Message{rows, nested} {
		given := with("a\xffb")
		encoded, got := Append([]byte("head"), given), with("").ProtoReflect().New().Interface()
		if err := proto.Unmarshal(encoded[4:], got); err != nil || string(encoded[:4]) != "head" || !proto.Equal(got, with("a\uFFFDb")) {
			t.Errorf("got %v, %v", got, err)
		}
		if !proto.Equal(given, with("a\xffb")) {
			t.Errorf("the caller's message has become %v", given)
		}
	}
}
