// Package btrfs runs two tests of package fulldisk on btrfs. That package's own process may mount nothing but a tmpfs.
package btrfs
