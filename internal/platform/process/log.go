package process

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	maxLogQueueBytes = 1 << 20
	// logTimeout is how long a process that is about to end waits for whoever reads its log.
	logTimeout = time.Second
)

// Stderr is where a node logs. Flush it before the process exits, or runs another program in its place.
var Stderr = NewLogQueue(os.Stderr)

// A LogQueue is a writer that never waits. Nodes log from the lanes that run consensus, and a pipe that nobody reads or
// a file on a hung disk would stop those. When the queue is full the oldest lines go, and a line says how many.
type LogQueue struct {
	out io.Writer

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int
	drained chan struct{} // closed when the goroutine that writes has ended; nil if there is none
}

// NewLogQueue returns a queue that has a goroutine only while it holds something.
func NewLogQueue(out io.Writer) *LogQueue { return &LogQueue{out: out} }

// Write takes one whole line.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 && q.bytes+len(line) > maxLogQueueBytes {
		q.pop()
		q.dropped++
	}
	q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *LogQueue) pop() (line []byte) {
	line, q.lines[0] = q.lines[0], nil
	q.lines, q.bytes = q.lines[1:], q.bytes-len(line)
	return line
}

func (q *LogQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line, dropped := q.pop(), q.dropped
		q.dropped = 0
		q.mu.Unlock()
		_, err := q.out.Write(append(noticeOfDropped(dropped), line...))
		if q.mu.Lock(); err != nil {
			q.dropped += dropped + 1
		}
	}
	close(q.drained)
	q.drained = nil
}

func noticeOfDropped(lines int) []byte {
	var notice bytes.Buffer
	if lines > 0 {
		slog.New(slog.NewJSONHandler(&notice, nil)).Warn("lines of this log were dropped, because it could not be written", "dropped", lines)
	}
	return notice.Bytes()
}

// Flush waits until the queue is written, but for no more than a second.
func (q *LogQueue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logTimeout):
		}
	}
}
