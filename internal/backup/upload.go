package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
	"meridian/internal/storage/store"
)

// An upload copies one group's snapshot to the place.
//
// It asks for the ranges of the chunks that the last backup had, so a change to one range leaves all others as they were. The replica
// sends only those that have changed. The others are read from the place, since a file may go bad at any time, and every later
// backup would share it. A range may grow to twice the size of a new chunk, and what lies beyond that becomes new chunks.
type upload struct {
	cut     *cut
	group   *cutGroup
	place   place.Place
	id      string // of the backup
	options Options
	ceiling *rate.Limiter // or nil for a backup with no limit
	warned  sync.Once

	known []chunk // in order. One without an object only marks where a range begins

	mu     sync.Mutex
	chunks []chunk
	added  int64
}

// A span is the keys from one up to another, or for nil to the end.
type span struct{ from, end []byte }

// A pageWriter has the first page of a span stored in the place of a chunk, and may return before it is.
type pageWriter func(s span, known chunk, page *apiv1.SnapshotResponse) error

// buildOn takes the chunks of an earlier backup that may still be sound. Small neighbors are joined, or they would pile up.
func (u *upload) buildOn(ctx context.Context, parent *Manifest, stored stock) {
	i := slices.IndexFunc(parent.Groups, func(g Group) bool { return g.Group == u.group.id })
	if i < 0 {
		return
	}
	x, err := readIndex(ctx, u.place, parent.Groups[i])
	if err != nil {
		u.distrust(ctx, err)
		return
	}
	for _, c := range x.Chunks {
		if n := len(u.known); n > 0 && u.known[n-1].Bytes+c.Bytes < u.options.ChunkBytes/2 {
			u.known[n-1] = chunk{From: u.known[n-1].From, Bytes: u.known[n-1].Bytes + c.Bytes}
		} else if slices.ContainsFunc(c.objects(), func(o object) bool { return stored.check(o) != nil }) {
			u.known = append(u.known, chunk{From: c.From, Bytes: c.Bytes})
		} else {
			u.known = append(u.known, c)
		}
	}
}

// distrust takes the error with which part of an earlier backup was read.
func (u *upload) distrust(ctx context.Context, err error) {
	markDamage(ctx, u.place, err)
	if ctx.Err() == nil {
		u.warned.Do(func() {
			u.options.Warn(fmt.Errorf("part of group %v is stored again, since an earlier backup's copy is of no use: %w", u.group.id, err))
		})
	}
}

// run reads all from one replica, since part of a state is each replica's own. If that one fails, what it has sent spares the next most of the work.
func (u *upload) run(ctx context.Context) (Group, error) {
	defer u.cut.release(ctx, u.group)
	if ceiling := u.options.BytesPerSecond; ceiling > 0 {
		u.ceiling = rate.NewLimiter(rate.Limit(ceiling), 2*u.options.ChunkBytes)
	}
	for {
		x, err := u.readAll(ctx)
		if err == nil {
			return u.finish(ctx, x)
		} else if _, again := errors.AsType[setback](err); !again || !u.cut.dropHolder(ctx, u.group) {
			return Group{}, err
		}
		u.options.Note(err)
		if err := u.cut.describe(ctx, u.group); err != nil {
			return Group{}, setback{err}
		}
		u.known = slices.CompactFunc(inOrder(append(u.chunks, u.known...)), func(a, b chunk) bool { return bytes.Equal(a.From, b.From) })
		u.chunks = nil
	}
}

func inOrder(chunks []chunk) []chunk {
	slices.SortStableFunc(chunks, func(a, b chunk) int { return bytes.Compare(a.From, b.From) })
	return chunks
}

func (u *upload) readAll(ctx context.Context) (*index, error) {
	if len(u.known) == 0 || len(u.known[0].From) > 0 {
		u.known = slices.Insert(u.known, 0, chunk{})
	}
	writers, writing := errgroup.WithContext(ctx)
	writers.SetLimit(u.place.Writers())
	err := u.readSpans(writing, func(s span, known chunk, page *apiv1.SnapshotResponse) error {
		if u.options.Workers == 1 {
			return u.store(writing, s, known, page)
		}
		writers.Go(func() error { return u.store(writing, s, known, page) })
		return nil
	})
	if err := cmp.Or(writers.Wait(), err); err != nil { // a writer that fails also ends the reading
		return nil, err
	}
	x := &index{LogIndex: u.group.snapshot.Index, Chunks: inOrder(u.chunks)}
	if err := x.check(); err != nil {
		return nil, setback{fmt.Errorf("the state of replica %v/%d is wrong: %w", u.group.id, u.group.holding()[0], err)}
	}
	return x, nil
}

