package process

import (
	"runtime"
	"testing"
)

func TestALaneKeepsNoFilesOfThreadsThatHaveEnded(t *testing.T) {
	var d threadDelays
	defer d.close()
	const threads = 500
	for range threads {
		done := make(chan struct{})
		go func() {
			defer close(done)
			runtime.LockOSThread() // so the thread ends with the goroutine
			d.read()
		}()
		<-done
	}
	if len(d.files) > threads/2 {
		t.Errorf("%d files are open", len(d.files))
	}
}
