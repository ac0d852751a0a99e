package webrules

import "embed"

// Sources has this package's files, which `meridian new` copies into a module.
//
//go:embed *.go
var Sources embed.FS
