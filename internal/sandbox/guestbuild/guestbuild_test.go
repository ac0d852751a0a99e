package guestbuild

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestAFolderOutsideAnyModuleBuildsTheSameEverywhere(t *testing.T) {
	counter := os.DirFS("../../../examples/counter")
	dir := t.TempDir()
	if err := os.CopyFS(dir, counter); err != nil {
		t.Fatal(err)
	}
	if moduleOf(dir) != "" {
		t.Skip("the temporary folder is inside a module")
	}
	fromDir, err := Dir(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	fromSource, err := Source(t.Context(), counter)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(fromDir, fromSource) || !bytes.Contains(fromDir, []byte("meridian1_handle")) {
		t.Errorf("the builds have %d and %d bytes", len(fromDir), len(fromSource))
	}
}

func TestErrorsSayWhatIsWrong(t *testing.T) {
	_, err := Source(t.Context(), fstest.MapFS{"main.go": {Data: []byte("package main\nfunc main() { oops() }\n")}})
	if err == nil || !strings.Contains(err.Error(), "main.go:2:15: undefined: oops") {
		t.Errorf("a compile error gave: %v", err)
	}
	if _, err := Dir(t.Context(), "guestbuild.go"); err == nil || !strings.Contains(err.Error(), "not a folder") {
		t.Errorf("a file gave: %v", err)
	}
	t.Setenv("PATH", "")
	if _, err := Dir(t.Context(), "."); err == nil || !strings.Contains(err.Error(), "install Go") {
		t.Errorf("without go: %v", err)
	}
}

// A grid's folder has keys, gigabytes of data, and files that can't be copied.
func TestAGridBesideTheSourceIsNotCopied(t *testing.T) {
	files := fstest.MapFS{"main.go": {Data: []byte("package main\nfunc main() {}\n")}, ".meridian/node/socket": {Mode: os.ModeSocket}}
	if _, err := Source(t.Context(), files); err != nil {
		t.Error(err)
	}
}
