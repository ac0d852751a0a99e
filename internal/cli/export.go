package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/archive"
	"meridian/internal/protocol/grid"
)

func exportCommand() *cobra.Command {
	var dataOnly bool
	cmd := &cobra.Command{
		Use:   "export ADDRESS FILE",
		Short: "Save a running service's code and state to a file",
		Long: `Export reads a service's keys and values as of one moment, while it goes on running, and
checks them against its digest. It has every call that was confirmed before it began, and
FILE is replaced only by a complete export.

Timers, calls that the service waits for and replies that it has put off can't be part of
an export. A service that has any is refused, unless --data-only says to do without them.

The address may be a class's name. All partitions are then read as of one moment, and their
calls wait while each of their groups writes a checkpoint.`,
		Example:           "  meridian export visits visits.export",
		Args:              arguments("ADDRESS", "FILE"),
		ValidArgsFunction: completeFirst(completeAddresses),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if _, isPartition := grid.ClassOf(args[0]); isPartition {
				return errPartitionsExport
			}
			request := &apiv1.ExportRequest{Address: args[0], DataOnly: dataOnly}
			return r.orItsPartitions(ctx, args[0], func() error {
				end, err := r.exportTo(ctx, request, args[1])
				if err != nil {
					return err
				}
				return r.say(end, "%s is saved in %s: %s", args[0], args[1], contentsText(end))
			}, func(partitions []*apiv1.Service) error { return exportClass(ctx, r, request, partitions, args[1]) })
		}),
	}
	// Gains an export of a service that has timers or calls under way; that was not measured. Off, since the file then lacks
	// those. Turn it on if the data alone is what you need. See journal/bugs/L24-export-drops-timers.md.
	cmd.Flags().BoolVar(&dataOnly, "data-only", false, "export even if that leaves out timers and calls under way")
	return cmd
}

var errPartitionsExport = errors.New("a partition can't be imported alone: export its whole class")

func (r *remote) exportTo(ctx context.Context, request *apiv1.ExportRequest, path string) (end *apiv1.ExportEnd, err error) {
	err = writeWhole(path, func(w io.Writer) (err error) {
		progress := r.newGauge("exported", 0)
		defer progress.close()
		end, err = r.exportWhenAllowed(ctx, request, archive.NewWriter(w).Write, progress.add)
		return err
	})
	return end, err
}

// exportWhenAllowed waits for the token's limits, which refuse a request before any of its answer.
func (r *remote) exportWhenAllowed(ctx context.Context, request *apiv1.ExportRequest, write func(*apiv1.ExportResponse) error, received func(bytes int)) (*apiv1.ExportEnd, error) {
	for began := time.Now(); ; {
		end, err := r.export(ctx, request, write, received)
		if !overRate(err) || time.Since(began) > r.config.Timeout || pause(ctx, time.Second) != nil {
			return end, err
		}
	}
}

func contentsText(end *apiv1.ExportEnd) string {
	text := fmt.Sprintf("%s, %s, digest %s", counted(int(end.Keys), "key"), sizeText(end.Bytes), digestText(end.Digest))
	if end.LeftOut != nil {
		text += ", without " + end.LeftOut.Words()
	}
	return text
}

func (r *remote) export(ctx context.Context, request *apiv1.ExportRequest, write func(*apiv1.ExportResponse) error, received func(bytes int)) (end *apiv1.ExportEnd, err error) {
	if request.WholeClass && r.check != nil { // an older gateway would ignore that field
		if err := r.check(ctx); err != nil {
			return nil, r.explainExport(err)
		}
	}
	stream, err := r.api.Export(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, r.explainExport(err)
	}
	defer stream.Close()
	for stream.Receive() {
		if err := write(stream.Msg()); err != nil {
			return nil, err
		}
		received(len(stream.Msg().GetPage()))
		end = stream.Msg().GetEnd()
	}
	if err := stream.Err(); err != nil {
		return nil, r.explainExport(err)
	}
	if end == nil {
		return nil, advise(errors.New("the export was cut short"), "Run it again.")
	}
	r.exportedAsOf = stream.ResponseHeader().Get(apiv1.AsOfHeader)
	return end, nil
}

// explainExport is explain for a request that changes nothing, and is not sent again until the time is up.
func (r *remote) explainExport(err error) error {
	if mayHaveHappened(err) && !unreachable(err) && !untrusted(err) {
		return advise(apiError{err}, `Nothing was saved. Run it again, or see "meridian status".`)
	}
	return r.explain(err)
}

