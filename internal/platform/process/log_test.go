package process

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"testing"
)

func TestALogThatIsNotReadKeepsItsLastLinesAndCountsTheRest(t *testing.T) {
	in, out := io.Pipe()
	defer in.Close()
	q := NewLogQueue(out)
	const lines = 5000
	for i := range lines {
		fmt.Fprintf(q, "{\"line\": %1000d}\n", i+1)
	}
	q.Flush() // it gives up

	var record struct{ Line, Dropped int }
	kept, dropped := 0, 0
	for scanner := bufio.NewScanner(in); record.Line != lines && scanner.Scan(); {
		record.Dropped = 0
		if err := json.Unmarshal(scanner.Bytes(), &record); err != nil {
			t.Fatal(err)
		}
		if dropped += record.Dropped; record.Dropped == 0 {
			kept++
		}
	}
	if kept+dropped != lines || kept > maxLogQueueBytes/1000 {
		t.Errorf("of %d lines, %d came and %d were said to be dropped", lines, kept, dropped)
	}
}
