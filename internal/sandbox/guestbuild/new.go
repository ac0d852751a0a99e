package guestbuild

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing/fstest"

	"meridian/sdk"
	"meridian/sdk/sdktest"
	"meridian/sdk/webrules"
)

//go:embed template
var template embed.FS

// sdkFolder holds a new module's own copy of the SDK, so that the go command needs no network and no checkout.
const sdkFolder = "third_party/meridian"

// New makes a Go module with a small service and its test. The folder may exist, if it has only hidden files.
func New(dir string) error {
	entries, err := os.ReadDir(filepath.Clean(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !strings.HasPrefix(e.Name(), ".") }) {
		return fmt.Errorf("%s is not empty: name a new folder", dir)
	}
	own := strings.Replace(goMod, "meridian", "service", 1) + "\nrequire meridian v0.0.0\n\nreplace meridian => ./" + sdkFolder + "\n"
	files := fstest.MapFS{"go.mod": {Data: []byte(own)}, sdkFolder + "/go.mod": {Data: []byte(goMod)}}
	service, _ := fs.Sub(template, "template")
	sources := map[string]fs.FS{".": service, sdkFolder + "/sdk": sdk.Sources, sdkFolder + "/sdk/sdktest": sdktest.Sources, sdkFolder + "/sdk/webrules": webrules.Sources}
	for folder, source := range sources {
		names, _ := fs.Glob(source, "*.go")
		for _, name := range names {
			if data, _ := fs.ReadFile(source, name); folder == "." || !strings.HasSuffix(name, "_test.go") {
				files[path.Join(folder, name)] = &fstest.MapFile{Data: data}
			}
		}
	}
	return os.CopyFS(filepath.Clean(dir), files)
}
