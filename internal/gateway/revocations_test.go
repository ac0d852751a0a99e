package gateway

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

// Whatever the file holds and the registry answers, no older list brings a token back, and a restart
// forgets nothing.
func FuzzRevocations(f *testing.F) {
	for _, index := range []uint64{5, 9, 10} {
		response := request.NewResponse(&request.Revocations{Ids: []string{"b"}}, nil)
		response.Index = index
		f.Add([]byte(`{"format": 1, "index": 9, "ids": ["a"]}`), control.Append(nil, response))
	}
	f.Add([]byte(`{"format": 2}`), []byte{})
	f.Fuzz(func(t *testing.T, file, answer []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, revocationsFile), file, 0o600); err != nil {
			t.Fatal(err)
		}
		var r, restarted revocations
		loaded := r.load(dir) == nil
		index, list, decoded := decodeRevocations(&control.Report{Registry: answer})
		if !loaded || !decoded {
			return
		}
		ids := list.Ids
		before, stale := maps.Clone(r.ids), index < r.index
		r.update(index, ids)
		for id := range before {
			if stale && !r.ids[id] {
				t.Errorf("an older list brought %q back", id)
			}
		}
		if err := r.save(); err != nil {
			t.Fatal(err)
		}
		if err := restarted.load(dir); err != nil || !maps.Equal(restarted.ids, r.ids) {
			t.Errorf("%v is %v after a restart: %v", r.ids, restarted.ids, err)
		}
	})
}
