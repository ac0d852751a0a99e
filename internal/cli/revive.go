package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/backup"
	"meridian/internal/backup/place"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/statemachine/host"
)

// A revival is one run of the revive command. Any run may be repeated, and goes on where the last has stopped.
type revival struct {
	*remote
	group        uint32
	id           string
	sure, erased bool
	loseCalls    bool
	loss         *apiv1.BackupResponse
	callees      map[grid.ServiceID]host.Counterpart // nil for a backup of the grid's own past: see host.ForeignCalls
	from         place.Place
	loaded       *backup.Manifest // once this run has loaded all services from it
	release      func()           // lets that be pruned
}

func reviveCommand() *cobra.Command {
	var v revival
	var resume, clocksAreRight bool
	var addresses []string
	cmd := &cobra.Command{
		Use:   "revive GROUP PLACE",
		Short: "Bring a lost group's services back from a backup, at their own addresses",
		Long: `Revive retires a group that is down for good, and gives its services to the other groups,
with the state and code that they had in a backup. All that they have done since is lost, while
the rest of the grid keeps what it has done. Without --yes, it only says what would be lost.

Each call in doubt, to or from them, ends as "lost". Their timers may repeat what they did
after the backup, so the services reject calls and run nothing until you give --resume.
They run no call that has no era until you vouch for the clocks: when asked, with
--clocks-are-right, or later with "meridian trust-clocks".
If the command is cut short, run it again. If the group can be brought back, do that instead.`,
		Example: `  meridian revive 2 /backups/grid
  meridian revive 2 /backups/grid --yes --clocks-are-right
  meridian revive 2 --resume --address cart-7`,
		Args:              arguments("GROUP", "[PLACE]"),
		ValidArgsFunction: completeFirst(completeGroups),
		RunE: online(func(ctx context.Context, r *remote, args []string) (err error) {
			v.remote = r
			if v.group, err = parseGroup(args[0]); err != nil {
				return err
			} else if !resume && (len(args) < 2 || len(addresses) > 0) {
				return misuse(r.cmd, errors.New("give a PLACE, or --resume. Only that takes --address"))
			}
			if len(args) > 1 {
				err = v.revive(ctx, args[1], resume)
			}
			if err == nil && resume {
				err = v.resume(ctx, addresses)
			}
			if err == nil {
				err = offerTrust(ctx, r, clocksAreRight)
			}
			if failure := v.restoreUsage(ctx); failure != nil { // last, so that no service waits for it
				r.note("Warning: the usage of deleted services may be too low until you run this again: %v", failure)
			} else if v.loaded != nil { // otherwise the mark outlasts this run, since the next needs the same backup
				v.release()
			}
			return err
		}),
	}
	f := cmd.Flags()
	addBackupIDFlag(cmd, &v.id)
	// Gains a lost group's services back at their addresses. Off, since it gives up for good all that the group has confirmed since the
	// backup. Give it only if a majority of the group's disks is gone. See journal/backups.md.
	f.BoolVar(&v.sure, "yes", false, "the group is gone for good, and I accept the loss")
	f.BoolVar(&v.erased, "erased", false, "as for retire: no machine that is gone will ever run again")
	// Gains a backup that may be of another history, though its services have unfinished calls. Off, since those lose outcomes that
	// their callees may have. Give it if no other backup will do. See journal/bugs/L2130-a-restore-by-a3ed2929-left-no-branch.md.
	f.BoolVar(&v.loseCalls, "lose-calls", false, "take a backup that may be of another history, and end its services' unfinished calls as lost")
	addClocksFlag(cmd, &clocksAreRight)
	f.BoolVar(&resume, "resume", false, "let the revived services run")
	f.StringSliceVar(&addresses, "address", nil, "with --resume: only these, separated by commas")
	return cmd
}

