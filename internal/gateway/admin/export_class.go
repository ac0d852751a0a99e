package admin

import (
	"cmp"
	"context"
	"errors"
	random "math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/registry/request"
)

const (
	// firstStandstill is how long a class's calls wait at most, if its export's gateway dies. Each further try allows twice as long for a checkpoint.
	firstStandstill, lastStandstill = 2 * time.Second, 16 * time.Second
	// imageRenewal is how often an export renews the images that it is not reading: see limits.Move.ImageLease.
	imageRenewal = 5 * time.Second
)

// A classPart is the partitions of a class that one group has, and the image in which they are read.
type classPart struct {
	group    grid.GroupID
	services []uint32
	marks    *control.Marks
	node     grid.NodeID
	reader   uint64
	image    uint64 // 0 until it is pinned
}

// exportClass sends an export for each partition, all as of one moment. Only the first has the module's code.
func (s *Server) exportClass(ctx context.Context, q *apiv1.ExportRequest, out *connect.ServerStream[apiv1.ExportResponse]) error {
	partitions, parts, err := s.pinClass(ctx, q.Address)
	if err != nil {
		return err
	}
	defer s.unpin(parts)
	renewing, stop := context.WithCancel(ctx)
	defer stop()
	go s.renewImages(renewing, parts)

	e := &export{Server: s, out: out, dataOnly: q.DataOnly, noted: q.Address}
	for _, p := range partitions {
		part := parts[slices.IndexFunc(parts, func(part *classPart) bool { return part.group == grid.GroupID(p.Group) })]
		source := exportSource{node: part.node, reader: part.reader, owner: p.Owner, tenant: p.Tenant, class: p.Class}
		space := part.marks.Spaces[slices.Index(part.services, p.Id)]
		page, err := s.exportPage(ctx, source, part.image, wire.Uint(nil, space))
		if err != nil {
			return err
		}
		if err := e.send(ctx, p.Address, source, page); err != nil {
			return err
		}
	}
	return nil
}

// pinClass follows the partitions, and their groups' leaders, until it has images of one moment.
func (s *Server) pinClass(ctx context.Context, class string) ([]*apiv1.Service, []*classPart, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for standstill := firstStandstill; ; standstill = min(2*standstill, lastStandstill) {
		partitions, err := s.partitionsToExport(ctx, class)
		if err != nil {
			return nil, nil, err
		}
		parts := partsOf(partitions)
		if err = s.pinTogether(ctx, parts, standstill); err == nil {
			return partitions, parts, nil
		}
		if s.unpin(parts); !process.Sleep(ctx, 200*time.Millisecond) {
			return nil, nil, err
		}
	}
}

// partitionsToExport returns a class's partitions in order, with the owner that an export names. The registry refuses a caller who may not change them.
func (s *Server) partitionsToExport(ctx context.Context, class string) ([]*apiv1.Service, error) {
	if err := grid.CheckClass(class); err != nil {
		return nil, invalid("%w", err)
	}
	list := new(apiv1.ListServicesResponse)
	q := &apiv1.ListServicesRequest{Addresses: []string{class}, Limit: grid.MaxPartitions}
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Services{Services: q}}, list, queryTimeout); err != nil {
		return nil, err
	}
	partitions := slices.DeleteFunc(list.Services, func(p *apiv1.Service) bool { return p.Class == nil })
	if len(partitions) == 0 {
		return nil, errorf(connect.CodeNotFound, "there is no class %q", class)
	}
	slices.SortFunc(partitions, func(a, b *apiv1.Service) int { return cmp.Compare(a.Id, b.Id) })
	first, err := s.whereToExport(ctx, partitions[0].Address)
	if err != nil {
		return nil, err
	}
	for _, p := range partitions { // one command has created them all
		p.Owner, p.Tenant, p.Class = first.Service.Owner, first.Service.Tenant, first.Service.Class
	}
	return partitions, nil
}

func partsOf(partitions []*apiv1.Service) (parts []*classPart) {
	byGroup := map[uint32]*classPart{}
	for _, p := range partitions {
		if byGroup[p.Group] == nil {
			byGroup[p.Group] = &classPart{group: grid.GroupID(p.Group), reader: random.Uint64() | 1}
			parts = append(parts, byGroup[p.Group])
		}
		byGroup[p.Group].services = append(byGroup[p.Group].services, p.Id)
	}
	return parts
}

var errClassChanged = errors.New("its partitions have moved or run while their images were made")

// pinTogether takes each step in all groups before the next. Each image is of a state between its group's two marks. If those are the
// same in every group, all partitions had the images' states at once: when the last of the first marks was read.
func (s *Server) pinTogether(ctx context.Context, parts []*classPart, standstill time.Duration) error {
	inAll := func(step func(*classPart) error) error { return cmp.Or(inParallel(parts, step)...) }
	// A group that is down is found before the others stand still for it.
	if err := inAll(func(p *classPart) (err error) {
		p.node, err = s.leaderOf(ctx, p.group)
		return err
	}); err != nil {
		return err
	}
	defer inParallel(parts, func(p *classPart) error {
		_, err := s.marksOf(context.WithoutCancel(ctx), p, new(uint32))
		return err
	})
	ctx, cancel := context.WithTimeout(ctx, standstill)
	defer cancel()
	err := inAll(func(p *classPart) (err error) {
		p.marks, err = s.marksOf(ctx, p, new(uint32(standstill.Milliseconds())))
		return err
	})
	if err == nil {
		err = inAll(func(p *classPart) error {
			page, err := s.exportPage(ctx, exportSource{node: p.node, reader: p.reader}, 0, nil)
			p.image = page.GetImage()
			return err
		})
	}
	if err == nil {
		err = inAll(func(p *classPart) error {
			marks, err := s.marksOf(ctx, p, nil)
			if err == nil && !proto.Equal(marks, p.marks) {
				return unavailable("%w: export again", errClassChanged)
			}
			return err
		})
	}
	return err
}

// marksOf first has the partitions stand still for so many milliseconds, unless that is nil.
func (s *Server) marksOf(ctx context.Context, p *classPart, standstill *uint32) (*control.Marks, error) {
	q := &control.MarksQuestion{Services: p.services, StandstillMillis: standstill}
	report, err := s.ask(ctx, p.group, &control.Question{Kind: &control.Question_Marks{Marks: q}, Confirmed: true}, queryTimeout)
	if err == nil && len(report.Marks.GetSpaces()) != len(p.services) {
		err = unavailable("%w: export again", errClassChanged)
	}
	return report.GetMarks(), err
}

func (s *Server) renewImages(ctx context.Context, parts []*classPart) {
	for process.Sleep(ctx, imageRenewal) {
		for _, p := range parts {
			s.tellOfImage(p.node, &control.ExportQuestion{Image: p.image, Reader: p.reader})
		}
	}
}

func (s *Server) unpin(parts []*classPart) {
	for _, p := range parts {
		if p.image != 0 {
			s.tellOfImage(p.node, &control.ExportQuestion{Image: p.image, Reader: p.reader, GiveUp: true})
		}
	}
}