// readSpans reads the known ranges, and then what didn't fit in their chunks.
func (u *upload) readSpans(ctx context.Context, write pageWriter) error {
	rests := make([][]span, len(u.known))
	if err := each(ctx, u.options.Workers, len(u.known), func(ctx context.Context, i int) (err error) {
		s := span{from: u.known[i].From}
		if i+1 < len(u.known) {
			s.end = u.known[i+1].From
		}
		if s.from, err = u.read(ctx, s, u.known[i], 2*u.options.ChunkBytes, write); len(s.from) > 0 {
			rests[i] = s.split(u.group.snapshot.Splits)
		}
		return err
	}); err != nil {
		return err
	}
	spans := slices.Concat(rests...)
	return each(ctx, u.options.Workers, len(spans), func(ctx context.Context, i int) (err error) {
		for s := spans[i]; len(s.from) > 0; {
			s.from, err = u.read(ctx, s, chunk{From: s.from}, u.options.ChunkBytes, write)
		}
		return err
	})
}

func (s span) split(keys [][]byte) (parts []span) {
	for _, key := range keys {
		if bytes.Compare(s.from, key) < 0 && (s.end == nil || bytes.Compare(key, s.end) < 0) {
			parts, s.from = append(parts, span{s.from, key}), key
		}
	}
	return append(parts, s)
}

// read adds the first chunk of a span. It returns where the rest begins, or nil if there is none or it has failed.
func (u *upload) read(ctx context.Context, s span, known chunk, maxBytes int, write pageWriter) (next []byte, err error) {
	defer u.cut.steps.Add(1)
	hash, _ := hex.DecodeString(known.hash())
	page, err := u.askForPage(ctx, &apiv1.SnapshotRequest{
		Group: uint32(u.group.id), Replica: u.group.holding()[0], Cut: u.cut.number, Step: apiv1.SnapshotRequest_STEP_READ,
		From: s.from, End: s.end, MaxBytes: uint32(maxBytes), KnownHash: hash, KnownVersion: known.Version,
	})
	if err != nil {
		return nil, setback{err}
	}
	readAt, readBytes := time.Now(), len(page.Pairs)
	if page.Unchanged {
		readBytes = known.Bytes
	}
	if err = write(s, known, page); err == nil {
		err = u.rest(ctx, readAt.Add(page.Rest.AsDuration()), readBytes)
	}
	if err != nil {
		return nil, err
	}
	return page.Next, nil
}

// rest follows a read. It lasts for as long as the replica's budget asks, and keeps to the operator's rate.
func (u *upload) rest(ctx context.Context, until time.Time, bytes int) error {
	if u.ceiling == nil {
		return nil
	}
	if rest := time.Until(until); rest > 0 {
		if err := u.cut.grid.Sleep(ctx, rest); err != nil {
			return err
		}
	}
	return u.ceiling.WaitN(ctx, min(bytes, u.ceiling.Burst()))
}

// share takes over an unchanged chunk if it can be read. Otherwise it stores the chunk's span again.
func (u *upload) share(ctx context.Context, s span, known chunk) error {
	_, err := known.read(ctx, u.place)
	if err == nil {
		u.add(known, 0)
		return nil
	}
	u.distrust(ctx, err)
	write := func(s span, known chunk, page *apiv1.SnapshotResponse) error { return u.store(ctx, s, known, page) }
	for {
		if s.from, err = u.read(ctx, s, chunk{From: s.from}, 2*u.options.ChunkBytes, write); len(s.from) == 0 {
			return err
		}
	}
}

func (u *upload) store(ctx context.Context, s span, known chunk, page *apiv1.SnapshotResponse) error {
	if page.Unchanged {
		known.Version = page.Version
		return u.share(ctx, s, known)
	}
	sums, claims, err := store.SumPage(page.Pairs)
	if err != nil || len(page.Pairs) == 0 {
		return err
	}
	c, addedBytes, err := known.update(ctx, u.place, u.id, page.Pairs)
	if err == nil {
		c.From, c.Bytes, c.Version, c.Sums, c.Claims = known.From, len(page.Pairs), page.Version, totalsOf(sums), totalsOf(claims)
		u.add(c, addedBytes)
	}
	return err
}

func (u *upload) add(c chunk, addedBytes int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.chunks, u.added = append(u.chunks, c), u.added+addedBytes
}

func (u *upload) finish(ctx context.Context, x *index) (Group, error) {
	g := Group{Group: u.group.id, Replicas: u.group.replicas}
	for _, s := range u.group.snapshot.Spaces {
		if x.Spaces = append(x.Spaces, serviceSpace{s.Service, s.Address, s.Epoch, s.Move, store.SpaceID(s.Space)}); s.Move == 0 {
			g.Services++
		}
	}
	for _, s := range u.group.snapshot.Deleted {
		x.Deleted = append(x.Deleted, serviceSpace{s.Service, s.Address, s.Epoch, s.Move, store.SpaceID(s.Space)})
	}
	for _, c := range x.Chunks {
		g.Bytes += int64(c.Bytes)
	}
	text, err := json.Marshal(x)
	if err == nil {
		g.Index, err = writeObject(ctx, u.place, u.id, text)
	}
	g.AddedBytes = u.added + g.Index.Bytes
	return g, err
}
