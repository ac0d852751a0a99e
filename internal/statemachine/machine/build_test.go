package machine

import (
	"errors"
	"testing"

	"meridian/internal/upgrade"
)

// Released builds write these layouts. If this test fails, the change is wrong, and not the test.
func TestTheLayoutsOfAHaltAreFrozen(t *testing.T) {
	const encoded = "\x1a\x01\x18\x22\x01\x19"
	order := upgrade.NewOrder(nil, []int{24}, []int{25})
	if entry, prefix := HaltEntry(order), (&Machine{halted: order}).haltPrefix(); string(entry) != "\xff"+encoded || string(prefix) != "\x00\x06"+encoded {
		t.Errorf("the entry is %x, and the checkpoint begins with %x", entry, prefix)
	}
}

func TestABuildOpensOnlyItsOwnEntries(t *testing.T) {
	old, next := &Build{Formats: []int{24}, EntryFormat: 24}, &Build{Formats: []int{25}, EntryFormat: 25}
	for _, entry := range [][]byte{old.Entry(1, nil), HaltEntry(upgrade.NewOrder(nil, old.Formats, next.Formats))} {
		if _, err := old.OpenEntry(entry); err != nil {
			t.Errorf("%x in its own build: %v", entry, err)
		}
		if _, err := next.OpenEntry(entry); !errors.Is(err, ErrEarlierBuild) {
			t.Errorf("%x in the next build: %v", entry, err)
		}
	}
	if _, err := old.OpenEntry(next.Entry(1, nil)); !errors.Is(err, ErrFormat) || errors.Is(err, ErrEarlierBuild) {
		t.Errorf("a later build's entry: %v", err)
	}
}