func (v *revival) revive(ctx context.Context, name string, resuming bool) error {
	from, err := place.Open(name)
	if err != nil {
		return err
	}
	retirement, err := signRetirement(v.cmd, &apiv1.RetireGroupRequest{Group: v.group, Dead: true, Erased: v.erased})
	if err != nil {
		return err
	}
	group, m, err := v.findBackup(ctx, from)
	if err != nil {
		return adviseOnDamage(err)
	}
	release := func() {}
	if v.sure || group.Retired {
		if release, err = useBackup(v.cmd, from, m, fmt.Sprint("group", v.group)); err != nil {
			return err
		}
	}
	catalog, err := backup.ReadCatalog(ctx, from, m)
	if err == nil && m.LineageIn(v.loss.Status) != backup.OwnPast {
		var all []*apiv1.Service
		all, err = v.list(ctx, new(apiv1.ListServicesRequest))
		v.callees = catalog.Renumbering(all)
		err = cmp.Or(err, catalog.DropOtherClasses(ctx, v.loss.Classes))
	}
	if err == nil && !group.Retired {
		err = v.confirm(ctx, m, catalog, retirement)
	}
	if err != nil {
		if !group.Retired { // otherwise the mark outlasts this run, since the next needs the same backup
			release()
		}
		return adviseOnDamage(err)
	}
	v.note("Retiring group %d, which takes about 20 s.", v.group)
	retirement.Backup = m.ID
	if _, err := v.retire(ctx, retirement); err != nil {
		return err
	}
	if group, err = v.findGroup(ctx); err != nil {
		return err
	} else if group.Backup != m.ID { // another run has retired it first
		release()
		return v.begunWith(group.Backup)
	}
	services, err := v.list(ctx, &apiv1.ListServicesRequest{RevivedFrom: &v.group})
	if err != nil {
		return err
	}
	catalog.Sort(services)
	if err := eachService(services, func(s *apiv1.Service) error { return v.loadSomewhere(ctx, s, catalog) }); err != nil {
		if strings.Contains(err.Error(), "doesn't match the digest") {
			return advise(err, "Run this again. If it says the same, that service has keys that backup %s lacks: see %q in docs/runbook.md.",
				m.ID, "A revival that doesn't match its digest")
		}
		return advise(err, "Run this again to go on.")
	}
	v.from, v.loaded, v.release = from, m, release
	if resuming {
		return nil
	}
	return report(v.cmd, map[string]any{"revived": len(services), "backup": m.ID},
		"Revived %s from backup %s. They wait for \"meridian revive %d --resume\".", counted(len(services), "service"), m.ID, v.group)
}

func (v *revival) findGroup(ctx context.Context) (*apiv1.Group, error) {
	listed, err := ask(ctx, v.remote, v.api.Directory, new(apiv1.DirectoryRequest))
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(listed.Groups, func(g *apiv1.Group) bool { return g.Group == v.group })
	if i < 0 {
		return nil, fmt.Errorf("there is no group %d", v.group)
	}
	group := listed.Groups[i]
	if group.Retired && group.Backup == "" {
		return nil, fmt.Errorf("group %d was retired with no services to revive", v.group)
	}
	return group, nil
}

func (v *revival) begunWith(id string) error {
	return fmt.Errorf("the revival of group %d has begun with backup %s, and can't change to another", v.group, id)
}

// findBackup keeps to the backup with which the revival has begun.
func (v *revival) findBackup(ctx context.Context, from place.Place) (*apiv1.Group, *backup.Manifest, error) {
	group, err := v.findGroup(ctx)
	if err != nil {
		return nil, nil, err
	}
	own, err := ask(ctx, v.remote, v.api.Backup, &apiv1.BackupRequest{LostGroup: &v.group})
	if err != nil {
		return nil, nil, err
	}
	v.loss = own
	var m *backup.Manifest
	if id := cmp.Or(group.Backup, v.id); id != "" {
		m, err = backup.Find(ctx, from, id)
	} else {
		m, err = backup.FindOwn(ctx, from, own.Status)
	}
	switch {
	case err != nil:
	case !backup.Matches(m.ID, v.id):
		err = v.begunWith(m.ID)
	case m.Grid != own.Status.GetGrid():
		err = fmt.Errorf("%v holds the backups of another grid", from)
	case own.Formats != formats.Current.String():
		err = fmt.Errorf("the grid has the formats %s, and this build %v: use the grid's build", own.Formats, formats.Current)
	case !backup.CanRevive(versions.Parse(m.Formats)):
		err = advise(fmt.Errorf("backup %s has the formats %s, and the grid %s", m.ID, m.Formats, own.Formats),
			"To convert it, restore it into an empty folder, and back that grid up to a new place.")
	case m.LineageIn(own.Status) == backup.UnknownHistory:
		v.note("Warning: a restore by an earlier release may have left backup %s behind. It would then hold states that this grid has never had.", m.ID)
	case m.LineageIn(own.Status) == backup.LeftBehind:
		v.note("Warning: backup %s is of a history that a restore has left. It holds states that this grid has never had.", m.ID)
	}
	return group, m, err
}

