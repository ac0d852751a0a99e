package gridtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

var buildSuccessor = sync.OnceValues(func() (string, error) { return BuildSuccessor(binaryDir) })

// BuildSuccessor builds this program with the next format of entries in a folder, and returns its path.
func BuildSuccessor(binaryDir string) (string, error) {
	dir, err := exec.Command("go", "list", "-f", "{{.Dir}}", "meridian/internal/statemachine/machine").Output()
	if err != nil {
		return "", err
	}
	entry := filepath.Join(strings.TrimSpace(string(dir)), "entry.go")
	path, raised, overlay := filepath.Join(binaryDir, "successor"), filepath.Join(binaryDir, "entry.go"), filepath.Join(binaryDir, "overlay.json")
	source, err := os.ReadFile(entry)
	source = regexp.MustCompile(`(entryFormat = \d+)`).ReplaceAll(source, []byte("$1 + 1"))
	replacement, _ := json.Marshal(map[string]any{"Replace": map[string]string{entry: raised}})
	if err := errors.Join(err, os.WriteFile(raised, source, 0o600), os.WriteFile(overlay, replacement, 0o600)); err != nil {
		return "", err
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", path, "meridian/cmd/meridian").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building a successor: %w\n%s", err, output)
	}
	return path, nil
}

// Successor returns the path of this program with the next format of entries, which it builds the first time.
func Successor(t testing.TB) string {
	t.Helper()
	Binary(t)
	path, err := buildSuccessor()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
