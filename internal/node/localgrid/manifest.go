package localgrid

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"meridian/internal/identity/topology"
)

// ManifestFile is the name of a Manifest in its grid's folder.
const ManifestFile = "grid.json"

// A Manifest tells other programs how to reach a local grid, and how to restart its processes.
type Manifest struct {
	Gateways         []string `json:"gateways"`     // URLs
	Token            string   `json:"token"`        // an operator's
	AdminSecret      string   `json:"admin_secret"` // opens the replicas' health and profiles
	Replicas         []Entry  `json:"replicas"`
	GatewayProcesses []Entry  `json:"gateway_processes"`
}

// An Entry describes one process.
type Entry struct {
	Group   string   `json:"group"`
	Index   int      `json:"index"`
	PID     int      `json:"pid"`           // as last started by this package
	Dir     string   `json:"dir,omitempty"` // a replica's data, and nothing else
	Command []string `json:"command"`
	Folder  string   `json:"folder"` // its configuration, credentials and output
	Admin   string   `json:"admin"`  // the URL of its health, metrics and profiles
}

// ReadManifest reads the manifest of the grid in dir. If there is none, the error is an os.ErrNotExist.
func ReadManifest(dir string) (*Manifest, error) {
	m := new(Manifest)
	if err := topology.ReadJSON(filepath.Join(dir, ManifestFile), m); errors.Is(err, os.ErrNotExist) {
		return nil, noGridError(dir)
	} else if err != nil {
		return nil, err
	}
	return m, nil
}

type noGridError string

func (dir noGridError) Error() string {
	return fmt.Sprintf("there is no grid in %s: start one with `meridian up`, or name its folder with --dir", string(dir))
}

func (noGridError) Unwrap() error { return os.ErrNotExist }