func importCommand() *cobra.Command {
	var address, owner string
	var group groupFlag
	cmd := &cobra.Command{
		Use:   "import FILE [--address A]",
		Short: "Make a new service from an export",
		Long: `Import creates a service with an export's code and state. It takes no calls until the grid
has checked the state's digest. An import that was interrupted can be run again.

If an operator imports it, it belongs to the subject that owned the exported service.
Anyone else's import is their own.`,
		Example: "  meridian import visits.export --address visits-copy",
		Args:    arguments("FILE"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			// A damaged file must be found out first, as even a failed import uses up its address.
			file, sections, err := openArchive(args[0])
			if err != nil {
				return advise(err, `Nothing was imported. "meridian export" makes such files.`)
			}
			defer file.Close()
			head, fill := sections[0].Head, r.importService
			if head.Class != nil {
				fill = r.importClass
			}
			if address == "" {
				address, _ = grid.ClassOf(head.Address)
			}
			wanted := &apiv1.NewService{Address: address, Group: group.number, Importing: true, Owner: cmp.Or(owner, head.Owner), Migrated: head.Migrated}
			if grid.Prefix(address) == head.Tenant {
				wanted.Tenant = head.Tenant // or in another grid, all who have no tenant could call it
			}
			service, end, err := fill(ctx, file, sections, wanted)
			if connect.CodeOf(err) == connect.CodePermissionDenied && service == nil && wanted.Owner != owner { // it is no operator's import
				wanted.Owner = ""
				service, end, err = fill(ctx, file, sections, wanted)
			}
			if err != nil {
				return err
			}
			whose := fmt.Sprintf("%q", service.Owner)
			if service.Tenant != "" {
				whose = fmt.Sprintf("the tenant %q, and is %s", service.Tenant, service.Audience.Words())
			}
			if head.Class != nil {
				return r.say(service, "The class %s has %s: %s. It belongs to %s.", address, counted(len(sections), "partition"), contentsText(end), whose)
			}
			return r.say(service, "%s runs on group %d: %s. It belongs to %s.", address, service.Group, contentsText(end), whose)
		}),
	}
	cmd.Flags().StringVar(&address, "address", "", "the new service's address (default: the exported one's)")
	cmd.Flags().StringVar(&owner, "owner", "", "the `subject` that it is to belong to; only for operators")
	group.add(cmd, "group", "the group to run it on (default: the one with the fewest services)")
	return cmd
}

// openArchive checks an export, and returns it open at its start. By the second reading, another may have its name.
func openArchive(path string) (*os.File, []archive.Section, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, nil, fmt.Errorf("%s is no plain file, and an export must be read twice", path)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	sections, err := archive.Index(f)
	if errors.Is(err, archive.ErrDamaged) {
		err = fmt.Errorf("%s: %w", path, err)
	} else if err == nil {
		_, err = f.Seek(0, io.SeekStart)
	}
	if err != nil {
		f.Close()
		return nil, nil, err
	}
	return f, sections, nil
}

// importService creates the service that an archive is to fill, and fills it.
func (r *remote) importService(ctx context.Context, file *os.File, sections []archive.Section, wanted *apiv1.NewService) (*apiv1.Service, *apiv1.ExportEnd, error) {
	summary := sections[0].Summary
	wanted.Export = summary.Key(wanted.Address) // so that a second try finds the service of the first
	deployed, err := ask(ctx, r, r.api.Deploy, &apiv1.DeployRequest{
		Module:   &apiv1.Module{Code: summary.Head.Module.GetCode()},
		Services: []*apiv1.NewService{wanted},
	})
	if err != nil {
		return nil, nil, err
	}
	progress := r.newGauge("imported", summary.PageBytes)
	defer progress.close()
	return deployed.Services[0], summary.End, r.load(ctx, file, summary, deployed.Services[0], progress.add)
}

// load fills a new service from an archive that has been checked, and opens it.
func (r *remote) load(ctx context.Context, file io.Reader, summary archive.Summary, service *apiv1.Service, sent func(bytes int)) error {
	_, err := archive.Read(bufio.NewReader(file), func(page []byte) error {
		_, err := ask(ctx, r, r.api.Import, &apiv1.ImportRequest{Address: service.Address, Page: page})
		sent(len(page))
		return err
	})
	// Pages are refused if an earlier try has finished. The digest then says whether the service is as it left it.
	if err == nil || connect.CodeOf(err) == connect.CodeFailedPrecondition {
		opening := r.open(ctx, service.Address, summary.End.Digest, err == nil)
		if err == nil || connect.CodeOf(opening) != connect.CodeFailedPrecondition {
			err = opening
		}
	}
	return err
}

// open ends an import. The service takes calls from the first copy of the request on, so a resend may find that it has
// changed. That is a success, if it is this command that has filled it.
func (r *remote) open(ctx context.Context, address string, digest uint64, filled bool) error {
	var copies atomic.Int32 // net/http too resends a request that has a key
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { copies.Add(1) }})
	_, err := ask(ctx, r, r.api.Import, &apiv1.ImportRequest{Address: address, Digest: &digest})
	if filled && copies.Load() > 1 && connect.CodeOf(err) == connect.CodeAlreadyExists {
		return nil
	}
	return err
}

// A gauge shows how many bytes have been sent or received, or how many partitions are done.
type gauge struct {
	r           *remote
	verb        string
	done, total int64 // the total is 0 if it is not known
	shown       time.Time
	text        func(int64) string
}

func (r *remote) newGauge(verb string, total int64) *gauge {
	r.screen = openScreen(r.errOut)
	return &gauge{r: r, verb: verb, total: total, shown: time.Now(), text: sizeText}
}

func (g *gauge) add(bytes int) {
	g.done += int64(bytes)
	text := g.verb + " " + g.text(g.done)
	if g.total > 0 {
		text += " of " + g.text(g.total)
	}
	switch since := time.Since(g.shown); {
	case g.r.screen == nil && since > linePause:
		g.r.note("%s", text)
	case g.r.screen != nil && since > framePause:
		if g.total > 0 {
			text = barText(share(g.done, g.total), 24) + " " + text
		}
		g.r.screen.draw(text)
	default:
		return
	}
	g.shown = time.Now()
}

func (g *gauge) close() {
	if g.r.screen != nil {
		g.r.screen.clear()
	}
}
