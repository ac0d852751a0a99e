// Loader loads at once the modules that its arguments give in hex, as a replica does when it restarts.
package main

import (
	"encoding/hex"
	"log"
	"os"
	"sync"

	"meridian/internal/sandbox"
)

func main() {
	engine, _ := sandbox.NewEngine("") // only a cache can fail
	var all sync.WaitGroup
	for _, text := range os.Args[1:] {
		all.Go(func() {
			code, err := hex.DecodeString(text)
			if err == nil {
				err = engine.Check(code)
			}
			if err != nil {
				log.Fatal(err)
			}
		})
	}
	all.Wait()
}
