// Package place stores named objects in a folder or in an S3 bucket.
package place

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A Place holds objects, whose names are paths with slashes. Its methods may be called from any goroutine, and each sees
// what all that have returned before it have done.
type Place interface {
	// Put stores an object, all or nothing. One in a top folder is then durable, and so are all that were put before it.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns fs.ErrNotExist for an object that isn't there.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns all objects under a folder, in the order of their names.
	List(ctx context.Context, folder string) ([]Object, error)
	// Delete succeeds for an object that isn't there.
	Delete(ctx context.Context, name string) error
	// Writers returns how many objects of a MiB must be put at once to store a few hundred a second.
	Writers() int
	fmt.Stringer
}

// An Object is an entry of a list.
type Object struct {
	Name    string
	Bytes   int64
	Written time.Time
}

// Open returns the place that an operator has named: s3://BUCKET/PREFIX, or a folder.
func Open(name string) (Place, error) {
	scheme, rest, isURL := strings.Cut(name, "://")
	switch {
	case isURL && strings.EqualFold(scheme, "s3"):
		return openBucket(rest, stallTimeout)
	case isURL:
		return nil, fmt.Errorf("a place is a folder or begins with s3://, not %q", scheme+"://")
	case name == "":
		return nil, errors.New("the place has no name: give a folder, or s3://BUCKET/PREFIX")
	case strings.HasPrefix(name, "s3:"):
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX, with two slashes")
	}
	path, err := filepath.Abs(name)
	return &folder{root: path}, err
}

func inOrder(objects []Object) []Object {
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects
}
