package bench

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// maxValueBytes bounds what one host tells the others at a time, before and after compression.
const maxValueBytes = 1 << 30

// A board holds the data that the hosts of a run exchange: how far each has got, and what it has measured.
// A key is written once. Hosts read only the keys that their own next step waits for, so nothing
// that is written here can make a host do what its folder doesn't say.
type board interface {
	write(ctx context.Context, key string, value []byte) error
	// read waits until the key has been written.
	read(ctx context.Context, key string) ([]byte, error)
	// clockAhead returns how far this host's clock is ahead of the first host's.
	clockAhead() time.Duration
	// losses says, on the first host, why hosts have been given up.
	losses() []error
}

// A memoryBoard is the board itself, which the first host keeps. Its zero value is empty.
type memoryBoard struct{ entries sync.Map }

type entry struct {
	once    sync.Once
	value   []byte
	written chan struct{}
}

func (b *memoryBoard) entry(key string) *entry {
	e, _ := b.entries.LoadOrStore(key, &entry{written: make(chan struct{})})
	return e.(*entry)
}

func (b *memoryBoard) write(_ context.Context, key string, value []byte) error {
	e := b.entry(key)
	e.once.Do(func() { e.value = value; close(e.written) })
	return nil
}

func (b *memoryBoard) read(ctx context.Context, key string) ([]byte, error) {
	e := b.entry(key)
	select {
	case <-e.written:
		return e.value, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b *memoryBoard) clockAhead() time.Duration { return 0 }

func (b *memoryBoard) losses() []error { return nil }

// A team is the hosts of one run, as one of them sees it.
type team struct {
	board      board
	prefix     string // of its keys
	self       string
	hosts      []string // the first is also the first generator's
	generators []string // the host of each
}

// alone returns the team of a local run.
func alone() team {
	hosts := []string{"localhost"}
	return team{board: new(memoryBoard), self: hosts[0], hosts: hosts, generators: hosts}
}

func (t team) first() bool { return t.self == t.hosts[0] }

func (t team) generates() bool { return slices.Contains(t.generators, t.self) }

// onHost says where something is, if there is any doubt.
func (t team) onHost() string {
	if len(t.hosts) == 1 {
		return ""
	}
	return " on " + t.self
}

// under returns the same team with keys of its own.
func (t team) under(name string) team {
	t.prefix += name + "/"
	return t
}

func (t team) key(step, host string) string { return t.prefix + step + "/" + host }

// post publishes this host's value for a step.
func (t team) post(ctx context.Context, step string, value any) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return t.board.write(ctx, t.key(step, t.self), data)
}

// read waits for a host's value for a step.
func (t team) read(ctx context.Context, step, host string, value any) error {
	data, err := t.board.read(ctx, t.key(step, host))
	if err == nil {
		err = decode(data, value)
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("waiting for %q from host %s: %w", step, host, err)
	}
	return err
}

// readEach leaves out the hosts that are lost.
func readEach[T any](ctx context.Context, t team, step string, hosts []string) (values []*T, err error) {
	for _, host := range hosts {
		value := new(T)
		if err := t.read(ctx, step, host, value); err == nil {
			values = append(values, value)
		} else if _, lost := errors.AsType[*lostError](err); !lost {
			return nil, err
		}
	}
	return values, nil
}

// share gives the first host's value to the others, which wait for it.
func (t team) share(ctx context.Context, step string, value any) error {
	if t.first() {
		return t.post(ctx, step, value)
	}
	return t.read(ctx, step, t.hosts[0], value)
}

// gather gives the values of some hosts to the first, which must be among them. Only that one waits.
func gather[T any](ctx context.Context, t team, step string, hosts []string, own *T) ([]*T, error) {
	switch {
	case t.first():
		others, err := readEach[T](ctx, t, step, hosts[1:])
		return append([]*T{own}, others...), err
	case slices.Contains(hosts, t.self):
		return nil, t.post(ctx, step, own)
	}
	return nil, nil
}

// arrive makes the first host wait until all have come to a step.
func (t team) arrive(ctx context.Context, step string) error {
	_, err := gather(ctx, t, step, t.hosts, new(struct{}))
	return err
}

// meet makes every host wait until all have come to a step.
func (t team) meet(ctx context.Context, step string) error {
	if err := t.arrive(ctx, step); err != nil {
		return err
	}
	return t.share(ctx, step, new(struct{}))
}

// encode returns gzipped JSON, which has a checksum.
func encode(value any) ([]byte, error) {
	var data bytes.Buffer
	zip := gzip.NewWriter(&data)
	err := errors.Join(json.NewEncoder(zip).Encode(value), zip.Close())
	return data.Bytes(), err
}

func decode(data []byte, value any) error {
	zip, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(zip, maxValueBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}
