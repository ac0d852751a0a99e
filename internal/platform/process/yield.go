package process

import (
	"os"
	"runtime"
	"sync"
)

// Yielder serves world.Yielder.
func (*World) Yielder() func() {
	if runtime.GOMAXPROCS(0) > 1 {
		return nil
	}
	return yield()
}

// yield lets the goroutines run that are ready, or whose sockets are. Go looks at sockets only when nothing else can run,
// or every 10 ms. So on one busy CPU each step of a commit would wait for a whole entry to be applied, and
// runtime.Gosched is no help. The caller therefore waits for a byte to pass through a pipe, which Go watches
// along with the sockets.
var yield = sync.OnceValue(func() func() {
	r, w, err := os.Pipe()
	if err != nil {
		return func() {}
	}
	passed := make(chan struct{})
	go func() {
		for b := make([]byte, 1); ; passed <- struct{}{} {
			_, _ = r.Read(b)
		}
	}()
	b := make([]byte, 1)
	return func() {
		if _, err := w.Write(b); err == nil {
			<-passed
			runtime.Gosched() // behind those whose sockets were ready too
		}
	}
})
