package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/textfile"
)

// A Folder is the path of one node's folder.
type Folder string

// The files of a Folder.
const (
	ConfigFile    = "node.json"
	AuthorityFile = "ca.pem"    // the certificate of the grid's authority
	KeyFile       = "node.pem"  // the node's certificate and its private key
	TokenKeyFile  = "token.key" // what a gateway signs and checks tokens with
	// FounderFile permits one founding of the replica's disk, which removes it.
	FounderFile = "founder"
	// RestoredFolder holds the state that a restored grid's replica is to be founded on.
	RestoredFolder = "restored"
	// PeersFile holds the members that the node has learned of since it was provisioned.
	PeersFile = "peers.json"
	// PeersReserveFile holds those of its own group once more, in space that is set aside: for when PeersFile is damaged, or the disk too full for it.
	PeersReserveFile = "peers.reserve"
	// RetiredGroupsFile lists the other groups that have left the grid, whose keys the node refuses.
	RetiredGroupsFile = "retired-groups.json"
	// AdmittedFile says that the group has accepted this replacement in place of its predecessor.
	AdmittedFile = "admitted"
	// RetiredFile says that the replica's group has left the grid, so that it never starts again.
	RetiredFile = "retired"
	LockFile    = "lock"
	CutFile     = "cut.json"   // the links that a local grid has cut
	ClockFile   = "clock.json" // how wrong a local grid has made the node's clock
	FlushFile   = "flush.json" // how much a local grid has slowed the node's disk
	LogFile     = "node.log"   // where a local grid keeps the node's output
)

// Path returns the path of a file in the folder. An absolute name stands for itself.
func (f Folder) Path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(string(f), name)
}

// ConfigFormat is the version of Config that this program reads and writes.
const ConfigFormat = 1

// Config is what a node is told at its start. Relative paths start at its folder.
type Config struct {
	Format int    `json:"format"`
	Node   Name   `json:"node"`
	Listen string `json:"listen"`           // for peers
	Admin  string `json:"admin,omitempty"`  // a replica's health, metrics and profiles
	Public string `json:"public,omitempty"` // a gateway's door for clients
	// PublicCertificate and PublicKey are PEM files. A gateway needs them off loopback.
	PublicCertificate string `json:"public_certificate,omitempty"`
	PublicKey         string `json:"public_key,omitempty"`
	// OperatorDigest is the SHA-256, in hex, of the secret that opens a replica's profiles. A replica
	// doesn't hold the key to tokens, with which it could make its own.
	OperatorDigest string `json:"operator_digest,omitempty"`

	Data  string `json:"data,omitempty"`  // a replica's log and state
	Cache string `json:"cache,omitempty"` // compiled modules; the nodes of one machine may share it
	// FaultSwitch makes the node heed CutFile, ClockFile and FlushFile, at its start and on SIGUSR1. Only local grids set it.
	// It gains cuts, wrong clocks and slow flushes on real processes with no privilege; that was not measured. It is off because
	// whoever can write those files could then harm a real grid. Turn it on for tests and benchmarks alone. No page is about it,
	// but journal/checking-progress.md weighs it against proxies.
	FaultSwitch bool   `json:"fault_switch,omitempty"`
	Tuning      Tuning `json:"tuning"`

	// Zone names the machines that can fail together with this one. A replica asks for the lead if its zone is its LeaderZone.
	Zone       string `json:"zone,omitempty"`
	LeaderZone string `json:"leader_zone,omitempty"`

	Grid Topology `json:"grid"`

	// Credentials, if set, is the read-only folder that has this file and the keys. The node then runs from another.
	Credentials Folder `json:"-"`
}

// Credential returns the path of a key or a certificate, for a node that runs from a folder.
func (c *Config) Credential(folder Folder, name string) string {
	return cmp.Or(c.Credentials, folder).Path(name)
}

// Tuning overrides sizes that change a replica's speed and footprint, never its answers. Zero keeps the
// default.
type Tuning struct {
	CacheBytes         int   `json:"cache_bytes,omitempty"`
	BlockCacheBytes    int   `json:"block_cache_bytes,omitempty"`
	CheckpointBytes    int64 `json:"checkpoint_bytes,omitempty"`
	KeepLogBytes       int64 `json:"keep_log_bytes,omitempty"`
	CopyBytesPerSecond int64 `json:"copy_bytes_per_second,omitempty"`
	// HeapSlackBytes is the most garbage that may gather between two collections of a small heap.
	HeapSlackBytes int `json:"heap_slack_bytes,omitempty"`
}

// ID returns the node that c is for.
func (c *Config) ID() grid.NodeID { return grid.NodeID(c.Node) }

// Replicas returns the size of a replica's own group.
func (c *Config) Replicas() int { return c.Grid.Size(c.Node.Group) }

// Config reads and checks the folder's configuration.
func (f Folder) Config() (*Config, error) {
	c := new(Config)
	if err := ReadJSON(f.Path(ConfigFile), c); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a node's folder: make one with `meridian provision`", f)
	} else if err != nil {
		return nil, err
	}
	if c.Format != ConfigFormat {
		return nil, fmt.Errorf("%s has format %d, and this program reads %d", f.Path(ConfigFile), c.Format, ConfigFormat)
	}
	if _, ok := c.Grid.Find(c.ID()); !ok {
		return nil, fmt.Errorf("%s: node %v is not a member of its grid", f.Path(ConfigFile), c.ID())
	}
	if err := c.Grid.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path(ConfigFile), err)
	}
	return c, nil
}

// Digest returns what Config.OperatorDigest holds for a token.
func Digest(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

// A Cut names the peers whose frames a node drops, both ways.
type Cut struct {
	All    bool           `json:"all,omitempty"`
	Groups []grid.GroupID `json:"groups,omitempty"`
}

// Covers reports whether the members of a group are cut off.
func (c *Cut) Covers(g grid.GroupID) bool { return c.All || slices.Contains(c.Groups, g) }

// A FlushDelay is added to each flush of a replica's log.
type FlushDelay struct {
	Millis int64 `json:"delay_ms"`
}

// A ClockOffset is how far ahead of the machine's clock a node's wall clock runs. It may be negative.
type ClockOffset struct {
	Millis int64 `json:"offset_ms"`
}

// Duration returns the offset.
func (o ClockOffset) Duration() time.Duration { return time.Duration(o.Millis) * time.Millisecond }

// ReadJSON decodes a file, and refuses keys that are repeated, or that v doesn't have.
func ReadJSON(path string, v any) error {
	data, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := textfile.JSON(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON is WriteFile of v's encoding.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'))
}

// WriteFile replaces a file that only its owner may read. After a power cut the file is whole, old or
// new, and it is the new one if WriteFile had returned.
func WriteFile(path string, data []byte) error {
	temp, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = temp.Write(data)
	if err = errors.Join(err, temp.Sync(), temp.Close()); err == nil {
		err = os.Rename(temp.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temp.Name()))
	}
	return SyncFolder(filepath.Dir(path))
}

// RemoveFile removes a file so that no power cut brings it back.
func RemoveFile(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// Rename renames a file within its folder, so that no power cut undoes it.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(to))
}

// MakeFolder makes a folder in one that exists, unless it is there, so that no power cut takes it away.
func MakeFolder(path string) error {
	if err := os.Mkdir(path, 0o700); errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// SyncFolder makes the names in a folder outlast a power cut.
func SyncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
