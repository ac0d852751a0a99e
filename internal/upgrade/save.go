package upgrade

import (
	"encoding/binary"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/world"
)

// A saver keeps what an agent knows on disk. Only a replica's switch needs that: the next build can't learn from its log where the
// group halted, and has to tell the replicas that are left behind. All else could be learned again.
type saver struct {
	*Agent
	disk    world.Lane
	dirty   bool
	writing bool
	then    func() // to be called once all that is now known has been saved
}

func (s *saver) load() {
	saved, e := s.cfg.Saved, new(Exchange)
	if len(saved) == 0 {
		return
	}
	if len(saved) < crc32.Size || binary.LittleEndian.Uint32(saved) != crc32.ChecksumIEEE(saved[crc32.Size:]) || proto.Unmarshal(saved[crc32.Size:], e) != nil {
		s.cfg.Log.Warn("the record of rollouts is damaged, and will be learned from the other nodes")
		return
	}
	for _, old := range e.Rollouts {
		if r := s.adopt(old.Order, func(*Order) error { return nil }); r != nil {
			s.merge(r, old, s.cfg.Self)
		}
	}
	s.dirty = false
}

func (s *saver) saveThen(f func()) {
	s.then, s.dirty = f, true
	s.save()
}

// save starts a write if one is needed. One that fails is tried again at a later tick.
func (s *saver) save() {
	if !s.dirty || s.writing {
		return
	}
	data, then := s.exchange(make([]byte, crc32.Size), false), s.then
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	s.dirty, s.writing, s.then = false, true, nil
	s.disk.Do(func() {
		err := s.cfg.Save(data)
		s.do(func() { s.saved(err, then) })
	})
}

func (s *saver) saved(err error, then func()) {
	s.writing, s.dirty = false, s.dirty || err != nil
	if err != nil {
		s.cfg.Log.Error("can't save the record of rollouts", "error", err)
	}
	switch {
	case s.then != nil:
		s.save()
	case err != nil && !s.isGateway():
		s.then = then
	case then != nil:
		then()
	}
}
