package place

import (
	"bytes"
	"os"
	"regexp"
	"testing"
)

// P2046.
func TestTheManualListsEveryVariableThatABucketReads(t *testing.T) {
	read := func(path string) []byte {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	manual := read("../../../docs/backups.md")
	for _, name := range regexp.MustCompile(`AWS_\w+`).FindAll(read("bucket.go"), -1) {
		if !bytes.Contains(manual, []byte("`"+string(name)+"`")) {
			t.Errorf("docs/backups.md lacks %s", name)
		}
	}
}
