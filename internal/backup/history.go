package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
	"meridian/internal/protocol/versions"
)

// A restore begins a new history, which shares the old one only up to its backup. The place may hold later backups of the old one,
// and those of other restored grids. They have states that this grid has never had.

// An Origin is a backup that a grid was restored from, as a manifest names it.
type Origin struct {
	ID      string    `json:"id"`
	Began   time.Time `json:"began"`
	History string    `json:"history,omitempty"`
	Cut     uint64    `json:"cut,omitempty"`
}

func (o Origin) message() *apiv1.BackupOrigin {
	return &apiv1.BackupOrigin{Backup: &apiv1.FinishedBackup{Id: o.ID, Began: timestamppb.New(o.Began)}, History: o.History, Cut: o.Cut}
}

func (m *Manifest) origin() *apiv1.BackupOrigin {
	return Origin{m.ID, m.Began, m.History, m.Cut}.message()
}

func originsOf(own *apiv1.BackupStatus) (origins []Origin) {
	for _, o := range own.Origins {
		origins = append(origins, Origin{o.Backup.GetId(), o.Backup.GetBegan().AsTime(), o.History, o.Cut})
	}
	return origins
}

// isRivalOf reports whether a backup is of another history than a second one, and holds states that the second's grid has never had.
// Nothing in a place says which of two such grids is the real one, and which a drill.
func (m *Manifest) isRivalOf(other *Manifest) bool {
	past := &apiv1.BackupStatus{Grid: other.Grid, History: other.History}
	for _, o := range other.Origins {
		past.Origins = append(past.Origins, o.message())
	}
	return m.LineageIn(past) == LeftBehind
}

// firstWithOrigins is the first of the formats whose manifests name their origins.
var firstWithOrigins = versions.Set{28}

// FindToRestore is Find, but it doesn't take the newest backup for "" if that has a rival.
func FindToRestore(ctx context.Context, p place.Place, id string) (*Manifest, error) {
	newest, err := Find(ctx, p, id)
	if err != nil || id != "" {
		return newest, err
	}
	ids, err := listIDs(ctx, p, manifestFolder)
	if err != nil {
		return nil, err
	}
	for _, o := range slices.Backward(ids) {
		switch m, err := readManifest(ctx, p, manifestFolder, o.Name); {
		case errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist): // it can't be the one that is meant
		case err != nil:
			return nil, err
		case m.isRivalOf(newest):
			why := "as when a restored grid has run beside the first"
			if slices.Compare(versions.Parse(newest.Formats), firstWithOrigins) < 0 {
				why = "and the newest is of 409739d9 or earlier, so it doesn't say whether its grid has replaced the other or run beside it"
			}
			return nil, fmt.Errorf("%v holds the backups of two histories, %s. "+
				"The newest of one is %s, and of the other %s. The first is the place's latest. Name the one that you mean with --id", p, why, newest.ID, m.ID)
		}
	}
	return newest, nil
}

// A Lineage says whether a backup holds a state that a grid has had.
type Lineage int

// The lineages.
const (
	OwnPast Lineage = iota
	// UnknownHistory is that of most backups whose history has no name. a3ed2929 named none when it restored a grid, so the histories on
	// both sides of such a restore look the same, and their cuts have the same numbers.
	UnknownHistory
	LeftBehind // by a restore, or it is of another grid altogether
)

// LineageIn judges a backup by what a grid knows of its own past.
func (m *Manifest) LineageIn(own *apiv1.BackupStatus) Lineage {
	isOrigin := slices.ContainsFunc(own.GetOrigins(), func(o *apiv1.BackupOrigin) bool { return o.Backup.GetId() == m.ID })
	origin := slices.IndexFunc(own.GetOrigins(), func(o *apiv1.BackupOrigin) bool { return o.History == m.History })
	switch {
	case m.Grid != own.GetGrid():
		return LeftBehind
	case isOrigin || m.ID == own.GetLast().GetId() || m.ID == own.GetLastUnnamed():
		return OwnPast
	case origin >= 0 && m.follows(own.Origins[origin]):
		return LeftBehind
	case m.History == "":
		return UnknownHistory
	case origin >= 0 || m.History == own.GetHistory():
		return OwnPast
	}
	return LeftBehind
}

func (m *Manifest) follows(o *apiv1.BackupOrigin) bool {
	if m.Cut == 0 || o.Cut == 0 { // a3ed2929 has taken one of them
		return m.Began.After(o.Backup.GetBegan().AsTime())
	}
	return m.Cut > o.Cut
}

// FindOwn returns the newest backup of a grid's own past. Like Find, it never passes over one that it can't read.
func FindOwn(ctx context.Context, p place.Place, own *apiv1.BackupStatus) (*Manifest, error) {
	ids, err := listIDs(ctx, p, manifestFolder)
	if err != nil {
		return nil, err
	} else if len(ids) == 0 {
		return nil, NotFound(p, "")
	}
	for _, o := range slices.Backward(ids) {
		switch m, err := readManifest(ctx, p, manifestFolder, o.Name); {
		case err != nil:
			return m, err
		case m.LineageIn(own) == UnknownHistory:
			return nil, fmt.Errorf("backup %s is not the last that this grid knows of, so a restore by an earlier release may have left it behind. "+
				"Name a backup with --id: this one or, if the grid was restored from an older one, that", m.ID)
		case m.LineageIn(own) == OwnPast:
			return m, nil
		case m.Grid != own.GetGrid():
			return nil, fmt.Errorf("%v holds the backups of another grid", p)
		}
	}
	return nil, fmt.Errorf("all backups in %v are of a history that a restore has left, and hold states that this grid has never had. To take one anyway, name it with --id", p)
}