// confirm reads all that the revival will need, and says what will be lost. It completes the request to retire the group.
func (v *revival) confirm(ctx context.Context, m *backup.Manifest, catalog backup.Catalog, retirement *apiv1.RetireGroupRequest) error {
	services, err := v.list(ctx, &apiv1.ListServicesRequest{Group: &v.group})
	if err != nil {
		return err
	}
	catalog.Sort(services)
	retirement.BackedUpMoves = catalog.BackedUpMoves(services)
	var mu sync.Mutex
	var timers, calls, replies int
	var absent, partial, upgraded, undated, moving, entangled []string
	lastUpgrade := map[uint32]uint64{}
	for _, u := range v.loss.Upgrades {
		lastUpgrade[u.Service] = u.Version
	}
	if err := eachService(services, func(s *apiv1.Service) error {
		if slices.Contains(v.loss.WithSource, s.Id) && !slices.Contains(retirement.BackedUpMoves, s.Move) {
			mu.Lock()
			defer mu.Unlock()
			name := s.Address
			if s.Revivals > 0 { // only its source knows which
				name += " (or to the backup, if its last revival had yet to load it)"
			}
			moving = append(moving, name)
			return nil
		}
		saved, found := v.find(catalog, s)
		var old []byte
		estate, err := saved.Send(ctx, s.Module, func([]byte) error { return nil }, func(m *apiv1.Module) error {
			old = m.Hash
			return nil
		})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if estate.Calls > 0 && v.callees != nil {
			entangled = append(entangled, s.Address)
		}
		name := s.Address
		if timers, calls, replies = timers+estate.Timers, calls+estate.Calls, replies+estate.Replies; estate.Partial() {
			partial, name = append(partial, s.Address), name+" (after its import)"
		} else if !found {
			absent = append(absent, s.Address)
		}
		if old != nil {
			upgraded = append(upgraded, fmt.Sprintf("%s, from module %x to %x", name, s.Module, old))
		} else if found && lastUpgrade[s.Id] > 0 && m.Version == 0 {
			undated = append(undated, name)
		} else if (found || estate.Partial()) && lastUpgrade[s.Id] > m.Version { // one that begins empty has its latest code and form
			upgraded = append(upgraded, name+", which keeps its module, but loses any migration since")
		}
		return nil
	}); err != nil {
		return err
	}
	// This grid may have given those calls' numbers to other calls, and their callees' numbers to other services or to none.
	if slices.Sort(entangled); len(entangled) > 0 && !v.loseCalls {
		return advise(fmt.Errorf("nothing was changed, since in backup %s these services have unfinished calls that may be of another history: %s", m.ID, strings.Join(entangled, ", ")),
			"Choose another backup, or add --lose-calls: each such call then ends as lost.")
	}
	v.note("Group %d owns %s. They go back to backup %s, which began at %s, %s ago.",
		v.group, counted(len(services), "service"), m.ID, timeText(m.Began), durationText(time.Since(m.Began)))
	v.note("  Every call that they have confirmed since then is lost. Other services keep what they have done.")
	if v.callees == nil {
		v.note("  Calls that they were waiting for then: %d. Those end as lost, unless their callees have the outcomes. So do all that wait for them now.", calls)
	} else {
		v.note("  Calls that they had not finished then: %d. Those all end as lost. So do all that wait for them now.", calls)
	}
	v.note("  Timers that may have fired since, and will fire again: %d. Deferred replies that will reach nobody: %d.", timers, replies)
	if slices.Sort(moving); len(moving) > 0 {
		v.note("  These go back only to the moment of their moves, whose sources still have their states: %s.", strings.Join(moving, ", "))
	}
	if slices.Sort(absent); len(absent) > 0 {
		v.note("  These are newer than the backup, and begin empty: %s.", strings.Join(absent, ", "))
	}
	if slices.Sort(partial); len(partial) > 0 {
		v.note("  The backup has none or only part of these imports. They take no calls until you run \"meridian import\" again: %s.", strings.Join(partial, ", "))
	}
	if slices.Sort(upgraded); len(upgraded) > 0 {
		v.note("  These have been upgraded since, and go back to the code that fits their data. Repeat those upgrades, with their migrations:")
		for _, line := range upgraded {
			v.note("    %s", line)
		}
	}
	if slices.Sort(undated); len(undated) > 0 {
		v.note("  These keep their modules. A backup of an earlier release doesn't say whether they have been migrated since. Repeat only such migrations: %s.", strings.Join(undated, ", "))
	}
	if !v.sure {
		return advise(errors.New("nothing was changed"), "If group %d can be brought back, do that instead. Otherwise add --yes.", v.group)
	}
	return nil
}

