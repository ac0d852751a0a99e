package control

// ModulePartBytes is the size of the parts in which a module travels and is stored, so that none is a giant in a log or a cache.
const ModulePartBytes = 256 << 10
