package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/storage/store"
)

func TestARevivalTakesNoModuleFromAGroupThatHadOnlyItsFirstParts(t *testing.T) {
	parts := [][]byte{[]byte("first"), []byte("last")}
	hash := sha256.Sum256(bytes.Join(parts, nil))
	r := &codeReader{reader: &chunkReader{recent: map[string]func() ([]byte, error){}}, read: map[string][]byte{}}
	var page []byte
	for i, part := range parts { // each is one group's last
		key := slices.Concat(binary.BigEndian.AppendUint64([]byte{2}, uint64(keyspace.Modules)), []byte{1}, hash[:], []byte{byte(i)}) // see store/keys.go
		page = store.AppendPair(page, key, part)
		pairs := page
		r.reader.recent[string(part)] = func() ([]byte, error) { return pairs, nil }
		r.groups = append(r.groups, []chunk{{Patched: string(part)}})
	}
	if code, err := r.find(t.Context(), hash[:]); err != nil || string(code) != "firstlast" {
		t.Errorf("got %q, %v", code, err)
	}
}
