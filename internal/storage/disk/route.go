package disk

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Route says how the way to an entry of a folder leads: where its links end, and through which mounts. It changes when a mount
// is missing, but not when files are put back in place. It has no device's number, since those change at a boot.
func Route(dir, name string) string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // where there is none, only links are seen
	return route(resolved(filepath.Join(resolved(dir), name)), string(mounts))
}

func resolved(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if end, err := filepath.EvalSymlinks(path); err == nil {
		return end
	}
	return path
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

func route(path, mountinfo string) string {
	steps := []string{path}
	for line := range strings.Lines(mountinfo) {
		if f := strings.Split(line, " "); len(f) > 4 && strings.HasPrefix(path+"/", mountEscapes.Replace(f[4])+"/") {
			steps = append(steps, f[4]+" "+f[3]) // the mount point, and which folder of its file system is there
		}
	}
	slices.Sort(steps)
	return strings.Join(steps, "\n")
}
