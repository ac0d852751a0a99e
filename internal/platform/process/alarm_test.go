package process

import (
	"sync"
	"testing"
	"time"
)

func TestEveryShortTimerFiresAndNoneEarly(t *testing.T) {
	var fired sync.WaitGroup
	for i := range 1000 {
		d, began := time.Duration(i*7919%6000)*time.Microsecond, time.Now()
		fired.Add(1)
		afterFunc(d, func() {
			defer fired.Done()
			if took := time.Since(began); took < d {
				t.Errorf("a timer of %v fired after %v", d, took)
			}
		})
	}
	fired.Wait()
}

func BenchmarkATimerOf300Microseconds(b *testing.B) {
	for name, after := range map[string]func(time.Duration, func()){"alarm": afterFunc, "plain": func(d time.Duration, f func()) { time.AfterFunc(d, f) }} {
		b.Run(name, func(b *testing.B) {
			fired := make(chan struct{}, 1)
			for b.Loop() {
				after(300*time.Microsecond, func() { fired <- struct{}{} })
				<-fired
			}
		})
	}
}
