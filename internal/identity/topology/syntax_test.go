package topology

import (
	"strings"
	"testing"
)

func TestAMistypedFileIsRefusedWithItsLine(t *testing.T) {
	err := decode([]byte("{\n  \"format\": 1,\n}\n"), new(Config))
	if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") {
		t.Errorf("a comma before the brace on line 3 gave: %v", err)
	}
}
