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
	// A group's partitions stand still for at most firstSlack times what it took to pin an image, as they do if their export's gateway dies.
	// Each further try allows twice as long, up to lastStandstill. No group counts as quicker than quickPinning.
	firstSlack, quickPinning, lastStandstill = 4, 500 * time.Millisecond, time.Minute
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
	image    uint64        // 0 until it is pinned
	pinning  time.Duration // how long that took on trial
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

// pinClass follows the partitions, and their groups' leaders, until it has images of one moment. A try that has begun may outlast pageTimeout.
func (s *Server) pinClass(ctx context.Context, class string) ([]*apiv1.Service, []*classPart, error) {
	began := time.Now()
	for slack := time.Duration(firstSlack); ; slack = min(2*slack, lastStandstill/quickPinning) {
		partitions, err := s.partitionsToExport(ctx, class)
		if err != nil {
			return nil, nil, err
		}
		parts := partsOf(partitions)
		if err = s.pinTogether(ctx, parts, slack); err == nil {
			return partitions, parts, nil
		}
		if s.unpin(parts); time.Since(began) > pageTimeout || !process.Sleep(ctx, 200*time.Millisecond) {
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
	first, _, err := s.whereToExport(ctx, partitions[0].Address)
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

// pinTogether pins an image in each group, of a state between the group's two marks. All first marks are read before any second one. So if
// each group's two are the same, all partitions had the images' states at once: when the last of the first marks was read.
// Slower groups stand still first, and each goes on as soon as it has its second mark. So none waits for one that is much slower.
func (s *Server) pinTogether(ctx context.Context, parts []*classPart, slack time.Duration) error {
	if err := cmp.Or(inParallel(parts, func(p *classPart) error { return s.timePinning(ctx, p) })...); err != nil {
		return err
	}
	var still []*classPart
	var err error
	for _, wave := range wavesOf(parts) {
		standstill := min(slack*wave[0].pinning, lastStandstill)
		still = append(still, wave...)
		err = cmp.Or(inParallel(wave, func(p *classPart) (err error) {
			ctx, cancel := context.WithTimeout(ctx, standstill)
			defer cancel()
			if p.marks, err = s.marksOf(ctx, p, new(uint32(standstill.Milliseconds())), pageTimeout); err != nil {
				return err
			}
			page, err := s.exportPage(ctx, exportSource{node: p.node, reader: p.reader}, 0, nil)
			p.image = page.GetImage()
			return err
		})...)
		if err != nil {
			break
		}
	}
	return cmp.Or(inParallel(still, func(p *classPart) error {
		defer s.marksOf(context.WithoutCancel(ctx), p, new(uint32), queryTimeout)
		if err != nil {
			return err
		}
		marks, err := s.marksOf(ctx, p, nil, pageTimeout)
		if err == nil && !proto.Equal(marks, p.marks) {
			return unavailable("%w: export again", errClassChanged)
		}
		return err
	})...)
}

// timePinning pins an image and gives it back. So a group that is slow or down is found before any stands still.
func (s *Server) timePinning(ctx context.Context, p *classPart) (err error) {
	if p.node, err = s.leaderOf(ctx, p.group); err != nil {
		return err
	}
	began, source := time.Now(), exportSource{node: p.node, reader: random.Uint64() | 1}
	page, err := s.exportPage(ctx, source, 0, nil)
	if err != nil {
		return err
	}
	p.pinning = max(time.Since(began), quickPinning)
	s.tellOfImage(p.node, &control.ExportQuestion{Image: page.Image, Reader: source.reader, GiveUp: true})
	return nil
}

// wavesOf sorts parts, slowest first, and cuts them into runs whose times are within a factor of two.
func wavesOf(parts []*classPart) (waves [][]*classPart) {
	for _, p := range slices.SortedFunc(slices.Values(parts), func(a, b *classPart) int { return cmp.Compare(b.pinning, a.pinning) }) {
		if len(waves) == 0 || 2*p.pinning < waves[len(waves)-1][0].pinning {
			waves = append(waves, nil)
		}
		waves[len(waves)-1] = append(waves[len(waves)-1], p)
	}
	return waves
}

// marksOf first has the partitions stand still for so many milliseconds, unless that is nil.
func (s *Server) marksOf(ctx context.Context, p *classPart, standstill *uint32, timeout time.Duration) (*control.Marks, error) {
	q := &control.MarksQuestion{Services: p.services, StandstillMillis: standstill}
	report, err := s.ask(ctx, p.group, &control.Question{Kind: &control.Question_Marks{Marks: q}, Confirmed: true}, timeout)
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
