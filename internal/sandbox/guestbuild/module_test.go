package guestbuild

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestAModuleOfItsAuthorsGetsTheSDKAndIsLeftAsItWas(t *testing.T) {
	source, err := os.ReadFile("../../../examples/counter/main.go")
	if err != nil {
		t.Fatal(err)
	}
	const own = "module example.com/shop\n\ngo 1.24\n"
	var built [2][]byte
	for i := range built {
		root := t.TempDir()
		err := os.CopyFS(root, fstest.MapFS{
			"go.mod":           {Data: []byte(own)},
			"prices/prices.go": {Data: []byte("package prices\n")},
			"counter/main.go":  {Data: source},
			"counter/uses.go":  {Data: []byte("package main\n\nimport _ \"example.com/shop/prices\"\n")},
		})
		if err == nil {
			built[i], err = Dir(t.Context(), filepath.Join(root, "counter"))
		}
		if err != nil {
			t.Fatal(err)
		}
		entries, _ := os.ReadDir(root)
		if now, _ := os.ReadFile(filepath.Join(root, "go.mod")); string(now) != own || len(entries) != 3 {
			t.Errorf("the module now has %v, and this go.mod:\n%s", entries, now)
		}
	}
	if !bytes.Equal(built[0], built[1]) {
		t.Error("the same source gave different bytes")
	}
}
