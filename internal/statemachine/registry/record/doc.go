// Package record holds the forms in which the registry keeps its state on disk.
package record
