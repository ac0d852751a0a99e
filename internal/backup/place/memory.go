package place

import (
	"context"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// Memory is a Place for tests and the simulation. Its zero value is empty.
type Memory struct{ objects sync.Map }

type memoryObject struct {
	data    []byte
	written time.Time
}

func (*Memory) String() string { return "memory" }

// Writers implements Place.
func (*Memory) Writers() int { return 1 }

// Put implements Place.
func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	m.objects.Store(name, memoryObject{data, time.Now()})
	return nil
}

// Get implements Place.
func (m *Memory) Get(_ context.Context, name string) ([]byte, error) {
	if o, ok := m.objects.Load(name); ok {
		return o.(memoryObject).data, nil
	}
	return nil, fs.ErrNotExist
}

// List implements Place.
func (m *Memory) List(_ context.Context, folder string) (objects []Object, _ error) {
	for key, value := range m.objects.Range {
		if name, o := key.(string), value.(memoryObject); strings.HasPrefix(name, folder+"/") {
			objects = append(objects, Object{name, int64(len(o.data)), o.written})
		}
	}
	return inOrder(objects), nil
}

// Delete implements Place.
func (m *Memory) Delete(_ context.Context, name string) error {
	m.objects.Delete(name)
	return nil
}
