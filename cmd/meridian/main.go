// Meridian runs stateful WebAssembly services on replicated groups, and moves
// them between groups while they run. See "meridian help".
package main

import (
	"os"

	"meridian/internal/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:]))
}
