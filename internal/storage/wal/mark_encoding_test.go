package wal

import (
	"encoding/hex"
	"testing"
)

// Released builds hand their successors this encoding. If this test fails, the change is wrong, and not the test.
func TestTheEncodingOfAMarkIsFrozen(t *testing.T) {
	mark := Mark{term: 1, vote: 2, frame: header{
		Number: 3, Previous: 4, Oldest: 5, State: State{Term: 6, Vote: 7, Commit: 8, Stable: 9}, BaseIndex: 10, BaseTerm: 11,
		FirstIndex: 12, BodyBytes: 13, BodySum: 14, OldestSeal: 15, Damaged: true, Link: 16, Seal: 300,
	}}
	encoded := mark.Encode()
	decode := func(encoded []byte) Mark { m, _ := DecodeMark(encoded); return m }
	if got := hex.EncodeToString(encoded); got != "ff6565be8894308a0102030405060708090a0b0c0d0e0f0110ac02" || decode(encoded) != mark {
		t.Errorf("got %s, which decodes to %+v", got, decode(encoded))
	}
	for i := range encoded {
		if encoded[i] ^= 1; decode(encoded) != (Mark{}) || decode(encoded[:i]) != (Mark{}) {
			t.Errorf("a mark that is damaged or cut at byte %d is believed", i)
		}
		encoded[i] ^= 1
	}
}
