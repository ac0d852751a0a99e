package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAnExportOntoALinkReplacesItsTarget(t *testing.T) {
	dir := t.TempDir()
	target, link, device := filepath.Join(dir, "target"), filepath.Join(dir, "link"), filepath.Join(dir, "device")
	for _, err := range []error{os.WriteFile(target, []byte("old"), 0o600), os.Symlink(target, link), os.Symlink(os.DevNull, device)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	write := func(w io.Writer) error { _, err := io.WriteString(w, "new"); return err }
	if err := writeWhole(link, write); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(target); string(got) != "new" {
		t.Errorf("the link's target holds %q", got)
	}
	if writeWhole(device, write) == nil {
		t.Error("a link to a device was taken for a file")
	}
	for _, path := range []string{link, device} {
		if _, err := os.Readlink(path); err != nil {
			t.Errorf("a link was replaced: %v", err)
		}
	}
}
