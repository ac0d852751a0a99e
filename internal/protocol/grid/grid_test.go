package grid

import (
	"bytes"
	"testing"

	"meridian/internal/protocol/wire"
)

func TestRestampChangesOnlyTheEpoch(t *testing.T) {
	sent := Message{Kind: KindCall, To: 300, Epoch: 127, From: 4, Number: 90, After: 88, Method: []byte("add"), Body: []byte("1")}
	var got Message
	if err := got.Decode(Restamp(nil, sent.Append(nil), 128)); err != nil {
		t.Fatal(err)
	}
	if sent.Epoch = 128; !bytes.Equal(got.Append(nil), sent.Append(nil)) {
		t.Errorf("got %+v", got)
	}
}

// FuzzDecoders checks that whatever decodes is encoded in a form that decodes to the same.
func FuzzDecoders(f *testing.F) {
	f.Add((&Message{Kind: KindCall, To: 1, Number: 9, After: 3, Method: []byte("m"), Body: []byte("b")}).Append(nil))
	f.Add((&Message{Kind: KindOutcome, To: 1, Status: Rejected}).Append(nil))
	f.Add((&ClientCall{To: 2, Session: SessionID{1, 2}, Number: 1, FirstSent: 5, Method: []byte("m")}).Append(nil))
	f.Add((&Answer{Service: 2, Status: Moved, Route: Route{3, 4}}).Append(nil))
	f.Add(Leadership{Term: 3, Index: 2, Known: true}.Frame()[1:])
	recoders := []func([]byte) ([]byte, error){
		func(b []byte) ([]byte, error) {
			var m Message
			err := m.Decode(b)
			return m.Append(nil), err
		},
		func(b []byte) ([]byte, error) {
			var c ClientCall
			err := c.Decode(b)
			return c.Append(nil), err
		},
		func(b []byte) ([]byte, error) {
			var a Answer
			r := wire.Read(b)
			a.Read(&r)
			return a.Append(nil), r.Err()
		},
		func(b []byte) ([]byte, error) {
			l, err := DecodeLeadership(b)
			return l.Frame()[1:], err
		},
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for i, recode := range recoders {
			if once, err := recode(b); err == nil {
				if twice, err := recode(once); err != nil || !bytes.Equal(once, twice) {
					t.Errorf("decoder %d: %x became %x, then %x: %v", i, b, once, twice, err)
				}
			}
		}
	})
}