func (v *revival) find(catalog backup.Catalog, s *apiv1.Service) (backup.Service, bool) {
	saved, found := catalog.Find(s)
	_, saved.Imported = slices.BinarySearch(v.loss.Imported, s.Id)
	if v.callees != nil {
		saved.Foreign = host.NewForeignCalls(host.Counterpart{ID: grid.ServiceID(s.Id), Partition: s.Class != nil}, s.Revivals, v.callees)
	}
	return saved, found
}

func (v *revival) list(ctx context.Context, q *apiv1.ListServicesRequest) (services []*apiv1.Service, err error) {
	for {
		page, err := ask(ctx, v.remote, v.api.ListServices, q)
		if err != nil {
			return nil, err
		}
		if services, q.After = append(services, page.Services...), page.Next; q.After == "" {
			return services, nil
		}
	}
}

// eachService goes on after a failure, so that one service doesn't hold up the others, and returns the first.
func eachService(services []*apiv1.Service, do func(*apiv1.Service) error) error {
	var all errgroup.Group
	all.SetLimit(8)
	for _, s := range services {
		all.Go(func() error {
			if err := do(s); err != nil {
				return fmt.Errorf("%s: %w", s.Address, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// step makes a call that may be repeated. The first may go to the lost group, and then has no known outcome.
func (v *revival) step(ctx context.Context, s *apiv1.Service, method string) (state string, err error) {
	// A service that is beyond both steps would have the call wait for its turn, and for its tenant's quota.
	seen, err := ask(ctx, v.remote, v.api.Inspect, &apiv1.InspectRequest{Address: s.Address, List: apiv1.InspectRequest_LIST_KEYS, Limit: 1})
	if state = seen.GetRevival(); err == nil && (state == grid.RevivalOver || state == grid.RevivalImporting) {
		return state, nil
	}
	for tries := 1; ; tries++ {
		reply, err := v.client.Call(ctx, s.Address, method, host.PageFor(s.Revivals, nil))
		if !errors.Is(err, client.ErrOutcomeUnknown) || tries == 3 {
			return string(reply.Body), err
		}
	}
}

func (v *revival) resume(ctx context.Context, addresses []string) error {
	services, err := v.list(ctx, &apiv1.ListServicesRequest{RevivedFrom: &v.group, Addresses: addresses})
	if err != nil {
		return err
	}
	for _, address := range addresses {
		if !slices.ContainsFunc(services, func(s *apiv1.Service) bool { return s.Address == address || isPartitionOf(s, address) }) {
			return fmt.Errorf("nothing was resumed: %q was not revived from group %d", address, v.group)
		}
	}
	if len(services) == 0 && v.loaded == nil {
		return fmt.Errorf("no service was revived from group %d", v.group)
	}
	var mu sync.Mutex
	resumed := len(services)
	if err := eachService(services, func(s *apiv1.Service) error {
		state, err := v.step(ctx, s, grid.MethodResume)
		if state == grid.RevivalImporting {
			mu.Lock()
			defer mu.Unlock()
			resumed--
			v.note("%s takes no calls until you run \"meridian import\" again.", s.Address)
		}
		return err
	}); err != nil {
		return err
	}
	return report(v.cmd, map[string]int{"resumed": resumed}, "Resumed %s.", counted(resumed, "service"))
}
