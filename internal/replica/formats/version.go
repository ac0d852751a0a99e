package formats

import (
	"fmt"
	"runtime/debug"

	"meridian/internal/protocol/versions"
)

// A Version identifies a build. Builds read each other's from `meridian version --json`, so fields are only ever added.
type Version struct {
	Commit   string       `json:"commit"`             // "unknown" if it was built outside a Git checkout
	Modified bool         `json:"modified,omitempty"` // the checkout had changes that were not committed
	Formats  versions.Set `json:"formats"`
}

// archived is filled in by `git archive`: see .gitattributes.
const archived = "$Format:%H$"

// ThisVersion returns the version of this build.
func ThisVersion() Version {
	v := Version{Commit: "unknown", Formats: Current}
	if archived[0] != '$' {
		v.Commit = archived
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "vcs.revision":
				v.Commit = setting.Value
			case "vcs.modified":
				v.Modified = setting.Value == "true"
			}
		}
	}
	return v
}

func (v Version) String() string {
	if v.Modified {
		v.Commit += " (modified)"
	}
	return fmt.Sprintf("commit %s, formats %v", v.Commit, v.Formats)
}
