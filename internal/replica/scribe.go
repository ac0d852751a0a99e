package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

// Running each handler on seven replicas is most of what a call costs, and a majority's runs are enough to witness it.
// So a busy leader summons only that many, and names one of them as scribe. It and the scribe record what the handlers did
// (host/transcript.go). Once the entry is verified, the leader sends the scribe a digest of its transcript; if the scribe's
// matches, it sends that on to the followers that weren't summoned, who read it instead of running the handlers.
//
// So a minority that has diverged never spreads its state, even if it goes wrong alike: the others hear nothing,
// run the handlers themselves, and outvote it. The same goes for any transcript that is lost or late, so
// nothing depends on one. The summoned change twice a second, so each follower's state is put to the test,
// and its caches are warm should it have to lead.

// scribes is a leader's choice of scribe.
type scribes struct {
	appointed bool
	index     int
	since     time.Duration
	work      time.Duration // of all handlers
	workSince time.Duration // that, at since
	summoned  uint64        // a bit for each follower that is to run the handlers beside us, while there is a scribe

	vouchers  []transcript // not yet sent
	vouchTo   uint16
	vouchSoon bool
}

func (l *leader) appointScribe() {
	r, s := l.r, &l.scribes
	able := func(i int) bool {
		standing := l.observations.standings[i]
		return i != int(r.cfg.Self.Index) && r.node.Live(i) && standing.GetSound() && !l.observations.slow(i) &&
			!r.limits.ScribeMaxLag.Exceeded(r.state.applied-min(r.state.applied, standing.Applied))
	}
	now := r.world.Elapsed()
	allAble := true
	for i := range r.cfg.Replicas {
		allAble = allAble && (s.summoned>>i&1 == 0 || able(i))
	}
	if !r.limits.ScribeTerm.Reached(now-s.since) && allAble {
		r.node.Summon(s.summoned)
		return
	}
	busy := s.since != 0 && s.work > s.workSince && float64(s.work-s.workSince) >= r.cfg.ScribeAbove*float64(now-s.since)
	s.appointed, s.since, s.workSince = false, now, s.work
	for i := 0; busy && r.cfg.Replicas > 2 && i < r.cfg.Replicas && !s.appointed; i++ {
		s.index = (s.index + 1) % r.cfg.Replicas
		s.appointed = able(s.index)
	}
	before, lacking := s.summoned, grid.Majority(r.cfg.Replicas)-1
	s.summoned = 0
	for step := 0; s.appointed && step < r.cfg.Replicas && lacking > 0; step++ {
		if i := (s.index + step) % r.cfg.Replicas; able(i) {
			s.summoned, lacking = s.summoned|1<<i, lacking-1
		}
	}
	if lacking > 0 {
		s.appointed, s.summoned, before = false, 0, 0
	}
	r.node.Summon(s.summoned | before) // one that has been reading is behind, and has until the next tick to catch up
}

// A transcript is what one entry's handlers did, from one state. A leader's has no data.
type transcript struct {
	index  uint64
	before uint64 // the machine's trace
	digest uint64 // of the data and the trace afterwards
	data   []byte
}

// A shelf holds transcripts in order of index.
type shelf struct {
	items []transcript
	bytes int
}

func (s *shelf) put(t transcript, l *limits.Replica) {
	i, found := slices.BinarySearchFunc(s.items, t.index, func(t transcript, index uint64) int { return cmp.Compare(t.index, index) })
	if found || l.MaxTranscripts.Reached(len(s.items)) || l.MaxTranscriptBytes.Exceeded(s.bytes+len(t.data)) {
		return
	}
	s.items, s.bytes = slices.Insert(s.items, i, t), s.bytes+len(t.data)
}

// from drops the transcripts below an index, and returns the first that is left.
func (s *shelf) from(index uint64) (transcript, bool) {
	for len(s.items) > 0 && s.items[0].index < index {
		s.bytes -= len(s.items[0].data)
		s.items[0] = transcript{}
		s.items = s.items[1:]
	}
	if len(s.items) == 0 {
		return transcript{}, false
	}
	return s.items[0], true
}

// transcripts is the applier's part, in any of the three roles.
type transcripts struct {
	// As leader:
	voucher voucher // for the entry that is about to be reported
	// As scribe:
	written, vouched shelf
	vouchedBy        uint16
	// As any other follower:
	received     shelf
	heardAt      time.Duration // from a scribe
	heardThrough uint64        // the last entry of which one has sent a transcript, whether or not there was room for it
	waitingSince time.Duration
	impatientAt  time.Duration // when the timer for that is due
	deserted     bool          // the last wait was in vain, so it doesn't wait until it hears again
}

func scribeOf(entry machine.Opened) (index uint16, ok bool) {
	return uint16(entry.Observations.GetScribe()), entry.Observations != nil && entry.Observations.Scribe != nil
}

// waitsForTranscript holds an entry back for a moment, if that is likely to save running it.
func (a *applier) waitsForTranscript(entry machine.Opened) bool {
	scribe, ok := scribeOf(entry)
	ok = ok && !a.replaying() // the transcripts of a replay were sent before this replica started
	next := a.machine.Index() + 1
	if a.received.from(next); next <= a.heardThrough || !ok || a.deserted || a.leader != nil || scribe == a.r.cfg.Self.Index || a.summoned.Load() {
		a.waitingSince = 0
		return false
	}
	now := a.r.world.Elapsed()
	if a.waitingSince == 0 {
		a.waitingSince = now
	}
	waited, waitLimit := now-max(a.waitingSince, a.heardAt), &a.r.limits.TranscriptTimeout
	if waitLimit.Reached(waited) {
		a.r.cfg.Event("ran the handlers for want of a transcript")
		a.waitingSince, a.deserted = 0, true
		return false
	}
	if a.impatientAt <= now {
		left := waitLimit.Get() - waited
		a.impatientAt = now + left
		a.lane.After(left, a.run)
	}
	return true
}

