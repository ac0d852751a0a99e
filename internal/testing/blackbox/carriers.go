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

// carryingOverlay writes an overlay for go build, with which followers carry their leader's frames and pass its entries on
// under any load. A normal build does that only in a grid that is too large for one machine.
func carryingOverlay(dir string) (path string, err error) {
	limits, err := exec.Command("go", "list", "-f", "{{.Dir}}", "meridian/internal/platform/limits").Output()
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for _, l := range []struct{ file, name, tag string }{
		{"replica.go", "ManyPeers", `default:"1" draw:"1..2"`},
		{"consensus.go", "RelayBytes", `default:"1B" draw:"1B..2B"`},
	} {
		file := filepath.Join(strings.TrimSpace(string(limits)), l.file)
		source, err := os.ReadFile(file)
		if err != nil {
			return "", err
		}
		field := regexp.MustCompile(`(\t` + l.name + ` +\w+ .)default:".*"`)
		if !field.Match(source) {
			return "", fmt.Errorf("%s has no limit %s", file, l.name)
		}
		replace[file] = filepath.Join(dir, l.file)
		if err := os.WriteFile(replace[file], field.ReplaceAll(source, []byte("${1}"+l.tag)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(dir, "carrying.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
