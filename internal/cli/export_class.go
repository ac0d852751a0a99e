package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/archive"
	"meridian/internal/protocol/grid"
)

// exportClass saves all partitions as of one moment. One that has been deleted is saved as empty.
func exportClass(ctx context.Context, r *remote, request *apiv1.ExportRequest, partitions []*apiv1.Service, path string) error {
	total := new(apiv1.ExportEnd)
	err := writeWhole(path, func(w io.Writer) error {
		progress := r.countPartitions("exported", partitions)
		defer progress.close()
		file := &classFile{w: w, class: request.Address}
		missing := 0
		if _, err := r.exportWhenAllowed(ctx, &apiv1.ExportRequest{Address: request.Address, DataOnly: request.DataOnly, WholeClass: true}, func(part *apiv1.ExportResponse) error {
			if end := part.GetEnd(); end != nil {
				addEnd(total, end)
				progress.add(1)
				missing = int(file.head.Class.Partitions) - int(progress.done)
			}
			return file.write(part)
		}, func(int) {}); err != nil {
			return err
		}
		if missing > 0 {
			r.note("%d of its partitions have been deleted, and are saved as empty.", missing)
		}
		return file.skipTo("")
	})
	if err != nil {
		return err
	}
	return r.say(total, "The class %s is saved in %s: %s", request.Address, path, contentsText(total))
}

func addEnd(total, end *apiv1.ExportEnd) {
	total.Digest, total.Keys, total.Bytes = total.Digest+end.Digest, total.Keys+end.Keys, total.Bytes+end.Bytes
	if before, more := total.LeftOut, end.LeftOut; more != nil {
		total.LeftOut = &apiv1.Unfinished{Timers: before.GetTimers() + more.Timers, Calls: before.GetCalls() + more.Calls, Replies: before.GetReplies() + more.Replies}
	}
}

// A classFile takes the parts of the partitions' exports, in order.
type classFile struct {
	w       io.Writer
	class   string
	head    *apiv1.ExportHead // the first that has come
	begun   int               // archives
	archive *archive.Writer   // the latest
}

func (f *classFile) write(part *apiv1.ExportResponse) error {
	head := part.GetHead()
	if head == nil {
		return f.archive.Write(part)
	}
	if f.head == nil {
		f.head = head
	} else if !bytes.Equal(head.Module.GetHash(), f.head.Module.GetHash()) {
		return advise(fmt.Errorf("%s and %s run different modules", f.head.Address, head.Address), `Run "meridian upgrade --class" with the latest code and no --migrate, which a revived class takes before its resume too. Then export again.`)
	}
	if err := f.skipTo(head.Address); err != nil {
		return err
	}
	return f.begin()
}

// skipTo writes empty archives for the partitions before one.
func (f *classFile) skipTo(address string) error {
	for f.begun < int(f.head.Class.Partitions) && grid.PartitionAddress(f.class, f.begun) != address {
		if err := f.begin(); err != nil {
			return err
		}
		if err := f.archive.Write(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_End{End: new(apiv1.ExportEnd)}}); err != nil {
			return err
		}
	}
	return nil
}

func (f *classFile) begin() error {
	head := proto.CloneOf(f.head)
	if head.Address = grid.PartitionAddress(f.class, f.begun); f.begun > 0 {
		head.Module.Code = nil
	}
	f.begun, f.archive = f.begun+1, archive.NewWriter(f.w)
	return f.archive.Write(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_Head{Head: head}})
}

// importClass creates all partitions, or finds those of an earlier try, and fills them. It returns the first, and what all hold.
func (r *remote) importClass(ctx context.Context, file *os.File, sections []archive.Section, wanted *apiv1.NewService) (*apiv1.Service, *apiv1.ExportEnd, error) {
	head, total := sections[0].Head, new(apiv1.ExportEnd)
	wanted.Export = archive.ClassKey(sections, wanted.Address)
	deployed, err := r.deployClass(ctx, &apiv1.Module{Code: head.Module.GetCode()}, &apiv1.NewClass{Partition: wanted, Partitions: head.Class.Partitions, Secret: head.Class.Secret})
	if err != nil {
		return nil, nil, err
	}
	for _, s := range sections {
		addEnd(total, s.End)
	}
	var waited atomic.Bool   // some partition was not open yet
	var changed atomic.Int64 // the partitions that were, and have changed since
	err = r.eachPartition(deployed.Services, "imported", func(s *apiv1.Service) error {
		if !waited.Load() {
			seen, err := ask(ctx, r, r.api.Inspect, &apiv1.InspectRequest{Address: s.Address, List: apiv1.InspectRequest_LIST_KEYS, Limit: 1})
			if err != nil {
				return err
			} else if seen.Revival == grid.RevivalImporting {
				waited.Store(true)
			}
		}
		section := sections[slices.Index(deployed.Services, s)]
		err := r.load(ctx, io.NewSectionReader(file, section.Offset, section.Size), section.Summary, s, func(int) {})
		if connect.CodeOf(err) == connect.CodeAlreadyExists { // the deploy has shown that it began with this export
			changed.Add(1)
			return nil
		}
		return err
	})
	if err == nil && changed.Load() > 0 && !waited.Load() {
		err = r.explain(connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("%s: %s", wanted.Address, grid.OpenAlready)))
	} else if err == nil && changed.Load() > 0 {
		r.note("Open already, and left with the changes since: %s.", counted(int(changed.Load()), "partition"))
	}
	return deployed.Services[0], total, err
}
