// Package datadir looks after the folder that holds a replica's log and store. It opens the store, repairs it or sets it aside if it is
// damaged, gives up files that can't be read, and finds disks that hang. It knows nothing of the group, from which the replica then heals.
package datadir

import (
	"errors"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/storage/aside"
	"meridian/internal/storage/durable"
	"meridian/internal/storage/store"
)

// What a replica keeps in its folder.
const (
	Log        = "log"
	State      = "state"
	Damaged    = "state.damaged" // set aside until another state has replaced it, in case it is the last copy
	Unreadable = "unreadable"    // kept until the replica has caught up, in case the files can be read after all
	DamageMark = "damage-found"  // and a dot and the table's name, if the damage was in one. A name needs no block, and no crash leaves half of it
)

// Folders are those that hold its data.
var Folders = []string{Log, State, Damaged}

// A Dir is one replica's folder. It keeps nothing in memory.
type Dir struct {
	FS    vfs.FS
	Root  string
	Alone bool // the group has no other replica to heal from
	Log   *slog.Logger
	Event func(name string)
}

// Path returns that of something in the folder.
func (d Dir) Path(name string) string { return d.FS.PathJoin(d.Root, name) }

// OpenStore opens the store. If that is damaged it erases the arriving copies that are, and if the damage is elsewhere it sets
// the store aside, and opens an empty one. It fails for as long as an unreadable file is to be waited for.
func (d Dir) OpenStore(options store.Options, unreadableOpenings *limits.Count) (s *store.Store, setAside bool, err error) {
	if err := errors.Join(d.damagedState().Finish(), d.unreadable(Log).Finish()); err != nil {
		return nil, false, err
	}
	if setAside, err = d.reviewUnreadable(unreadableOpenings); err != nil {
		return nil, setAside, err
	}
	if len(d.damageMarks()) > 0 {
		err = store.ErrDamaged
	} else {
		s, err = store.Open(d.FS, d.Path(State), options)
	}
	if errors.Is(err, store.ErrDamaged) {
		if err = d.repairStore(options, err); err == nil {
			s, err = store.Open(d.FS, d.Path(State), options)
		}
	}
	if errors.Is(err, store.ErrDamaged) && !d.Alone {
		if setAside, err = true, d.setStateAside(err); err == nil {
			s, err = store.Open(d.FS, d.Path(State), options)
		}
	}
	d.markUnreadable(err)
	return s, setAside, err
}

// repairStore erases a store's damaged copies. If it has none, and may still use what is damaged, the damage is returned.
func (d Dir) repairStore(options store.Options, damage error) error {
	// The mark goes first. After a crash, a mark that no copy explains would cost the whole state.
	if marks := d.damageMarks(); len(marks) == 1 {
		_, options.DamagedTable, _ = strings.Cut(marks[0], ".")
	}
	erased, err := store.Repair(d.FS, d.Path(State), options, d.removeDamageMark)
	gone := false
	if err == nil && len(erased) == 0 && !d.Alone && options.DamagedTable != "" {
		gone, err = store.Lacks(d.FS, d.Path(State), options, options.DamagedTable)
	}
	switch {
	case err != nil:
		return err
	case len(erased) > 0:
		d.Log.Warn("erased damaged copies of arriving services, which will be fetched again", "copies", len(erased))
		d.Event("damaged copy erased")
	case !d.Alone && !gone:
		return damage
	default: // the damaged table has gone. Or there is no other state, so it goes on with this one as far as it can
		if err := d.removeDamageMark(); err != nil {
			return err
		}
	}
	return nil
}

// MarkDamage leaves word for the next start, which might not come upon the bad block by itself.
func (d Dir) MarkDamage(cause error) {
	if d.markUnreadable(cause); !errors.Is(cause, store.ErrDamaged) {
		return
	}
	name := DamageMark
	if path := store.DamagedTable(cause); path != "" {
		name += "." + d.FS.PathBase(path)
	}
	if mark, err := d.FS.Create(d.Path(name), vfs.WriteCategoryUnspecified); err == nil {
		_ = mark.Close() // if the mark is lost, the damage is found again
	}
}

func (d Dir) damageMarks() []string {
	names, _ := d.FS.List(d.Root)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, DamageMark) })
}

// removeDamageMark also makes the other changes to the replica's folder durable.
func (d Dir) removeDamageMark() error {
	for _, name := range d.damageMarks() {
		if err := d.FS.RemoveAll(d.Path(name)); err != nil {
			return err
		}
	}
	return durable.SyncDir(d.FS, d.Root)
}

func (d Dir) setStateAside(why error) error {
	d.Log.Error("the state on disk is damaged, and will be rebuilt", "error", why)
	d.Event("damaged state set aside")
	if err := d.damagedState().TakeAll(); err != nil {
		return err
	}
	return d.removeDamageMark()
}

// DiscardDamaged removes a state that was set aside, once another has replaced it.
func (d Dir) DiscardDamaged() {
	if err := d.damagedState().Discard(); err != nil {
		d.Log.Warn("could not remove the damaged state", "error", err)
	}
}

// aside returns where the files of one of the replica's folders go when they are given up.
func (d Dir) aside(folder, name string) aside.Place {
	return aside.Place{FS: d.FS, Root: d.Root, Folder: folder, Name: name}
}

func (d Dir) damagedState() aside.Place { return d.aside(State, Damaged) }
