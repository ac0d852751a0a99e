package blackbox

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// carryingEdits make followers carry their leader's frames and pass its entries on under any load. A normal build does that
// only in a large, busy grid on separate machines. The last makes a group run its services as it does among many modules.
var carryingEdits = []struct{ file, pattern, replacement string }{
	{"internal/platform/limits/replica.go", `(\tManyPeers +\w+ .)default:".*"`, `${1}default:"1" draw:"1..2"`},
	{"internal/platform/limits/consensus.go", `(\tBusyBytes +\w+ .)default:".*"`, `${1}default:"1B" draw:"1B..2B"`},
	{"internal/replica/carrying.go", `world\.SharesMachine\(`, `false && ${0}`},
	{"internal/platform/limits/host.go", `(\tManyModules +\w+ .)default:".*"`, `${1}default:"1" draw:"1..2"`},
}

// carryingOverlay writes those edits to a folder, as an overlay for go build.
func carryingOverlay(dir string) (path string, err error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for _, edit := range carryingEdits {
		file, pattern := filepath.Join(strings.TrimSpace(string(root)), edit.file), regexp.MustCompile(edit.pattern)
		source, err := os.ReadFile(file)
		if err != nil {
			return "", err
		} else if !pattern.Match(source) {
			return "", fmt.Errorf("nothing in %s matches %s", file, pattern)
		}
		replace[file] = filepath.Join(dir, filepath.Base(file))
		if err := os.WriteFile(replace[file], pattern.ReplaceAll(source, []byte(edit.replacement)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(dir, "carrying.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
