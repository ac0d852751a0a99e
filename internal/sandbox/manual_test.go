package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"meridian/internal/sandbox/guestbuild"
)

// A service that has ever stored a large value pays more for every key.
func TestABatchOfTheManualsMigrationFitsItsFuelAtTheHighestPrices(t *testing.T) {
	page, err := os.ReadFile("../../docs/migrations.md")
	if err != nil {
		t.Fatal(err)
	}
	_, source, _ := strings.Cut(string(page), "```go\n")
	source, _, _ = strings.Cut(source, "```")
	code, err := guestbuild.Source(t.Context(), fstest.MapFS{"main.go": {Data: []byte(source)}})
	if err != nil {
		t.Fatal(err)
	}
	h, m := newRecorder(), callOf("convert", "")
	for i := range 600 {
		h.store[fmt.Sprint(i)] = []byte("1")
	}
	m.Kind, m.Uncached, m.Largest = KindTimer, true, MaxValue
	if _, err := load(t, code).Run(h, m, MaxFuel); err != nil || len(h.effects) != 1 {
		t.Errorf("the batch ended with %v, and the effects %q", err, h.effects)
	}
}