func (a *applier) applyWithTranscript(entry machine.Opened) (machine.Output, error) {
	scribe, ok := scribeOf(entry)
	if !ok || a.host == nil {
		return a.machine.Apply(entry)
	}
	own := transcript{index: a.machine.Index() + 1, before: a.machine.Trace()}
	theirs, _ := a.received.from(own.index)
	reads := theirs.index == own.index && theirs.before == own.before
	records := a.leader != nil || scribe == a.r.cfg.Self.Index
	switch {
	case reads:
		a.host.Read(theirs.data)
	case records:
		a.host.Record()
	}
	output, err := a.machine.Apply(entry)
	data, misread := a.host.Transcribed()
	if reads {
		a.r.cfg.Event("read a transcript")
	}
	err = errors.Join(err, misread)
	if err != nil || reads || !records {
		return output, err
	}
	own.digest = xxh3.HashSeed(data, a.machine.Trace())
	if a.leader != nil {
		a.voucher = voucher{own, scribe}
	} else {
		own.data = slices.Clone(data)
		a.written.from(own.index - min(own.index, uint64(a.r.limits.MaxTranscripts.Get()/8)))
		a.written.put(own, a.r.limits)
		a.publish()
	}
	return output, nil
}

// A voucher is a leader's digest of an entry, for its scribe. Its index is 0 if there is none.
type voucher struct {
	transcript
	scribe uint16
}

// vouch sends the scribe our digests, a few at a time: each frame costs it several more.
func (l *leader) vouch(v voucher) {
	s := &l.scribes
	if v.index == 0 {
		return
	}
	if v.scribe != s.vouchTo {
		l.sendVouchers()
	}
	s.vouchTo, s.vouchers = v.scribe, append(s.vouchers, v.transcript)
	if !s.vouchSoon {
		s.vouchSoon = true
		l.r.control.After(l.r.limits.VouchInterval.Use(), func() {
			s.vouchSoon = false
			l.sendVouchers()
		})
	}
}

func (l *leader) sendVouchers() {
	s := &l.scribes
	if len(s.vouchers) > 0 && s.vouchTo != l.r.cfg.Self.Index {
		l.r.applier.sendToPeer(s.vouchTo, transcriptsFrame(false, s.vouchers))
	}
	s.vouchers = s.vouchers[:0]
}

func (a *applier) sendToPeer(index uint16, frame []byte) {
	a.r.world.Send(grid.NodeID{Group: a.r.cfg.Self.Group, Index: index}, grid.Urgent, frame)
}

// publish sends on those of our transcripts that the leader has vouched for, once we have all of a batch.
func (a *applier) publish() {
	waiting := a.vouched.items
	if len(waiting) == 0 || waiting[len(waiting)-1].index > a.machine.Index() && len(a.written.items) < 8 {
		return
	}
	var agreed []transcript
	for _, voucher := range waiting {
		if voucher.index > a.machine.Index() {
			break
		}
		if own, _ := a.written.from(voucher.index); own.index == voucher.index && own.digest == voucher.digest && own.before == voucher.before {
			agreed = append(agreed, own)
		}
	}
	a.vouched.from(a.machine.Index() + 1)
	if len(agreed) == 0 {
		return
	}
	a.written.from(agreed[len(agreed)-1].index + 1)
	frame := transcriptsFrame(true, agreed)
	for i := range uint16(a.r.cfg.Replicas) {
		if i != a.r.cfg.Self.Index && i != a.vouchedBy {
			a.sendToPeer(i, frame)
		}
	}
}

func (r *Replica) onTranscripts(from uint16, content []byte) {
	if agreed, transcripts, err := decodeTranscripts(content); err == nil && len(transcripts) > 0 {
		r.state.wanted = max(r.state.wanted, transcripts[len(transcripts)-1].index)
		r.applier.lane.Do(func() { r.applier.onTranscripts(from, agreed, transcripts) })
	}
}

func (a *applier) onTranscripts(from uint16, agreed bool, transcripts []transcript) {
	if a.host == nil {
		return
	}
	if !agreed {
		for _, t := range transcripts {
			a.vouched.put(t, a.r.limits)
		}
		a.vouchedBy = from
		a.publish()
		return
	}
	for _, t := range transcripts {
		if t.index > a.machine.Index() {
			a.received.put(t, a.r.limits)
		}
	}
	a.heardAt, a.deserted = a.r.world.Elapsed(), false
	a.heardThrough = max(a.heardThrough, transcripts[len(transcripts)-1].index)
	a.run()
}

func transcriptsFrame(agreed bool, transcripts []transcript) []byte {
	size := 2
	for _, t := range transcripts {
		size += 32 + len(t.data)
	}
	b := wire.Bool(append(make([]byte, 0, size), byte(grid.FrameTranscripts)), agreed)
	for _, t := range transcripts {
		b = wire.Bytes(wire.Fixed(wire.Fixed(wire.Uint(b, t.index), t.before), t.digest), t.data)
	}
	return b
}

func decodeTranscripts(content []byte) (agreed bool, transcripts []transcript, err error) {
	r := wire.Read(content)
	for agreed = r.Bool(); r.More(); {
		transcripts = append(transcripts, transcript{r.Uint(), r.Fixed(), r.Fixed(), r.Bytes()})
	}
	return agreed, transcripts, r.Err()
}
