package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"meridian/internal/backup/place"
)

// P2040. Some bits change nothing that is read, such as the case of a letter in a field's name.
func TestNoFlippedBitOfAManifestHidesOrStopsOtherBackups(t *testing.T) {
	p := new(place.Memory)
	must(edition(1).backUp(t, p))
	m := must(edition(2).backUp(t, p))
	name := manifestName(manifestFolder, m.ID)
	text := must(p.Get(t.Context(), name))
	for bit := range 8 * len(text) {
		flipped := slices.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		if err := p.Put(t.Context(), name, flipped); err != nil {
			t.Fatal(err)
		}
		entries, err := List(t.Context(), p)
		if err != nil || len(entries) != 2 || entries[0].Damage != "" || entries[1].Unreadable {
			t.Fatalf("bit %d of byte %d: the list is %+v: %v", bit%8, bit/8, entries, err)
		}
		if read := entries[1].Manifest; read != nil && !bytes.Equal(must(json.Marshal(read)), must(json.Marshal(m))) {
			t.Fatalf("bit %d of byte %d: the manifest is read as %+v", bit%8, bit/8, read)
		}
		if last, parent, err := findParent(t.Context(), p, m.ID); err != nil || last != 2 || parent.ID == "" {
			t.Fatalf("bit %d of byte %d: the next backup would follow number %d, and build on %+v: %v", bit%8, bit/8, last, parent, err)
		}
	}
}

func TestAManifestOfANewerFormatIsNotTakenForADamagedOne(t *testing.T) {
	p := new(place.Memory)
	must(edition(1).backUp(t, p))
	m := must(edition(2).backUp(t, p))
	body := must(json.Marshal(m))
	newer := must(json.Marshal(envelope{format + 1, checksum(format+1, body), body}))
	if err := p.Put(t.Context(), manifestName(manifestFolder, m.ID), newer); err != nil {
		t.Fatal(err)
	}
	_, taking := edition(3).backUp(t, p)
	_, pruning := Prune(t.Context(), p, 1, m.Began)
	if !errors.Is(taking, errNewerFormat) || !errors.Is(pruning, errNewerFormat) {
		t.Errorf("a backup ends with %v, and a prune with %v", taking, pruning)
	}
}
