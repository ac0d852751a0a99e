// Package backup copies a consistent cut of a running grid to a place, and reads it back. machine/cuts.go says why the cut is
// consistent, and replica/backups.go has a replica's part.
//
// A place holds:
//
//	backups/ID.json        a Manifest. It is written last, so a backup that has one was finished
//	running/ID.json        the mark of a backup that is being taken: see marks.go
//	running/ID_NAME.json   the mark of one that is being read
//	data/ID/HASH           an object that this backup has written: a chunk of a group's pairs, a patch to one, or the index of those
//	data/ID/HASH.damaged   says that the object was found damaged when it was read
//
// Every manifest names all that its backup needs. It shares what has not changed with the backup before it.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian/internal/backup/place"
	"meridian/internal/protocol/grid"
)

// format is the version of all that this package writes. Every later build must read it. Format 1 had no patches.
const format = 2

const (
	manifestFolder = "backups"
	runningFolder  = "running"
	dataFolder     = "data"
	damagedSuffix  = ".damaged"
)

// ErrDamaged means that part of a backup is missing, or is not what was written.
var ErrDamaged = errors.New("damaged")

var errNewerFormat = errors.New("use a newer build")

// A Manifest describes one backup.
type Manifest struct {
	ID       string    `json:"id"`   // it begins with a number that counts the place's backups, so no clock decides which is newest
	Grid     string    `json:"grid"` // see apiv1.BackupStatus
	Began    time.Time `json:"began"`
	Formats  string    `json:"formats"`  // of the build whose state it holds
	Replicas int       `json:"replicas"` // in the registry, and in each group that names no other number
	Groups   []Group   `json:"groups"`   // in order, and so the registry last
	Retired  []uint32  `json:"retired,omitempty"`
	History  string    `json:"history,omitempty"` // see history.go
	Origins  []Origin  `json:"origins,omitempty"` // oldest first. A backup before format 28 names none
	Cut      uint64    `json:"cut,omitempty"`
	Version  uint64    `json:"version,omitempty"` // of the registry's table when it began. A grid before format 26 didn't say
}

// A Group is one group's part of a backup.
type Group struct {
	Group      grid.GroupID `json:"group"`
	Replicas   int          `json:"replicas,omitempty"`
	Services   int          `json:"services"`
	Bytes      int64        `json:"bytes"`       // of its pairs
	AddedBytes int64        `json:"added_bytes"` // that this backup has added to the place for it
	Index      object       `json:"index"`
}

// Total adds up the groups.
func (m *Manifest) Total() (total Group) {
	for _, g := range m.Groups {
		total.Services, total.Bytes, total.AddedBytes = total.Services+g.Services, total.Bytes+g.Bytes, total.AddedBytes+g.AddedBytes
	}
	return total
}

// OtherSizes returns the groups that had more or fewer replicas than the registry.
func (m *Manifest) OtherSizes() map[grid.GroupID]int {
	sizes := map[grid.GroupID]int{}
	for _, g := range m.Groups {
		if g.Replicas != 0 && g.Replicas != m.Replicas {
			sizes[g.Group] = g.Replicas
		}
	}
	return sizes
}

// GroupNumbers returns how many numbers the grid had given its groups. Those of retired ones stay taken.
func (m *Manifest) GroupNumbers() (n int) {
	for _, g := range m.Groups {
		if g.Group != grid.Registry {
			n = int(g.Group) + 1
		}
	}
	for _, g := range m.Retired {
		n = max(n, int(g)+1)
	}
	return n
}

// An envelope is a manifest as it is stored. The checksum is of the manifest without white space.
type envelope struct {
	Format   int             `json:"format"`
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

func hashOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// lastPlainFormat is the last whose checksum leaves out the format. That of any later one must differ from it, or a newer
// build's manifest would be taken for one whose format has been damaged.
const lastPlainFormat = 2

func checksum(format int, manifest []byte) string {
	if format <= lastPlainFormat {
		return hashOf(manifest)
	}
	return hashOf(fmt.Appendf(nil, "%d %s", format, manifest))
}

func (e *envelope) addsUpAs(format int) bool {
	var body bytes.Buffer
	return json.Compact(&body, e.Manifest) == nil && checksum(format, body.Bytes()) == e.SHA256
}

func manifestName(folder, id string) string { return folder + "/" + id + ".json" }

func writeManifest(ctx context.Context, p place.Place, folder string, m *Manifest) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(envelope{format, checksum(format, body), body}, "", "  ")
	if err != nil {
		return err
	}
	return p.Put(ctx, manifestName(folder, m.ID), append(text, '\n'))
}

