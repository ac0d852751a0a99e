package topology

import (
	"strings"
	"testing"

	"meridian/internal/protocol/textfile"
)

func TestAMistypedFileIsRefusedWithItsLine(t *testing.T) {
	err := textfile.JSON([]byte("{\n  \"format\": 1,\n}\n"), new(Config))
	if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
		t.Errorf("a comma too many on line 2 gave: %v", err)
	}
}
