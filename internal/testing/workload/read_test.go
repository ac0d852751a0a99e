package workload

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestAWorkloadIsReadAsWindowsSavesIt(t *testing.T) {
	const sample = "../../../workloads/smoke.toml"
	want, err := Read(sample)
	if err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(sample)
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		saved, _ := form.NewEncoder().Bytes(text)
		path := filepath.Join(t.TempDir(), "smoke.toml")
		if err := os.WriteFile(path, saved, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Read(path); !reflect.DeepEqual(got, want) {
			t.Errorf("in %v it is read as %+v, %v", form, got, err)
		}
	}
}