func readManifest(ctx context.Context, p place.Place, folder, id string) (*Manifest, error) {
	text, err := p.Get(ctx, manifestName(folder, id))
	if err != nil {
		return nil, err
	}
	var e envelope
	m := new(Manifest)
	switch err := json.Unmarshal(text, &e); {
	case err == nil && e.Format > format && !e.addsUpAs(lastPlainFormat):
		return nil, fmt.Errorf("backup %s has format %d, and this build reads up to %d: %w", id, e.Format, format, errNewerFormat)
	case err != nil || e.Format < 1 || !e.addsUpAs(e.Format) || json.Unmarshal(e.Manifest, m) != nil:
		return nil, fmt.Errorf("%s is %w: it doesn't match its checksum", manifestName(folder, id), ErrDamaged)
	case m.ID != id:
		return nil, fmt.Errorf("%s is %w: it is the manifest of %q", manifestName(folder, id), ErrDamaged, m.ID)
	}
	return m, nil
}

// listIDs returns the backups that have a manifest in a folder, oldest first. Each object's Name is the ID.
func listIDs(ctx context.Context, p place.Place, folder string) (ids []place.Object, err error) {
	objects, err := p.List(ctx, folder)
	for _, o := range objects {
		id := strings.TrimSuffix(path.Base(o.Name), ".json")
		if o.Name == manifestName(folder, id) && idPattern.MatchString(id) {
			o.Name = id
			ids = append(ids, o)
		}
	}
	return ids, err
}

// An Entry is a finished backup. Its Manifest is nil if that is damaged, or can't be read.
type Entry struct {
	ID       string    `json:"id"`
	Manifest *Manifest `json:"manifest,omitempty"`
	Damage   string    `json:"damage,omitempty"`
	// Unreadable says that the Damage is only a failure to read, which may pass.
	Unreadable bool `json:"unreadable,omitempty"`
}

func (e *Entry) setFault(err error) {
	if e.Damage, e.Unreadable = "", err != nil && !errors.Is(err, ErrDamaged); err != nil {
		e.Damage = err.Error()
	}
}

// List returns a place's backups, oldest first. It finds objects that are missing or cut short, and those that are marked as damaged.
func List(ctx context.Context, p place.Place) ([]Entry, error) {
	ids, err := listIDs(ctx, p, manifestFolder)
	if err != nil {
		return nil, err
	}
	stored, err := takeStock(ctx, p)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(ids))
	err = each(ctx, defaultWorkers, len(ids), func(ctx context.Context, i int) error {
		m, err := readManifest(ctx, p, manifestFolder, ids[i].Name)
		if err == nil {
			err = eachObject(ctx, p, m, stored.check)
		}
		if entries[i] = (Entry{ID: ids[i].Name, Manifest: m}); err == nil || errors.Is(err, errNewerFormat) {
			return err
		}
		if entries[i].setFault(err); gone(ctx, p, manifestName(manifestFolder, ids[i].Name)) {
			entries[i] = Entry{}
		}
		return nil
	})
	if err == nil && slices.Contains(entries, Entry{}) { // whatever has pruned that may have added others
		return List(ctx, p)
	}
	return entries, err
}

func gone(ctx context.Context, p place.Place, name string) bool {
	_, err := p.Get(ctx, name)
	return errors.Is(err, fs.ErrNotExist)
}

// Find returns the backup with an ID or a number, or for "" the newest. It never takes an older one in place of one that is damaged.
func Find(ctx context.Context, p place.Place, id string) (*Manifest, error) {
	ids, err := listIDs(ctx, p, manifestFolder)
	if err != nil {
		return nil, err
	}
	for _, o := range slices.Backward(ids) {
		if Matches(o.Name, id) {
			return readManifest(ctx, p, manifestFolder, o.Name)
		}
	}
	if m, err := findInUse(ctx, p, id); m != nil || err != nil {
		return m, err
	}
	return nil, NotFound(p, id)
}

// Matches reports whether an operator's choice names a backup: by its ID, or its number. An empty choice names all.
func Matches(id, choice string) bool {
	return choice == "" || choice == id || strings.TrimLeft(choice, "0") == strconv.Itoa(numberOf(id))
}

// NotFound is the error for a choice that names no backup.
func NotFound(p place.Place, choice string) error {
	if choice == "" {
		return fmt.Errorf("there is no finished backup in %v", p)
	}
	return fmt.Errorf("there is no finished backup %q in %v", choice, p)
}

var idPattern = regexp.MustCompile(`^\d{8}-\d{8}T\d{6}Z-\w+$`)

// newID has the milliseconds too, since backups that run at once have the same number, and their IDs say which is the newer.
func newID(number int, began time.Time, nonce string) string {
	return fmt.Sprintf("%08d-%s-%03d%.6s", number, began.UTC().Format("20060102T150405Z"), began.Nanosecond()/1e6, nonce)
}

func numberOf(id string) int {
	number, _ := strconv.Atoi(id[:8])
	return number
}
