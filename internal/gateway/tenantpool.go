package gateway

import "slices"

const (
	maxPooled = 256 << 10
	// evictedFromPool is how many items go at once, so that the search for the largest tenant is rare.
	evictedFromPool = 256
)

// A tenantPool keeps up to maxPooled items, in a stack for each of a tenant's keys. When it is full, the tenant that has most loses some.
type tenantPool[K comparable, V any] struct {
	tenants map[string]*tenantStacks[K, V]
	count   int
}

type tenantStacks[K comparable, V any] struct {
	byKey map[K][]V // oldest first. An empty one stays until the next sweep, for its memory
	count int
}

func (p *tenantPool[K, V]) stack(tenant string, key K) []V {
	if t := p.tenants[tenant]; t != nil {
		return t.byKey[key]
	}
	return nil
}

func (p *tenantPool[K, V]) push(tenant string, key K, item V) {
	if p.count >= maxPooled {
		p.evict()
	}
	t := p.tenants[tenant]
	if t == nil {
		if p.tenants == nil {
			p.tenants = map[string]*tenantStacks[K, V]{}
		}
		t = &tenantStacks[K, V]{byKey: map[K][]V{}}
		p.tenants[tenant] = t
	}
	t.byKey[key], t.count, p.count = append(t.byKey[key], item), t.count+1, p.count+1
}

// pop removes the last item of a stack that has one.
func (p *tenantPool[K, V]) pop(tenant string, key K) {
	t := p.tenants[tenant]
	stack := t.byKey[key]
	t.byKey[key], t.count, p.count = stack[:len(stack)-1], t.count-1, p.count-1
}

func (p *tenantPool[K, V]) drop(tenant string, key K) {
	if t := p.tenants[tenant]; t != nil {
		p.shorten(t, key, nil)
	}
}

func (p *tenantPool[K, V]) shorten(t *tenantStacks[K, V], key K, left []V) {
	gone := len(t.byKey[key]) - len(left)
	if t.count, p.count = t.count-gone, p.count-gone; len(left) == 0 {
		delete(t.byKey, key)
	} else {
		t.byKey[key] = left
	}
}

// evict takes the oldest items of some stacks, which the map's order draws at random.
func (p *tenantPool[K, V]) evict() {
	var largest *tenantStacks[K, V]
	for _, t := range p.tenants {
		if largest == nil || t.count > largest.count {
			largest = t
		}
	}
	goal := p.count - evictedFromPool
	for key, stack := range largest.byKey {
		if p.shorten(largest, key, stack[min(len(stack), p.count-goal):]); p.count == goal {
			return
		}
	}
}

// sweep visits every item, and removes those for which it is told true.
func (p *tenantPool[K, V]) sweep(remove func(K, V) bool) {
	for name, t := range p.tenants {
		for key, stack := range t.byKey {
			p.shorten(t, key, slices.DeleteFunc(stack, func(item V) bool { return remove(key, item) }))
		}
		if t.count == 0 {
			delete(p.tenants, name)
		}
	}
}
