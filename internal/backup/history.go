package backup

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
)

// A restore begins a new history, which shares the old one only up to its backup. The place may hold later backups of the old one,
// and those of other restored grids. They have states that this grid has never had.

func (m *Manifest) origin() *apiv1.BackupOrigin {
	return &apiv1.BackupOrigin{Backup: &apiv1.FinishedBackup{Id: m.ID, Began: timestamppb.New(m.Began)}, History: m.History, Cut: m.Cut}
}

// IsPastOf reports whether a backup holds a state that a grid has had.
func (m *Manifest) IsPastOf(own *apiv1.BackupStatus) bool {
	if m.Grid != own.GetGrid() {
		return false
	}
	return m.History == own.GetHistory() || m.ID == own.GetLast().GetId() || slices.ContainsFunc(own.GetOrigins(), func(o *apiv1.BackupOrigin) bool {
		if m.Cut == 0 || o.Cut == 0 { // an earlier release has taken one of them
			return m.History == o.History && !m.Began.After(o.Backup.GetBegan().AsTime())
		}
		return m.History == o.History && m.Cut <= o.Cut
	})
}

// mayBeLeftBehind is for a backup that IsPastOf a grid. A restore by an earlier release has not named the history that it began, so
// of those with no history a grid can vouch only for its last, for its origins, and for cuts that it has got to.
func (m *Manifest) mayBeLeftBehind(own *apiv1.BackupStatus) bool {
	isOrigin := slices.ContainsFunc(own.GetOrigins(), func(o *apiv1.BackupOrigin) bool { return o.Backup.GetId() == m.ID })
	if m.History != "" || m.ID == own.GetLast().GetId() || isOrigin {
		return false
	}
	return m.Cut == 0 || own.GetHistory() == "" && m.Cut > own.GetLastCut()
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
		case m.IsPastOf(own) && m.mayBeLeftBehind(own):
			return nil, fmt.Errorf("backup %s is not the last that this grid knows of, so a restore by an earlier release may have left it behind. "+
				"Name a backup with --id: this one or, if the grid was restored from an older one, that", m.ID)
		case m.IsPastOf(own):
			return m, nil
		case m.Grid != own.GetGrid():
			return nil, fmt.Errorf("%v holds the backups of another grid", p)
		}
	}
	return nil, fmt.Errorf("all backups in %v are of a history that a restore has left, and hold states that this grid has never had. To take one anyway, name it with --id", p)
}
