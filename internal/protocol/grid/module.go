package grid

// ModuleMemory is what a module counts for in its group's budget, by the size of its code. Unlike what replicas measure,
// it is the same everywhere. It covers the largest image that the sandbox keeps, and a few instances.
func ModuleMemory(codeBytes int) int { return 7*codeBytes/2 + 2<<20 }
